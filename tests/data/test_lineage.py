"""No model is measured on rows that it or its ancestors trained on."""

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedauc.client.evaluation import compare_models, evaluate_model
from fedauc.data.errors import DataError
from fedauc.data.holdout import read_holdout
from fedauc.data.spec import FeatureSettings
from fedauc.training import holdout as parts
from tests.client.support import create_basis_model
from tests.data.support import replace_column, write_parquet

NUMBER_COLUMNS = [f"x{index}" for index in range(12)]


def create_table(seed, row_count=1500):
    generator = np.random.default_rng(seed)
    return pa.table(
        {name: generator.lognormal(3, 1, row_count).round(3) for name in NUMBER_COLUMNS}
        | {
            "channel": generator.choice(["chip", "online"], row_count),
            "transaction_id": seed * row_count + np.arange(row_count),
            "label": generator.random(row_count) < 0.2,
        }
    )


TABLE = create_table(0)


def read_table(directory, table, ignore=(), **arguments):
    path = write_parquet(directory / "holdout.parquet", table)
    return read_holdout(path, "label", FeatureSettings(ignore=ignore), **arguments)


def list_report_rows(table, holdout, reference_fraction=None):
    is_report = parts.compute_report_mask(holdout, reference_fraction, False)
    return set(table["transaction_id"].to_numpy()[is_report].tolist())


@pytest.fixture(scope="module")
def parent(tmp_path_factory):
    return read_table(tmp_path_factory.mktemp("parent"), TABLE)


@pytest.mark.parametrize("role", ["parent_spec", "promoted_spec"])
@pytest.mark.parametrize("has_split", [True, False])
def test_new_and_ignored_columns_move_no_row(tmp_path, parent, role, has_split):
    spec = parent.spec if has_split else replace(parent.spec, split=None)
    table = replace_column(TABLE, "risk", np.random.default_rng(1).random(len(TABLE)))
    holdout = read_table(tmp_path, table, ignore=("x3",), **{role: spec})
    assert "risk" in holdout.spec.column_names
    assert list_report_rows(table, holdout) == list_report_rows(TABLE, parent)


def test_optional_column_can_vanish_without_moving_a_row(tmp_path):
    holdouts, feature_settings = [], FeatureSettings(optional=("x0",))
    for table in (TABLE, TABLE.drop_columns("x0")):
        path = write_parquet(tmp_path / "holdout.parquet", table)
        parent_spec = holdouts[0].spec if holdouts else None
        holdouts.append(read_holdout(path, "label", feature_settings, parent_spec=parent_spec))
    np.testing.assert_array_equal(holdouts[0].row_hashes, holdouts[1].row_hashes)


def change_column(random, table):
    name = random.choice([name for name in NUMBER_COLUMNS if name in table.column_names])
    values = table[name].to_numpy().astype(float)
    return random.choice(
        [
            table.drop_columns(name),
            table.rename_columns({name: name + "_v2"}),
            table.rename_columns({name: name.upper()}),
            table.select(table.column_names[::-1])[::-1],
            replace_column(table, name + "_copy", values),
            replace_column(table, name, values.astype(np.float32)),
            replace_column(table, name, values * 100),
            replace_column(table, name, values.round()),
            replace_column(table, name, np.full(len(values), np.nan)),
        ]
    )


@settings(derandomize=True, max_examples=40, deadline=None)
@given(st.randoms(use_true_random=True))
def test_warm_starts_keep_trained_rows_out_of_the_report_or_fail(tmp_path_factory, parent, random):
    directory, table, spec = tmp_path_factory.mktemp("days"), TABLE, parent.spec
    all_rows = set(range(len(TABLE)))
    trained_rows = all_rows - list_report_rows(TABLE, parent)
    for _ in range(3):
        table = change_column(random, table)
        fraction = random.choice([None, None, 0, 0.3, 0.6])
        column = random.choice([None, None, "transaction_id"])
        absent = tuple(set(NUMBER_COLUMNS) - set(map(str.lower, table.column_names)))
        try:
            holdout = read_table(
                directory,
                table,
                absent,
                parent_spec=spec,
                reference_fraction=fraction,
                split_column=column,
            )
        except DataError as error:
            assert "start cold" in str(error)
            return
        report_rows, spec = list_report_rows(table, holdout, fraction), holdout.spec
        assert len(report_rows) > 100
        assert not report_rows & trained_rows
        trained_rows |= all_rows - report_rows


@pytest.mark.parametrize("values", [None, TABLE["x0"].to_numpy() * 100])
def test_changed_column_matters_only_if_the_tables_share_rows(tmp_path, parent, values):
    shared, fresh = (
        table.drop_columns("x0") if values is None else replace_column(table, "x0", values)
        for table in (TABLE, create_table(1))
    )
    with pytest.raises(DataError, match="'x0'" if values is None else "values have changed"):
        read_table(tmp_path, shared, ignore=("x0",), parent_spec=parent.spec)
    assert read_table(tmp_path, shared, promoted_spec=parent.spec).baseline_error
    holdout = read_table(tmp_path, fresh, ignore=("x0",), parent_spec=parent.spec)
    assert len(list_report_rows(fresh, holdout)) == pytest.approx(750, abs=60)


def test_equal_feature_rows_are_divided_between_the_parts(tmp_path):
    flags = np.random.default_rng(0).random((4, 4000)) < 0.5
    labels = np.random.default_rng(1).random(4000) < 0.05 + 0.8 * flags.all(axis=0)
    holdout = read_table(tmp_path, dict(zip("abcd", flags, strict=True)) | {"label": labels})
    is_report = parts.compute_report_mask(holdout, None, False)
    cells = np.packbits(np.r_[flags, [labels]], axis=0)[0]
    assert np.abs(np.bincount(cells, is_report - 0.5)).max() <= 3


def test_many_copies_of_each_row_stay_together(tmp_path):
    hashes = read_table(tmp_path, pa.concat_tables([TABLE[:50]] * 100)).row_hashes
    assert (hashes.reshape(100, 50) == hashes[:50]).all()


@pytest.mark.parametrize("equal_fraud_count", [0, 10])
@pytest.mark.parametrize("burst_size", [33, 120, 2000])
def test_burst_of_equal_fraud_rows_moves_no_other_row(tmp_path, equal_fraud_count, burst_size):
    labels = TABLE["label"].to_numpy()
    indexes = np.r_[np.arange(len(TABLE)), [labels.argmin()] * 600, [labels.argmax()] * burst_size]
    labels = labels[indexes]
    labels[len(TABLE) : len(TABLE) + equal_fraud_count] = True
    table = replace_column(TABLE.take(indexes), "label", labels)
    expected, hashes = (read_table(tmp_path, t).row_hashes for t in (table[:-burst_size], table))
    assert np.array_equal(hashes[:-burst_size], expected)
    assert len(set(hashes[-burst_size:])) == 1


def test_evaluate_and_compare_leave_out_reference_rows(parent):
    model = create_basis_model(parent.spec)
    expected = evaluate_model(model, TABLE.take(sorted(list_report_rows(TABLE, parent))))
    assert expected.excluded_row_count == 0
    for actual in (evaluate_model(model, TABLE), compare_models(model, model, TABLE).second):
        assert actual.auc == expected.auc
        assert actual.excluded_row_count == pytest.approx(750, abs=60)
    assert evaluate_model(model, create_table(1)).excluded_row_count == 0
    released = create_basis_model(replace(parent.spec, split=None))
    assert evaluate_model(released, TABLE).auc == expected.auc
    assert evaluate_model(model, TABLE, all_rows=True).excluded_row_count == 0


def test_separate_reference_table_is_not_evaluated_unasked(tmp_path):
    path = write_parquet(tmp_path / "reference.parquet", create_table(1))
    model = create_basis_model(read_table(tmp_path, TABLE, reference=path).spec)
    assert evaluate_model(model, TABLE).excluded_row_count == 0
    with pytest.raises(DataError, match="--all-rows"):
        evaluate_model(model, path)


@pytest.mark.parametrize(("fraction", "is_separate"), [(None, False), (0, False), (0.2, True)])
def test_streamed_chunks_equal_those_of_the_whole_matrix(
    tmp_path, monkeypatch, fraction, is_separate
):
    monkeypatch.setattr("fedauc.training.holdout_chunks.CHUNK_ROW_COUNT", 20)
    monkeypatch.setattr("fedauc.data.holdout._TASK_ROW_COUNT", 100)
    path = write_parquet(tmp_path / "reference.parquet", create_table(1)) if is_separate else None
    holdout = read_table(tmp_path, TABLE, reference=path, reference_fraction=fraction)
    rows, separate = (
        table and parts.LabelledRows(table.features, table.labels, table.row_hashes)
        for table in (holdout, holdout.reference)
    )
    expected = parts.encode_holdout(*parts.split_holdout(rows, fraction, separate))
    chunks, probe_rows = parts.encode_table(holdout, fraction)
    assert (list(chunks), probe_rows) == expected
