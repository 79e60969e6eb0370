"""In a split by `date=` directories, a chargeback counts for the day of its transaction."""

import shutil

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.partitions.loading import load_member_rows
from fedauc.data.splitting.directory_ids import DirectoryIds, encode_key_gaps
from fedauc.deployment.config import MemberConfig, ReplicaAddress, save_config
from fedauc.member import partition_cache
from fedauc.member.data_loader import DataLoader
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, set_column, write_daily_files

TABLE = create_window(0, 20, 400)


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    write_daily_files(
        path := tmp_path_factory.mktemp("holdout"), create_window(100, 20), "a.parquet"
    )
    settings = {"id_column": ID_COLUMN, "has_member_rows": True, "reference_fraction": 0.75}
    spec = read_holdout(path, "label", FeatureSettings(), time_column="date", **settings).spec
    return replace(spec, report_filter=None)


def write_late_labels(directory, seed, has_own_files, has_date_column=False):
    """Each fraud row follows its transaction by 0 to 6 days."""
    chargebacks = TABLE.filter(TABLE["label"])
    delays = np.random.default_rng(seed).integers(7, size=len(chargebacks)).astype("m8[D]")
    chargebacks = set_column(
        chargebacks, "event_time", chargebacks["event_time"].to_numpy() + delays
    )
    tables = [set_column(TABLE, "label", np.zeros(len(TABLE), np.bool_)), chargebacks]
    for index, table in enumerate(tables if has_own_files else [pa.concat_tables(tables)]):
        if has_date_column:
            table = set_column(table, "date", table["event_time"].to_numpy().astype("M8[D]"))
        write_daily_files(directory, table, f"{index}.parquet")


def list_rows(rows):
    return [sorted(map(bytes, item)) for item in (rows.positive, rows.negative)]


@pytest.mark.parametrize("row_limits", [(10**5, 10**5), (100, 300)])
@pytest.mark.parametrize("has_own_files", [False, True])
@pytest.mark.parametrize("has_date_column", [False, True])
def test_late_labels_give_the_rows_of_prompt_ones(
    tmp_path, spec, row_limits, has_own_files, has_date_column
):
    write_daily_files(tmp_path / "prompt", TABLE, "rows.parquet")
    write_late_labels(tmp_path / "late", row_limits[0], has_own_files, has_date_column)
    expected, actual = (
        load_member_rows(tmp_path / name, spec, "label", row_limits, 0)
        for name in ("prompt", "late")
    )
    assert sum(expected.row_counts) == 0.75 * len(TABLE)
    assert actual.row_counts == expected.row_counts
    assert list_rows(actual) == list_rows(expected)


def test_own_date_column_decides_in_a_directory_of_another_day(tmp_path, spec):
    table = set_column(TABLE, "date", TABLE["event_time"].to_numpy().astype("M8[D]"))
    for delay_days in 0, 1:
        write_daily_files(tmp_path / str(delay_days), table, "rows.parquet", delay_days)
    expected, actual = (load_member_rows(tmp_path / n, spec, "label", (999, 999), 0) for n in "01")
    assert list_rows(actual) == list_rows(expected)


@pytest.mark.parametrize("has_own_files", [False, True])
def test_member_moves_late_labels_from_its_cache(tmp_path, monkeypatch, spec, has_own_files):
    replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]
    config = MemberConfig(directory=tmp_path, cluster_id="", replicas=replicas, data="rows")
    save_config(config)

    def load_rows(loader):
        return loader.load_rows(1, "label", spec, (10**5, 10**5), 0)

    write_daily_files(tmp_path / "rows", TABLE, "rows.parquet")
    expected = load_rows(DataLoader(config))
    shutil.rmtree(tmp_path / "rows")
    write_late_labels(tmp_path / "rows", 0, has_own_files)
    first = load_rows(loader := DataLoader(config))
    loader.prepare_partitions()
    monkeypatch.setattr(partition_cache, "read_partition", None)  # No file is read again.
    for checked in first, load_rows(DataLoader(config)):
        assert not checked.faults and list_rows(checked.rows) == list_rows(expected.rows)
        # An evaluation leaves out the noted IDs, which therefore must not be reserved ones.
        assert checked.trained_rows.row_sets == expected.trained_rows.row_sets


@pytest.mark.parametrize("row_count", [0, 1, 300, 50_000])
def test_file_of_any_size_finds_exactly_its_keys(row_count):
    generator = np.random.default_rng(row_count)
    own_keys = np.sort(generator.random(row_count))
    keys = np.union1d(own_keys[::7], generator.random(10_000))
    ids = DirectoryIds(0, False, own_keys[::2], encode_key_gaps(own_keys))
    np.testing.assert_array_equal(keys[ids.find_key_indexes(keys)], own_keys[::7])
    np.testing.assert_array_equal(ids.select_fraud_keys(keys), own_keys[::14])
