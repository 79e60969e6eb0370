"""What an evaluation still counts or reveals. The leader knows only the members' row counts."""

from contextlib import suppress

import numpy as np
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.api import evaluate_model, load_model, save_model
from fedauc.evaluation.counts import count_rows
from fedauc.evaluation.differences import find_isolation
from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.layout import MAX_SEGMENT_COUNT, EvaluationSettings, create_layout
from fedauc.evaluation.refinement import MAX_AUC_ERROR
from fedauc.member.trained_rows import UnknownRowsError
from testing.count_sums import create_rows, sum_counts
from tests.evaluation.sequences import (
    METRICS,
    MIN_ROWS,
    count_until_refined,
    create_first_layout,
    create_fraud_rows,
    draw_clustered_rows,
    evaluate_rows,
)
from tests.member.evaluating_bank import EvaluatingBank, create_model, draw_day


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a member that alone has rows is evaluated alone")
def test_result_of_one_member_is_not_opened():
    assert find_isolation([], {"a": (50, 500), "b": (0, 0), "c": (0, 0)}, MIN_ROWS)


@expect_failure("equal counts are taken to be equal rows")
def test_segment_with_one_exchanged_row_is_withheld():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.arange(201) % 2), []
    evaluate_rows(results, rows.take_rows(np.arange(301) != 100), ["a"])
    result = evaluate_rows(results, rows.take_rows(np.arange(301) != 300), ["a"])
    assert result.segments["a"].fraud_row_count is None


@expect_failure("a segment is not compared with the difference of two sums")
def test_segment_that_nearly_equals_a_day_is_withheld():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.repeat([1, 0], [99, 51])), []
    evaluate_rows(results, rows.take_rows(np.arange(200)))  # It has one row of the segment.
    assert evaluate_rows(results, rows, ["a"]).segments["a"].fraud_row_count is None


@expect_failure("segments are compared with one other row set at a time")
def test_segments_of_three_days_leave_no_single_row():
    indexes = np.repeat([0, 1, 2, 3, 0], [500, 100, 200, 1, 80])
    rows, results = create_fraud_rows(np.random.default_rng(0), indexes), []
    counts = [
        evaluate_rows(results, rows.take_rows(np.arange(end)), value)
        .segments[value]
        .fraud_row_count
        for end, value in ((901, "a"), (941, "b"), (981, "c"))
    ]
    assert None in counts


@expect_failure("nothing can check a member's scores, and its ceilings cover a whole window")
def test_hostile_members_move_the_auc_by_at_most_twice_their_enrolled_share():
    generator = np.random.default_rng(0)
    layout, labels = create_layout(EvaluationSettings(version=1), METRICS), np.arange(400) < 40
    honest = [create_rows(labels, generator.normal(2 * labels)) for _ in range(19)]
    hostile = create_rows(labels.repeat(5), -9.0 * labels.repeat(5) + 5)
    updates = [count_rows(layout, rows, None) for rows in (*honest, hostile)]
    sums, _ = sum_counts(layout, updates, [(1800, 18_000)] * 20, generator)
    expected = roc_auc_score(np.tile(labels, 19), np.concatenate([x.scores for x in honest]))
    assert compute_figures(layout, sums.histograms).auc == pytest.approx(expected, abs=0.1)


@expect_failure("all segments share the bins of one update")
def test_auc_with_the_most_segments_has_the_usual_error():
    errors = []
    for seed in range(1000, 1015):
        generator = np.random.default_rng(seed)
        layout = create_first_layout(generator, MAX_SEGMENT_COUNT)
        layout, sums, _ = count_until_refined(layout, draw_clustered_rows(generator))
        errors.append(compute_figures(layout, sums.histograms).max_auc_error)
    assert max(errors) <= MAX_AUC_ERROR


@pytest.fixture
def trained(tmp_path):
    """Return a bank, its model, and the day on which it has trained."""
    bank, model = EvaluatingBank(tmp_path), create_model(tmp_path)
    bank.write_file("a.parquet", day := draw_day(np.random.default_rng(1)))
    bank.join_job(model)
    return bank, model, day


@expect_failure("members do not know the held-out table's reference rows")
def test_held_out_rows_that_trained_do_not_count(trained):
    bank, model, _ = trained
    bank.write_file("b.parquet", table := pq.read_table(bank.directory / "h.parquet"))
    assert sum(bank.count_rows(model)) < len(table)


@expect_failure("`evaluate` does not read the member's notes")
def test_bank_measures_no_row_that_it_trained_on(trained):
    bank, model, day = trained
    save_model(model, path := bank.directory / "model.safetensors")
    result = evaluate_model(load_model(path), day)
    assert result.fraud_row_count + result.legitimate_row_count == 0


@expect_failure("without an ID, a new row cannot be told from an equal trained row")
def test_new_day_of_few_distinct_rows_counts_without_an_id(tmp_path):
    generator, bank = np.random.default_rng(1), EvaluatingBank(tmp_path)
    bank.write_file("a.parquet", draw_day(generator))
    bank.join_job(model := create_model(tmp_path, None, ignore=("amount", "risk")))
    bank.write_file("b.parquet", day := draw_day(generator))
    row_count = 0
    with suppress(UnknownRowsError):
        row_count = sum(bank.count_rows(model))
    assert row_count == len(day)


@expect_failure("without an ID, a file needs every column of the member's newest note")
def test_new_file_counts_after_a_missed_job_has_dropped_a_column(tmp_path):
    generator, bank = np.random.default_rng(1), EvaluatingBank(tmp_path)
    bank.write_file("a.parquet", draw_day(generator))
    bank.join_job(create_model(tmp_path, None))
    bank.write_file("b.parquet", day := draw_day(generator).drop_columns("country"))
    model = create_model(tmp_path, None, ignore=("country",))
    assert sum(bank.count_rows(model, [2, 1], 1)) == len(day)
