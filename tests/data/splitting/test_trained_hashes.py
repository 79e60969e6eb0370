"""No report row of a warm start was in the `reference` table of any ancestor."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.splitting.row_hashes import compute_group_ids
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_table, list_part_ids, read_table, write_table


def train_chain(directory, seed):
    """Return the last spec and the first reference table. Later jobs may have one too."""
    generator, spec = np.random.default_rng(seed), None
    fraction = generator.choice([0, 0.5])
    for index in range(generator.integers(2, 6)):
        path = write_table(directory / "reference.parquet", create_table(10 + index))
        has_reference = not index or generator.random() < 0.5
        fraction = fraction if has_reference else 0.5
        settings = {
            "reference": path if has_reference else None,
            "reference_fraction": float(fraction),
        }
        holdout = read_table(
            directory, create_table(index), parent_spec=spec, id_column=ID_COLUMN, **settings
        )
        assert not holdout.warm_start_error
        spec = holdout.spec
    return spec, create_table(10)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("row_count", [30, 1500])
def test_ancestors_reference_rows_cause_a_cold_start_or_leave_the_report(tmp_path, seed, row_count):
    spec, reference = train_chain(tmp_path, seed)
    table = pa.concat_tables([create_table(9), reference[:row_count]])
    holdout = read_table(tmp_path, table, parent_spec=spec, id_column=ID_COLUMN)
    assert holdout.warm_start_error.startswith("trained on") == (row_count == 1500)
    if not holdout.warm_start_error:
        trained_ids = reference.filter(reference["label"])[ID_COLUMN].to_pylist()
        assert list_part_ids(table, holdout)[0].isdisjoint(trained_ids)


@pytest.mark.parametrize("seed", range(4))
def test_sample_of_the_hashes_still_shows_that_many_rows_have_trained(monkeypatch, tmp_path, seed):
    monkeypatch.setattr("fedauc.data.splitting.trained_hashes.MAX_SECTION_SIZE", 50)
    spec, reference = train_chain(tmp_path, seed)
    table = pa.concat_tables([create_table(9, 6000), reference])
    assert read_table(tmp_path, table, parent_spec=spec, id_column=ID_COLUMN).warm_start_error


@pytest.mark.parametrize("copy_count", [0, 500])
def test_rows_with_one_id_are_one_unit_of_an_interval(tmp_path, copy_count):
    table = create_table(0).take(np.r_[:1500, :copy_count])
    holdout = read_table(tmp_path, table, id_column=ID_COLUMN)
    group_ids = compute_group_ids(holdout.row_hashes, holdout.labels, holdout.spec.split.rules[0])
    assert len(table if group_ids is None else np.unique(group_ids)) == 1500


@pytest.mark.parametrize("copy_count", [0, 1, 4])
def test_copies_without_an_id_are_one_unit_of_an_interval(tmp_path, copy_count):
    table = create_table(0).drop_columns(ID_COLUMN).take(np.r_[:1500, *[range(1400)] * copy_count])
    holdout = read_table(tmp_path, table)
    group_ids = compute_group_ids(holdout.row_hashes, holdout.labels, holdout.spec.split.rules[0])
    assert len(table if group_ids is None else np.unique(group_ids)) == 1500


@pytest.mark.parametrize("value_count", [3, 20, 100])
def test_equal_rows_of_coarse_columns_are_independent(tmp_path, value_count):
    values = np.random.default_rng(0).integers(value_count, size=(2, 5000))
    holdout = read_table(tmp_path, {"a": values[0], "b": values[1], "label": np.arange(5000) < 500})
    rule = holdout.spec.split.rules[0]
    assert compute_group_ids(holdout.row_hashes, holdout.labels, rule) is None
