"""No sequence of jobs measures a trained row, or refuses or halves an unchanged table."""

from random import Random
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.client.evaluation import evaluate_model
from fedauc.data.errors import DataError
from fedauc.data.holdout_split import trace_rows
from fedauc.data.spec import FeatureSpec
from fedauc.training.holdout import compute_report_mask
from testing.card_tables import (
    CARD_COLUMNS,
    ID_COLUMN,
    TRANSACTION_COLUMNS,
    create_card_day,
    create_daily_payments,
)
from tests.client.support import create_basis_model
from tests.data.support import replace_column, write_parquet
from tests.data.test_lineage import NUMBER_COLUMNS, create_table, list_report_rows, read_table


class Model(NamedTuple):
    spec: FeatureSpec | None
    trained_ids: frozenset


NO_MODEL = Model(None, frozenset())


def list_ids(table):
    return set(table[ID_COLUMN].to_pylist())


def list_traceable_ids(table):
    """Subscriptions cannot be told apart, and both parts get their share of them."""
    values = [table[name].to_numpy() for name in ("amount", "distance_km", "hour")]
    return list_ids(table.filter(np.ptp(values, axis=0) != 0))


def assert_evaluation_excludes_trained_rows(model, table, holdout, is_new):
    names = holdout.batches[0].cells.column_names
    tracer = trace_rows((holdout.batches, holdout.labels), [model.spec.split], names)
    is_excluded = tracer.find_trained_rows(model.spec.split)[0]
    assert not model.trained_ids & list_ids(remaining := table.filter(~is_excluded))
    assert not (is_new and is_excluded.any())
    trained_model = create_basis_model(model.spec)
    evaluation = evaluate_model(trained_model, table)
    assert evaluation.excluded_row_count == is_excluded.sum()
    assert evaluation.auc == evaluate_model(trained_model, remaining, all_rows=True).auc


def create_day(seed, day, payment_count, rows_per_card=3):
    table = create_card_day(seed, day, 400, 1600, rows_per_card)
    payments = [create_daily_payments(seed, day, payment_count)] if payment_count else []
    return pa.concat_tables([table, *payments])


@pytest.mark.parametrize(
    ("seed", "payment_count"), list(enumerate([0] * 12 + [200, 700, 1600] * 3))
)
def test_history_measures_no_trained_row_and_accepts_unchanged_tables(
    tmp_path, seed, payment_count
):
    random = Random(seed)
    rows_per_card, dropped = random.choice([1, 2, 3, 5]), random.choice([[], [], CARD_COLUMNS])
    days = [
        create_day(seed, day, payment_count, rows_per_card).drop_columns(dropped)
        for day in range(36)
    ]
    promoted, models, first_day, used_days = NO_MODEL, [], 0, set()
    for _ in range(10):
        first_day = max(0, first_day + random.choice([-3, 0, 1, 1, 3, 3]))
        window = set(range(first_day, first_day + random.choice([1, 3])))
        table = pa.concat_tables(days[day] for day in random.sample(sorted(window), len(window)))
        is_new, used_days = not window & used_days, used_days | window
        if models and random.random() < 0.2:  # A rollback, or the promotion of a trial.
            promoted = random.choice(models)
        parent = random.choice([promoted] * 4 + [NO_MODEL, random.choice([NO_MODEL, *models])])
        fraction = random.choice([0.5] * 4 + [0, 0.2, 0.6])
        arguments = {
            "parent_spec": parent.spec,
            "promoted_spec": promoted.spec,
            "reference_fraction": fraction,
            "split_column": random.choice([None, None, ID_COLUMN]),
        }
        try:
            holdout = read_table(tmp_path, table, **arguments)
            if promoted.spec:
                assert_evaluation_excludes_trained_rows(promoted, table, holdout, is_new)
            error = holdout.baseline_error
        except DataError as data_error:
            error = str(data_error)
        assert not error
        report_ids = list_report_rows(table, holdout, fraction)
        assert not report_ids & (parent.trained_ids | promoted.trained_ids)
        if is_new:
            assert len(report_ids) / len(table) == pytest.approx(1 - fraction, abs=0.05)
        trained_ids = list_traceable_ids(table) - report_ids if fraction else set()
        models.append(Model(holdout.spec, parent.trained_ids | trained_ids))
        if random.random() < 0.75:  # Otherwise it was a trial.
            promoted = models[-1]


def test_rolling_table_reports_the_same_values_whichever_equal_rows_it_selects(tmp_path):
    days = [create_card_day(0, day, 400, 1600) for day in range(4)]
    first = read_table(tmp_path, old := pa.concat_tables(days[:3]))
    trained_ids, reports = list_ids(old) - list_report_rows(old, first), []
    for table in (window := pa.concat_tables(days[1:]), window[::-1]):
        holdout = read_table(tmp_path, table, parent_spec=first.spec)
        report = table.filter(compute_report_mask(holdout, None, False))
        assert not list_traceable_ids(report) & trained_ids
        reports.append(sorted(map(str, report.drop_columns(ID_COLUMN).to_pylist())))
    assert reports[0] == reports[1]


def scale_columns(table, names):
    for name in names:
        table = replace_column(table, name, 1.02 * table[name].to_numpy())
    return table


@pytest.mark.parametrize("name", TRANSACTION_COLUMNS[:-1])
@pytest.mark.parametrize("dropped", [[], CARD_COLUMNS], ids=["cards", "narrow"])
def test_one_changed_column_is_detected_in_a_sliding_window(tmp_path, name, dropped):
    days = [create_card_day(0, day, 400, 1600).drop_columns(dropped) for day in range(4)]
    spec = read_table(tmp_path, pa.concat_tables(days[:3])).spec
    changed = scale_columns(pa.concat_tables(days[1:]), [name])
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


@pytest.mark.parametrize(("shared_label", "column_count"), [(True, 1), (True, 3), (False, 5)])
def test_changed_columns_are_detected_in_one_shared_class(tmp_path, shared_label, column_count):
    old, new = create_table(0), create_table(1)
    parts = [
        old.filter(old["label"].to_numpy() == shared_label),
        new.filter(new["label"].to_numpy() != shared_label),
    ]
    changed = scale_columns(pa.concat_tables(parts), NUMBER_COLUMNS[:column_count])
    spec = read_table(tmp_path, old).spec
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


def test_split_column_finds_rows_whose_values_have_changed(tmp_path):
    table = create_card_day(0, 0, 400, 1600)
    first = read_table(tmp_path, table, split_column=ID_COLUMN)
    changed = scale_columns(table, ["amount"])
    second = read_table(tmp_path, changed, parent_spec=first.spec, reference_fraction=0)
    assert list_report_rows(changed, second, 0) == list_report_rows(table, first)


def test_fraud_rows_without_numbers_do_not_halve_a_new_table(tmp_path):
    def create_rows(seed):
        generator = np.random.default_rng(seed)
        values, labels = generator.normal(size=(24, 2000)), np.arange(2000) < 300
        values[:, :3] = np.nan
        return pa.table({f"x{i}": row for i, row in enumerate(values)} | {"label": labels})

    model = create_basis_model(read_table(tmp_path, create_rows(0)).spec)
    assert evaluate_model(model, create_rows(1)).excluded_row_count == 0


def test_split_by_day_never_reports_a_trained_day(tmp_path):
    days = [
        replace_column(create_table(day, 300), "day", [f"2026-10-{day:02}"] * 300)
        for day in range(4, 14)
    ]
    model = NO_MODEL
    for start in np.arange(len(days) - 2).repeat(2):
        table = pa.concat_tables(days[start : start + 3])
        holdout = read_table(tmp_path, table, parent_spec=model.spec, split_column="day")
        report_ids = list_report_rows(table, holdout)
        assert report_ids and not report_ids & model.trained_ids
        model = Model(holdout.spec, model.trained_ids | list_ids(table) - report_ids)


def test_table_of_only_trained_rows_is_not_measured(tmp_path):
    holdout = read_table(tmp_path, table := create_table(0))
    trained = table.filter(~compute_report_mask(holdout, None, False))
    assert "all rows" in read_table(tmp_path, trained, promoted_spec=holdout.spec).baseline_error
    with pytest.raises(DataError, match="all rows of a class"):
        read_table(tmp_path, trained, parent_spec=holdout.spec)


@pytest.mark.parametrize("has_flags", [False, True])
def test_transaction_id_tells_tables_with_equal_features_apart(tmp_path, has_flags):
    old, new = create_table(0), create_table(1)
    for name in NUMBER_COLUMNS[: None if has_flags else 8]:
        old = replace_column(old, name, old[name].to_numpy() > 99) if has_flags else old
        values = new[name].to_numpy() > 99 if has_flags else old[name].to_numpy()
        new = replace_column(new, name, values)
    model = create_basis_model(read_table(tmp_path, old, split_column=ID_COLUMN).spec)
    assert evaluate_model(model, new).excluded_row_count == 0
    assert evaluate_model(model, old).excluded_row_count == pytest.approx(750, abs=60)


def test_table_of_a_distant_ancestor_is_recognized(tmp_path):
    first = read_table(tmp_path, table := create_table(0, 300))
    spec = first.spec
    for seed in range(1, 36):
        spec = read_table(tmp_path, create_table(seed, 300), parent_spec=spec).spec
    last = read_table(tmp_path, table, parent_spec=spec, reference_fraction=0)
    assert list_report_rows(table, last, 0) == list_report_rows(table, first)


def test_shared_legitimate_rows_stay_out_of_the_report(tmp_path):
    old, new = create_table(0), create_table(1)
    first = read_table(tmp_path, old)
    table = pa.concat_tables([old.filter(~old["label"].to_numpy()), new.filter(new["label"])])
    second = read_table(tmp_path, table, parent_spec=first.spec, reference_fraction=0.2)
    assert list_report_rows(table, second, 0.2) & list_ids(old) <= list_report_rows(old, first)


@pytest.mark.parametrize("rows_per_card", [1, 3])
def test_separate_reference_of_the_same_cards_leaves_the_report_whole(tmp_path, rows_per_card):
    spec = None
    for day in (0, 0, 1, 2):
        table = create_card_day(0, day, 800, 3200, rows_per_card)
        path = write_parquet(tmp_path / "reference.parquet", table[:2000])
        holdout = read_table(tmp_path, table[2000:], reference=path, parent_spec=spec)
        assert compute_report_mask(holdout, None, True).all()
        spec = holdout.spec


def test_constant_column_that_0_2_hashed_can_change_after_the_upgrade(tmp_path):
    table = create_table(0)
    first_table = replace_column(table, "export_run", np.full(len(table), 700))
    spec, reports = replace(read_table(tmp_path, first_table).spec, split=None), []
    for value in (700, 701, 702):
        changed = replace_column(table, "export_run", np.full(len(table), value))
        holdout = read_table(tmp_path, changed, promoted_spec=spec)
        assert not holdout.baseline_error
        reports.append(list_report_rows(table, holdout))
        spec = holdout.spec
    assert reports[0] == reports[1] == reports[2]
    assert len(reports[0]) == pytest.approx(750, abs=60)


def test_cold_start_stops_hashing_an_ignored_column_that_changes(tmp_path):
    spec, errors = read_table(tmp_path, table := create_table(0)).spec, []
    for _ in range(2):
        table = scale_columns(table, ["x0"])
        holdout = read_table(tmp_path, table, ignore=("x0",), promoted_spec=spec)
        errors.append(bool(holdout.baseline_error))
        spec = holdout.spec
    assert errors == [True, False]


def test_change_of_an_earlier_split_column_is_detected(tmp_path):
    spec = read_table(tmp_path, table := create_table(0), split_column=ID_COLUMN).spec
    spec = read_table(tmp_path, table, promoted_spec=spec).spec
    changed = replace_column(table, ID_COLUMN, table[ID_COLUMN].to_numpy() + 7)
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


@pytest.mark.parametrize("payment_count", [200, 1600])
def test_recurring_payments_of_a_separate_reference_are_new_rows(tmp_path, payment_count):
    path = write_parquet(tmp_path / "reference.parquet", create_day(0, 0, payment_count))
    spec = read_table(tmp_path, create_day(0, 1, payment_count), reference=path).spec
    holdout = read_table(tmp_path, create_day(0, 2, payment_count), promoted_spec=spec)
    assert not holdout.baseline_error


def test_recurring_payments_beside_shared_fraud_rows_are_not_changed_rows(tmp_path):
    old, new = create_day(0, 0, 700), create_day(0, 1, 700)
    first = read_table(tmp_path, old)
    second = read_table(tmp_path, table := combine_classes(old, new), promoted_spec=first.spec)
    assert not second.baseline_error
    assert list_report_rows(table, second) & list_ids(old) <= list_report_rows(old, first)


def combine_classes(fraud_source, legitimate_source):
    sources = enumerate([legitimate_source, fraud_source])
    return pa.concat_tables(t.filter(t["label"].to_numpy() == label) for label, t in sources)


@pytest.mark.parametrize("seed", range(4))
def test_change_of_most_columns_is_detected_in_shared_fraud_rows(tmp_path, seed):
    old, new = create_table(2 * seed), create_table(2 * seed + 1)
    for name in (names := Random(seed).sample(NUMBER_COLUMNS, 8)):
        old, new = (replace_column(t, name, t[name].to_numpy().round()) for t in (old, new))
    spec, changed = read_table(tmp_path, old).spec, scale_columns(combine_classes(old, new), names)
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error


@pytest.mark.parametrize("card_column_count", [8, 10, 11])
def test_recurring_cards_with_one_fraud_row_and_only_continuous_columns(
    tmp_path, card_column_count
):
    def create_rows(seed):
        table = create_table(seed).drop_columns("channel")
        labels = table["label"].to_numpy()
        cards = np.random.default_rng(seed).integers(400, len(table), len(table))
        cards[labels] = np.arange(labels.sum())
        card_table = create_table(9).take(cards)
        for name in NUMBER_COLUMNS[:card_column_count]:
            table = replace_column(table, name, card_table[name].to_numpy())
        return table

    spec = read_table(tmp_path, create_rows(0)).spec
    assert not read_table(tmp_path, create_rows(1), promoted_spec=spec).baseline_error
    assert evaluate_model(create_basis_model(spec), create_rows(1)).excluded_row_count == 0


def test_transaction_id_finds_a_minority_of_shared_legitimate_rows(tmp_path):
    old, new = create_table(0), create_table(1)
    first = read_table(tmp_path, old, split_column=ID_COLUMN)
    table = pa.concat_tables([old.filter(~old["label"].to_numpy())[:200], new])
    second = read_table(tmp_path, table, parent_spec=first.spec, reference_fraction=0.2)
    assert list_report_rows(table, second, 0.2) & list_ids(old) <= list_report_rows(old, first)


def test_segment_without_fraud_rows_is_recognized(tmp_path):
    first = read_table(tmp_path, table := create_table(0))
    segment = table.filter(~table["label"].to_numpy())[:200]
    evaluation = evaluate_model(create_basis_model(first.spec), segment)
    assert evaluation.excluded_row_count == len(list_ids(segment) - list_report_rows(table, first))


def create_recurring_fraud_cards(seed):
    """Return two tables with one row per card. Half of the compromised cards are in both."""
    generator, labels = np.random.default_rng(seed), np.arange(1500) < 400
    tables = [create_table(2 * seed), create_table(2 * seed + 1)]
    for name in NUMBER_COLUMNS[:9]:
        values = np.r_[tables[0][name][:200], tables[1][name][200:]]
        tables[1] = replace_column(tables[1], name, values)
    tables = [replace_column(table, "hour", generator.integers(0, 24, 1500)) for table in tables]
    return [replace_column(table, "label", labels) for table in tables]


@pytest.mark.parametrize("seed", range(4))
def test_discrete_columns_tell_recurring_fraud_cards_from_changed_rows(tmp_path, seed):
    old, new = create_recurring_fraud_cards(seed)
    assert not read_table(
        tmp_path, new, promoted_spec=read_table(tmp_path, old).spec
    ).baseline_error


def create_repeated_transactions(seed, has_legitimate_rows):
    """Return two tables. The second repeats an eighth of the first's rows, with new IDs."""
    old, new = create_table(2 * seed), create_table(2 * seed + 1)
    repeated = old.filter(old["label"].to_numpy() | has_legitimate_rows)[::8]
    repeated = replace_column(repeated, ID_COLUMN, new[ID_COLUMN][: len(repeated)].to_numpy())
    return old, pa.concat_tables([new[len(repeated) :], repeated.select(new.column_names)])


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("has_legitimate_rows", [False, True])
def test_fraud_rows_that_recur_with_a_new_id_are_new_rows(tmp_path, seed, has_legitimate_rows):
    old, new = create_repeated_transactions(seed, has_legitimate_rows)
    spec = read_table(tmp_path, old, split_column=ID_COLUMN).spec
    assert not read_table(tmp_path, new, promoted_spec=spec).baseline_error
