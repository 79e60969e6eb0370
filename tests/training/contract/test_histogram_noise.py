"""The noise of boosting sums, and what a replica can fit to 30 days of them."""

import numpy as np
import pytest

from benchmarks.privacy.histogram_fit import FitSettings
from benchmarks.privacy.histogram_recovery import MAX_ERROR, measure_errors
from fedauc.data.encoding.rows import MemberRows
from fedauc.masking.required_noise import NOISE_MULTIPLIER
from fedauc.training.contract import histogram_noise as noise
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.trees.request import decode_request
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.in_process import Consortium, run_rounds
from tests.training.count_audit import measure_single_row_auc

INPUT_WIDTH = 10


def create_small_consortium():
    """Three members have 20 fraud rows each. No two rows are close by chance."""
    generator = np.random.default_rng(0)

    def draw_rows(row_count, is_fraud):
        rows = generator.standard_normal((row_count, INPUT_WIDTH), np.float32)
        return np.where(is_fraud & (rows > 0), 1.5 * rows, rows)

    members = [MemberRows(draw_rows(20, True), draw_rows(500, False), (20, 500)) for _ in range(3)]
    features, labels = np.vstack([draw_rows(6000, True), draw_rows(6000, False)]), np.arange(12_000)
    return Consortium(members, features, labels < 6000, None, tuple(range(INPUT_WIDTH)))


def count_recovered_rows():
    settings = create_settings(rounds=104, boosting_rounds=100)
    fit_settings = FitSettings(sweep_count=60, max_node_share=0.5)
    *_, ((errors, _), _) = measure_errors(create_small_consortium(), settings, 0, fit_settings)
    return (errors <= MAX_ERROR).sum()


def test_fit_recovers_no_row():
    assert count_recovered_rows() == 0


def test_fit_recovers_rows_if_the_noise_is_that_of_a_large_table(monkeypatch):
    monkeypatch.setattr(noise, "MAX_NOISE_MULTIPLIER", NOISE_MULTIPLIER)
    assert count_recovered_rows() >= 3


@pytest.mark.parametrize(("fraud_row_count", "min_multiplier"), [(100, 8), (1000, 1), (8000, 0.36)])
def test_opened_sum_has_more_noise_the_fewer_rows_it_has(fraud_row_count, min_multiplier):
    consortium = create_rule_consortium([(fraud_row_count, 8000)] * 8)
    *_, base, result = run_rounds(consortium, create_settings(rounds=10, boosting_rounds=6))
    request = decode_request(decode_boosting_broadcast(base.snapshot.broadcast).request)
    # Without noise, the segments of one probe have equal totals.
    sums = 8 * fraud_row_count * result.trace.opened.aggregate.gradients[0].astype(np.float64)
    totals, sizes = np.add.reduceat(sums, request.cell_starts[:-1]), np.diff(request.cell_starts)
    first_indexes = request.segment_starts[:-1]
    differences = totals[first_indexes] - totals[first_indexes + 1]
    deviation = np.std(differences / np.sqrt(sizes[first_indexes] + sizes[first_indexes + 1]))
    assert 0.8 * min_multiplier < deviation / request.max_row_norms[0] < 2.5 * min_multiplier


def test_counts_of_three_very_large_jobs_do_not_show_which_bucket_has_one_fraud_row(
    tmp_path, monkeypatch
):
    # The 36,000 fraud rows and the network's AUC of 0.5 then stand for a million and 0.93.
    monkeypatch.setattr(noise, "ROW_RATIO_PER_COUNT_MULTIPLIER", 36_000)
    assert measure_single_row_auc(tmp_path, job_count=3) < 0.75


def test_counts_get_more_noise_only_with_many_fraud_rows_and_a_strong_network():
    assert noise.compute_count_multiplier(1_000_000, 0.935) == noise.MAX_COUNT_MULTIPLIER
    assert noise.compute_count_multiplier(1_000_000, 1.0) == noise.MAX_COUNT_MULTIPLIER
    assert noise.compute_count_multiplier(150_000, 0.935) < NOISE_MULTIPLIER
    assert noise.compute_count_multiplier(1_000_000, 0.6) < NOISE_MULTIPLIER
