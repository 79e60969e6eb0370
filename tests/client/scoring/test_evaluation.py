"""`evaluate` and `compare` refuse no table, and select rows by the stored split rule alone."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.algorithms.comparison import estimate_auc
from fedauc.algorithms.model import ModelSettings
from fedauc.api import JobSpec, TrainedModel, compare_models, evaluate_model, load_model, save_model
from fedauc.cli.evaluate import show_comparison, show_evaluation
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.client.scoring.scored_rows import UNCHANGED_DAYS_NOTE, UNCHANGED_VALUES_NOTE
from testing.card_tables import ID_COLUMN
from testing.split_tables import (
    NUMBER_COLUMNS,
    VALUE_CHANGES,
    create_table,
    create_window,
    mark_parts,
    read_table,
    renumber_rows,
    scale_columns,
    set_column,
    write_table,
)
from tests.client.support import create_basis_model

TABLE, WINDOW = create_table(0), create_window(0, 10)
LABELS = TABLE["label"].to_numpy()


def export_model(directory, table, **settings):
    """Return the model of a job on `table` as a member has it, and the mask of its report rows."""
    holdout = read_table(directory, table, **settings)
    save_model(create_basis_model(holdout.spec), directory / "model.safetensors")
    return load_model(directory / "model.safetensors"), mark_parts(holdout)[0]


def assert_selection(model, table, is_untrained):
    expected = evaluate_model(model, table.filter(is_untrained), all_rows=True)
    for actual in (evaluate_model(model, table), compare_models(model, model, table).second):
        assert (actual.auc, actual.excluded_row_count) == (expected.auc, (~is_untrained).sum())


@pytest.mark.parametrize("key", ["id_column", "split_column"])
@pytest.mark.parametrize("table", [TABLE, WINDOW], ids=["no_timestamp", "timestamp"])
@pytest.mark.parametrize("ignore", [(), NUMBER_COLUMNS[1:]], ids=["wide", "narrow"])
def test_declared_rows_are_found_after_any_change_of_values(tmp_path, key, table, ignore):
    model, is_report = export_model(tmp_path, table, ignore=ignore, **{key: ID_COLUMN})
    for change in VALUE_CHANGES.values():
        assert_selection(model, change(table), is_report)
        assert_selection(model, change(table)[100:200], is_report[100:200])
    is_split_by_day = key == "id_column" and table is WINDOW
    assert evaluate_model(model, table).note == (UNCHANGED_DAYS_NOTE if is_split_by_day else "")


@pytest.mark.parametrize(
    "rows", [np.arange(20), np.flatnonzero(~LABELS)[:200], np.flatnonzero(LABELS)[:40]]
)
def test_any_share_of_unchanged_rows_is_found_without_a_declaration(tmp_path, rows):
    model, is_report = export_model(tmp_path, TABLE)
    new = create_table(1)
    table = renumber_rows(pa.concat_tables([TABLE.take(rows), new]), 10**6)
    counts = [evaluate_model(model, item).excluded_row_count for item in (table, new)]
    assert counts[0] - counts[1] == (~is_report[rows]).sum()


@pytest.mark.parametrize(
    "settings", [{}, {"has_immutable_rows": True}, {"split_column": "card_id"}]
)
def test_every_table_has_a_result_for_all_rows(tmp_path, settings):
    model, _ = export_model(tmp_path, TABLE, **settings)
    recurring = renumber_rows(pa.concat_tables([TABLE[::2], create_table(1)]), 0)
    for table in (
        create_table(1),
        recurring,
        *(change(TABLE) for change in VALUE_CHANGES.values()),
    ):
        result = evaluate_model(model, table)
        assert result.all_rows == evaluate_model(model, table, all_rows=True)
        assert result.all_rows == compare_models(model, model, table).all_rows.first
        assert result.all_rows.fraud_row_count + result.all_rows.legitimate_row_count == len(table)
        assert result.note == ("" if "split_column" in settings else UNCHANGED_VALUES_NOTE)


def test_days_after_the_training_are_evaluated_whole(tmp_path):
    model, is_report = export_model(tmp_path, WINDOW, id_column=ID_COLUMN)
    table = create_window(0, 14).drop_columns(ID_COLUMN)
    assert_selection(model, table, np.r_[is_report, np.ones(600, bool)])


def test_compare_omits_the_rows_of_both_rules(tmp_path):
    (first, first_mask), (second, second_mask) = (
        export_model(tmp_path, WINDOW, **settings) for settings in ({}, {"split_column": "card_id"})
    )
    result = compare_models(first, second, WINDOW)
    assert result.first.excluded_row_count == (~(first_mask & second_mask)).sum()
    trained = compare_models(first, second, WINDOW.filter(~first_mask))
    assert trained.all_rows is None and "all rows of a class" in trained.first.note


def test_row_without_a_readable_key_counts_as_trained(tmp_path):
    model, _ = export_model(tmp_path, TABLE, id_column=ID_COLUMN)
    for ids in (pa.nulls(len(TABLE)), [[1]] * len(TABLE)):
        result = evaluate_model(model, set_column(TABLE, ID_COLUMN, ids))
        assert result.excluded_row_count == len(TABLE) and result.all_rows.auc


def test_rule_that_cannot_be_applied_gives_only_all_rows_and_the_cause(tmp_path):
    model, _ = export_model(tmp_path, TABLE, id_column=ID_COLUMN)
    released = replace(model, feature_spec=replace(model.feature_spec, split=None))
    for item, expected in ((model, "'transaction_id', which is missing"), (released, "fedauc 0.2")):
        result = evaluate_model(item, TABLE.drop_columns(ID_COLUMN))
        assert (result.all_rows, result.excluded_row_count) == (None, 0) and expected in result.note


def test_interval_resamples_days(tmp_path):
    model, _ = export_model(tmp_path, WINDOW)
    table = create_window(10, 20)
    is_changed = table["label"].to_numpy() & (np.arange(len(table)) < 1500)
    table = scale_columns(table, NUMBER_COLUMNS, is_changed, factor=1000)
    by_day, by_row = (
        evaluate_model(model, item).auc for item in (table, table.drop_columns("event_time"))
    )
    assert by_day.value == by_row.value and by_day.standard_error > 2 * by_row.standard_error


def test_commands_label_both_results_and_warn_of_members_rows(tmp_path, capsys):
    _, is_report = export_model(tmp_path, TABLE)
    model, table = str(tmp_path / "model.safetensors"), write_table(tmp_path / "a.parquet", TABLE)
    for command, models in ((show_evaluation, [model]), (show_comparison, [model, model])):
        command(*models, table)
        output = capsys.readouterr().out
        assert output.startswith(f"All rows: {LABELS.sum()} fraud")
        assert f"never trains on: {LABELS[is_report].sum()} fraud" in output
        assert UNCHANGED_VALUES_NOTE in output and "members train on their own files" in output


# `evaluate` and `compare` treat the rows of one `split_column` value as a cluster.


def create_card_table(seed, rows_per_card):
    generator = np.random.default_rng(seed)
    labels = np.arange(8000) < 2000
    values = generator.normal(0, 1, (2, 8000 // rows_per_card)).repeat(rows_per_card, axis=1)
    values += labels + generator.normal(0, 0.1, values.shape)
    cards = [f"card {seed}-{index // rows_per_card}" for index in range(8000)]
    return pa.table({"a": values[0], "b": values[1], "card": cards, "label": labels})


def create_model(spec, column):
    inputs = [np.eye(item.width)[0] * (item.column == column) for item in spec.features]
    return TrainedModel(
        version=1,
        job_name="daily",
        label="label",
        feature_spec=spec,
        model_settings=ModelSettings(hidden_sizes=()),
        weights=np.float32([*np.concatenate(inputs), 0]).tobytes(),
    )


def test_interval_width_follows_the_count_of_cards(tmp_path):
    pq.write_table(create_card_table(0, 1), path := tmp_path / "holdout.parquet")
    spec = read_job_holdout(JobSpec(holdout=str(path), split_column="card"), None).spec
    first, second = create_model(spec, "a"), create_model(spec, "b")

    def measure_widths(table):
        estimates = (
            evaluate_model(first, table).auc,
            compare_models(first, second, table).auc_difference,
        )
        return np.array([item.high - item.low for item in estimates])

    ratios = measure_widths(create_card_table(1, 4)) / measure_widths(create_card_table(2, 1))
    assert ratios == pytest.approx(2, rel=0.15)
    assert evaluate_model(first, create_card_table(1, 4).drop("card"), all_rows=True).auc


def test_interval_covers_the_auc_with_five_fraud_rows_per_known_card():
    generator, covered_count = np.random.default_rng(0), 0
    cluster_ids = np.uint64(np.r_[np.arange(100).repeat(5), 100:5100])
    for _ in range(300):
        positive = generator.normal(generator.normal(2, 0.8, 100).repeat(5), 0.6)
        estimate = estimate_auc(positive, generator.normal(size=5000), cluster_ids)
        covered_count += estimate.low <= 0.92135 <= estimate.high  # Phi(2 / sqrt(2)).
    assert covered_count >= 275


def test_unique_cluster_ids_do_not_change_the_interval():
    scores = np.random.default_rng(0).normal([[1], [0]], 1, (2, 500))
    estimate = estimate_auc(*scores, np.arange(1000, dtype=np.uint64))
    assert estimate.low == pytest.approx(estimate_auc(*scores).low)
