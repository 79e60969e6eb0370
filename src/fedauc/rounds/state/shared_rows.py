"""`Job.has_member_rows` is set if members held report rows of that job or of an ancestor.

It depends only on committed reports and versions, so it holds however the job ends. A member
reports `shared_rows` if its own matches of the report filter are significant. A table that is a
small sample of many members' rows is significant only in the sum of their matches.
"""

from collections.abc import Mapping

import msgspec

from fedauc.data.features.hash_filter import MAX_CHANCE_MATCH_SHARE, compute_excess_errors
from fedauc.data.features.spec import FeatureSpec
from fedauc.pki.identity import Enrollment
from fedauc.protocol.data_report import SHARED_ROWS, DataReport
from fedauc.rounds.state.member_evidence import count_affected_rows

MAX_SHARED_SHARE = 0.05  # Of the report's fraud rows, in members' files. Fewer barely move the AUC.
MIN_POOLED_STANDARD_ERRORS = 4.0


class _MemberMatches(msgspec.Struct, frozen=True, array_like=True, order=True):
    reported_count: int  # Of its `shared_rows` finding.
    excess_count: float = 0.0  # The matches beyond chance, scaled from its sample to its files.
    match_count: int = 0  # This and the next are those of its sample.
    expected_count: float = 0.0


class SharedRowCounter(msgspec.Struct):
    chance_match_share: float = 0.0
    matches: dict[str, _MemberMatches] = {}  # By name: the highest of the member's reports.
    shared_count: float = 0.0  # The highest estimate of the report's fraud rows in members' files.

    def add_reports(self, reports: Mapping[str, DataReport], roster: list[Enrollment]) -> None:
        ceilings = {member.name: member.row_ceilings for member in roster}
        for name, report in reports.items():
            matches = self._measure_matches(report, ceilings.get(name))
            self.matches[name] = max(matches, self.matches.get(name, matches))
        items = self.matches.values()
        counts = [self.shared_count, sum(item.reported_count for item in items)]
        error_count = compute_excess_errors(
            sum(item.match_count for item in items), sum(item.expected_count for item in items)
        )
        if error_count >= MIN_POOLED_STANDARD_ERRORS:
            counts.append(sum(item.excess_count for item in items))
        self.shared_count = float(max(counts))

    def is_table_shared(self, report_fraud_count: int) -> bool:
        return self.shared_count > MAX_SHARED_SHARE * report_fraud_count

    def _measure_matches(
        self, report: DataReport, ceilings: tuple[int, int] | None
    ) -> _MemberMatches:
        """No member's matches count for more than its ceiling, or cancel those of the others."""
        reported_count = count_affected_rows(report, SHARED_ROWS, ceilings)
        if (sample := report.filter_matches) is None:
            return _MemberMatches(reported_count)
        fraud_count = min(report.row_counts[0], (ceilings or report.row_counts)[0])
        sample_size = min(sample.row_count, fraud_count)
        match_share = min(sample.match_count / sample.row_count, 1)
        expected_share = sample.false_match_rate + self.chance_match_share
        counts = round(sample_size * match_share), sample_size * expected_share
        if compute_excess_errors(*counts) < -MIN_POOLED_STANDARD_ERRORS:
            return _MemberMatches(reported_count)
        return _MemberMatches(reported_count, fraud_count * (match_share - expected_share), *counts)


def create_shared_row_counter(spec: FeatureSpec) -> SharedRowCounter:
    share = spec.split.chance_match_share if spec.split else None
    return SharedRowCounter(0.0 if spec.id_column else share or MAX_CHANCE_MATCH_SHARE)
