"""What an evaluation still counts or reveals."""

from contextlib import suppress

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.evaluation.differences import find_isolation
from fedauc.evaluation.figures import compute_figures
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, create_layout
from fedauc.member.trained_rows import UnknownRowsError
from fedauc.training.member.evaluation import count_rows
from testing.count_sums import METRICS, create_rows, get_counts, sum_counts
from tests.evaluation.sequences import MIN_ROWS, create_fraud_rows, evaluate_rows
from tests.member.evaluating_bank import EvaluatingBank, create_model, draw_day
from tests.rounds.leader.interrupted_evaluations import ALL_MEMBERS, Evaluations


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a member that alone has rows is evaluated alone")
def test_result_of_one_member_is_not_opened():
    assert find_isolation([], {"a": (50, 500), "b": (0, 0), "c": (0, 0)}, MIN_ROWS)


@expect_failure("one row of a second member counts as hiding the first")
def test_difference_that_is_nearly_one_members_is_not_opened():
    earlier = dict.fromkeys("abc", (50, 500))
    assert find_isolation([earlier], earlier | {"a": (550, 5500), "b": (51, 501)}, MIN_ROWS)


@expect_failure("a sketch estimates the rows of a difference, so its limit is half of min_sum_rows")
def test_evaluation_with_15_exchanged_rows_is_refused():
    rows, results = create_fraud_rows(np.random.default_rng(0), np.zeros(215, int)), []
    evaluate_rows(results, rows.take_rows(np.arange(300)))
    assert evaluate_rows(results, rows.take_rows(np.r_[:100, 115:315])) is None


@pytest.mark.parametrize("interruption", [None, "restart"])
@expect_failure("a second sum without one member would reveal that member's rows")
def test_evaluation_finishes_although_one_member_of_the_previous_sum_is_absent(
    monkeypatch, interruption
):
    evaluations = Evaluations(monkeypatch)
    evaluations.count_rows(ALL_MEMBERS, interruption)
    assert evaluations.count_rows(ALL_MEMBERS - {5}).state == "finished"


@expect_failure("a silent member cannot be told from one that is reading its files")
def test_connected_member_that_never_answers_delays_an_evaluation_by_under_a_minute(monkeypatch):
    system = (evaluations := Evaluations(monkeypatch)).system
    evaluations.submit_unless_running()
    for member in system.members[:-1]:
        task = member.session.get_task()
        layout = msgspec.msgpack.decode(task.broadcast, type=EvaluationTask).layout
        member.session.submit_update(task, evaluations.compute_update(layout, member.index))
    system.run_until_idle(60)
    assert evaluations.openings


@expect_failure("with two live replicas, a class of under 1,024 rows is one group")
def test_invalid_counts_of_a_small_member_leave_rows_of_each_class():
    layout, generator = (
        create_layout(EvaluationSettings(version=1), METRICS),
        np.random.default_rng(0),
    )
    row_counts, updates = [(40, 0), (0, 200), (4, 312), (31, 239), (27, 67)], []
    for fraud_count, legitimate_count in row_counts:
        labels = np.arange(fraud_count + legitimate_count) < fraud_count
        updates.append(count_rows(layout, create_rows(labels, generator.normal(labels)), None))
    get_counts(layout, updates[-1]).histograms[0, 5] += 1
    result = sum_counts(layout, updates, row_counts, generator, has_screener=False)
    assert result.row_counts.sum(axis=0).min() >= MIN_ROWS


@expect_failure("an honest bank under a fraud attack sends the same counts")
def test_hostile_members_move_the_auc_by_at_most_twice_their_enrolled_share():
    generator = np.random.default_rng(0)
    layout, labels = create_layout(EvaluationSettings(version=1), METRICS), np.arange(400) < 40
    honest = [create_rows(labels, generator.normal(2 * labels)) for _ in range(19)]
    hostile = create_rows(labels.repeat(5), -9.0 * labels.repeat(5) + 5)
    updates = [count_rows(layout, rows, None) for rows in (*honest, hostile)]
    sums = sum_counts(layout, updates, [(1800, 18_000)] * 20, generator).sums
    expected = roc_auc_score(np.tile(labels, 19), np.concatenate([x.scores for x in honest]))
    assert compute_figures(layout, sums.histograms).auc == pytest.approx(expected, abs=0.1)


@expect_failure("a false-positive rate of 0.1% needs only a few rows, which no limit excludes")
def test_hostile_members_move_the_recall_by_at_most_twice_their_enrolled_share():
    generator, labels = np.random.default_rng(0), np.arange(2200) < 200
    layout = create_layout(EvaluationSettings(version=1), METRICS)
    members = [create_rows(labels, generator.normal(3 * labels)) for _ in range(20)]

    def compute_recall():
        updates = [count_rows(layout, rows, None) for rows in members]
        sums = sum_counts(layout, updates, [(9000, 90_000)] * 20, generator).sums
        return compute_figures(layout, sums.histograms).recall_at_0_1_percent

    expected = compute_recall()
    members[0].scores[-50:] = 9
    assert compute_recall() == pytest.approx(expected, abs=0.1)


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


@expect_failure("a filter that confirms no guess cannot show a few rows")
def test_few_held_out_rows_that_trained_do_not_count(tmp_path):
    generator, bank = np.random.default_rng(1), EvaluatingBank(tmp_path)
    bank.write_file("a.parquet", draw_day(generator))
    bank.join_job(model := create_model(tmp_path))
    shared = draw_day(np.random.default_rng(0), 3000, 300)[:40]  # About half have trained.
    bank.write_file("b.parquet", table := pa.concat_tables([shared, draw_day(generator)]))
    assert sum(bank.count_rows(model)) < len(table)
