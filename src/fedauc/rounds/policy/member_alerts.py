"""Rule 4 of promotion.py, for a first job: the members' rows reach the table's threshold.

Fraud that a table labels as legitimate raises its thresholds, which the AUC hardly shows. A higher
rate at the members is no evidence, because input noise gives one too.
See journal/bugs/rounds/first-job-promotion.md.
"""

import math
from collections.abc import Iterator

import numpy as np

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.pool import decode_segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.algorithms.thresholds import MAX_ALERT_RATE_FACTOR, MAX_MARGIN
from fedauc.rounds.policy.scored_version import list_scored_versions
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobStarted, VersionCommitted
from fedauc.training.kinds import decode_round_request
from fedauc.training.member.shared_scores import SCORE_NOISE_DEVIATION

COMPARED_RATE = 0.01  # Small members clamp their scores near that threshold.
# Of legitimate rows. Fewer have a large sampling error, and a model can fit those of the members.
MIN_TABLE_ROW_COUNT, MIN_SCORE_COUNT = 5000, 20_000
_QUANTILE_COUNT = 2000


def check_member_alerts(
    record: VersionCommitted, job: JobStarted, reader: RecordReader
) -> Iterator[str]:
    """A version's scores are those of its parent."""
    if sum(record.metrics.negative_histogram) < MIN_TABLE_ROW_COUNT:
        return
    for scored in list_scored_versions(record, reader)[:1]:
        if scored.version - 1 == job.plan.start_version:
            return
        parent = reader.read_version(scored.version - 1)[0]
        assert isinstance(parent, VersionCommitted)
        max_score = decode_round_request(parent.snapshot.broadcast).max_scores[1]
        rates = compare_alert_rates(parent.metrics, max_score, scored.snapshot.pool_entries)
        if rates and MAX_ALERT_RATE_FACTOR * rates[0] < rates[1]:
            yield (
                f"held-out table: {rates[0]:.2%} of the members' legitimate rows reach its "
                f"threshold for {COMPARED_RATE:.0%}, against an expected {rates[1]:.2%}; it may "
                "label fraud as legitimate"
            )


def compare_alert_rates(
    metrics: Metrics, max_score: float, pool_entries: bytes
) -> tuple[float, float] | None:
    """Return the members' alert rate and the lowest that the table predicts, if rows suffice.

    The former is the higher of the weighted mean and the median, so no large member decides alone.
    """
    segment = decode_segment(pool_entries)
    groups, counts = segment.groups, segment.groups["score_count"].astype(np.intp)
    is_counted = (groups["class_index"] == 1) & (groups["weight"] > 0) & (counts > 0)
    if counts[is_counted].sum() < MIN_SCORE_COUNT:
        return None
    log_rates = np.log([item.false_positive_rate for item in metrics.thresholds])
    # Without the margin, a threshold includes the rows that tie with it, and so has its full rate.
    quantiles = [item.score - MAX_MARGIN for item in metrics.thresholds]
    shares = np.append((np.arange(_QUANTILE_COUNT) + 0.5) / _QUANTILE_COUNT, COMPARED_RATE)
    *scores, threshold = np.interp(np.log(shares), log_rates, quantiles).tolist()
    # The log does not show which members clamp their scores and add noise.
    scale = SCORE_NOISE_DEVIATION * math.sqrt(2)
    hidden_rates = [math.erfc((threshold - min(score, max_score)) / scale) / 2 for score in scores]
    is_alert = segment.codes >= quantize_scores(np.array([threshold]))
    alert_counts = np.bincount(np.arange(len(groups)).repeat(counts), is_alert, len(groups))
    rates = alert_counts[is_counted] / counts[is_counted]
    rate = max(np.average(rates, weights=groups["weight"][is_counted]), np.median(rates))
    expected_rate = min(COMPARED_RATE, float(np.mean(hidden_rates)))
    is_measurable = expected_rate * MAX_ALERT_RATE_FACTOR >= COMPARED_RATE
    return (float(rate), expected_rate) if is_measurable else None
