"""A model file recognizes its table, and enumeration recovers no identifier or part of a row."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.model_file import load_model, save_model
from fedauc.data.errors import DataError
from fedauc.data.row_hashes import hash_keys
from fedauc.data.split import DIGEST_MODULUS, RowKey, decode_digests
from fedauc.protocol.stored_model import create_member_spec
from tests.client.support import create_basis_model
from tests.data.support import replace_column
from tests.data.test_lineage import NUMBER_COLUMNS, create_table, read_table
from tests.data.test_lineage_histories import scale_columns
from tests.data.test_row_identifiers import add_timestamps, count_excluded_rows, renumber_rows


def create_rows(seed, column_count):
    table = create_table(seed).drop_columns(NUMBER_COLUMNS[column_count:])
    return add_timestamps(renumber_rows(table, 10**8 * seed))


def export_spec(directory, spec):
    save_model(create_basis_model(spec), path := directory / "model.safetensors")
    return load_model(path).feature_spec


def export_sketch(directory, table):
    holdout = read_table(directory, table)
    return holdout, export_spec(directory, holdout.spec).split.tables[0]


def test_digests_confirm_no_identifier(tmp_path):
    holdout, sketch = export_sketch(tmp_path, create_rows(0, 12))
    assert len(sketch.identifiers) == 2
    for item in sketch.identifiers:
        (hashes,) = hash_keys(holdout.batches[0], [RowKey((), item.column)])
        digests = decode_digests(item.digests)
        assert np.isin(hashes % DIGEST_MODULUS, digests).sum() == 0
        assert digests.max() < 2 * len(hashes)
        assert (digests[:-1] <= digests[1:]).all()


@pytest.mark.parametrize("column_count", [2, 4, 8, 12])
def test_no_digest_covers_few_values(tmp_path, column_count):
    table = create_rows(0, column_count)
    is_empty = np.arange(len(table)) % 3 == 0
    for name in NUMBER_COLUMNS[3:column_count]:
        table = replace_column(table, name, np.where(is_empty, np.nan, table[name].to_numpy()))
    holdout, sketch = export_sketch(tmp_path, table)
    for key in (key for item in sketch.classes for key in item.keys):
        row_key = key.get_row_key(holdout.spec.split.rules[0])
        assert len(row_key.columns) >= 5
        (hashes,) = hash_keys(holdout.batches[0], [row_key])
        assert not np.isin(hashes[is_empty] % DIGEST_MODULUS, decode_digests(key.digests)).any()


@pytest.mark.parametrize("seed", range(3))
def test_monotonic_functions_of_one_column_make_no_digest_public(tmp_path, seed):
    generator = np.random.default_rng(seed)
    amounts = generator.lognormal(3.5, 1, 10_000).round(2)
    values = [amounts, (1.08 * amounts).round(2), 0.25 + 0.029 * amounts, -amounts, 1 / amounts]
    values += [np.log1p(amounts), (amounts - 55) / 70, generator.integers(0, 24, len(amounts))]
    columns = {f"x{index}": item for index, item in enumerate(values)}
    table = pa.table(columns | {"label": generator.random(len(amounts)) < 0.05})
    _, sketch = export_sketch(tmp_path, renumber_rows(table, 10**8))
    assert len(sketch.classes) == 2
    for item in sketch.classes:
        assert not item.keys
        assert not any(b"".join(item.tags))


def test_difference_of_two_keys_depends_on_their_common_columns(tmp_path):
    table = create_rows(0, 12)
    holdout, sketch = export_sketch(tmp_path, table)
    keys = [key.get_row_key(holdout.spec.split.rules[0]) for key in sketch.classes[0].keys]
    keys = [key for key in keys if "x0" in key.columns][:2]
    changed = read_table(tmp_path, scale_columns(table, ["x0"]))
    first, second = (np.subtract(*hash_keys(h.batches[0], keys)) for h in (holdout, changed))
    assert (first != second).all()


@pytest.mark.parametrize(("column_count", "expected_count"), [(2, 0), (12, 1)])
def test_tags_link_no_identifier_to_a_row(tmp_path, column_count, expected_count):
    _, sketch = export_sketch(tmp_path, create_rows(0, column_count))
    for item in (item for parent in sketch.classes for item in (parent, *parent.keys)):
        tag_counts = sum(np.frombuffer(tags, "<u2") != 0 for tags in item.tags)
        assert tag_counts.max() == expected_count


def test_exported_spec_is_that_of_members_and_can_be_saved_again(tmp_path):
    spec = None
    for seed in range(4):
        spec = read_table(tmp_path, create_rows(seed, 12), parent_spec=spec).spec
    exported = export_spec(tmp_path, spec)
    assert exported == create_member_spec(spec) == export_spec(tmp_path, exported)


@pytest.mark.parametrize(("seed", "column_count"), list(enumerate([3, 5, 8, 12])))
def test_members_model_gives_the_results_of_the_complete_one(tmp_path, seed, column_count):
    old, new = create_rows(seed, column_count), create_rows(seed + 1, column_count)
    complete = read_table(tmp_path, old).spec
    spec, window = create_member_spec(complete), pa.concat_tables([old[500:], new[:500]])
    for table in (old, window, pa.concat_tables([old[:150], new])):
        assert count_excluded_rows(spec, table) == count_excluded_rows(complete, table) > 0
    for table in (old, window):
        with pytest.raises(DataError, match="have changed"):
            count_excluded_rows(spec, replace_column(table, "x0", table["x0"].to_numpy().round()))
    for recurring in (old[:0], old.filter(old["label"])[:12], old[::25]):
        table = renumber_rows(pa.concat_tables([recurring, new]), 10**8 * (seed + 1))
        assert count_excluded_rows(spec, add_timestamps(table)) == 0


@pytest.mark.parametrize("changed_columns", [["x0"], ["x0", "x1", "x2"]])
def test_members_model_detects_changes_in_a_wide_table_without_an_id(tmp_path, changed_columns):
    generator = np.random.default_rng(0)
    columns = {f"x{index}": generator.normal(size=1500) for index in range(30)}
    table = pa.table(columns | {"label": generator.random(1500) < 0.2})
    spec = create_member_spec(read_table(tmp_path, table).spec)
    with pytest.raises(DataError, match="have changed"):
        count_excluded_rows(spec, scale_columns(table, changed_columns))


def test_members_model_recognizes_few_shared_fraud_rows_without_tags(tmp_path):
    old = create_rows(0, 2)
    spec = create_member_spec(read_table(tmp_path, old).spec)
    shared = old.filter(old["label"])[:30]
    assert count_excluded_rows(spec, pa.concat_tables([shared, create_rows(1, 2)])) > 0


@pytest.mark.parametrize("has_empty_cells", [False, True])
def test_monotonic_functions_with_missing_cells_make_no_key_public(tmp_path, has_empty_cells):
    generator = np.random.default_rng(0)
    amounts = generator.lognormal(3.5, 1, 10_000).round(2)
    values = [(1.08 * amounts).round(2), 0.25 + 0.029 * amounts, -amounts, 1 / amounts]
    values += [np.log1p(amounts), (amounts - 55) / 70]
    columns = {
        f"x{index}": pa.array(item, mask=generator.random(len(item)) < 0.03 * has_empty_cells)
        for index, item in enumerate(values)
    }
    columns |= {"amount": amounts, "hour": generator.integers(0, 24, len(amounts))}
    table = pa.table(columns | {"label": generator.random(len(amounts)) < 0.05})
    spec = export_spec(tmp_path, read_table(tmp_path, table).spec)
    assert not any(item.keys for item in spec.split.tables[0].classes)


@pytest.mark.parametrize("has_empty_cells", [False, True])
def test_monotonic_functions_in_later_rows_make_no_key_public(tmp_path, has_empty_cells):
    generator = np.random.default_rng(0)
    amounts = generator.lognormal(3.5, 1, 10_000).round(2)
    is_empty = np.arange(len(amounts)) < 4200 * has_empty_cells
    columns = {f"x{power}": pa.array(amounts**power, mask=is_empty) for power in range(2, 8)}
    columns |= {"amount": amounts, "hour": generator.integers(0, 24, len(amounts))}
    table = pa.table(columns | {"label": generator.random(len(amounts)) < 0.05})
    spec = export_spec(tmp_path, read_table(tmp_path, table).spec)
    assert not any(item.keys for item in spec.split.tables[0].classes)
