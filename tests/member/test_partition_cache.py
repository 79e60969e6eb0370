"""The partition cache changes no result, reads only changed files, and keeps no deleted row."""

import os

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.data.partitions import sample_plan
from fedauc.data.storage import base
from fedauc.data.storage.local import LocalFile
from fedauc.member import partition_cache
from fedauc.member.data_loader import DataLoader
from testing.window_bank import ROW_COUNT, WindowBank, convert_to_cents, replace_column


@pytest.fixture
def read_paths(monkeypatch):
    paths, read_partition = [], partition_cache.read_partition

    def record_path(file, *arguments):
        paths.append(file.path)
        return read_partition(file, *arguments)

    monkeypatch.setattr(partition_cache, "read_partition", record_path)
    return paths


def list_cache_files(bank):
    return sorted((bank.directory / "cache").glob("*"))


def read_cache_bytes(bank):
    return b"".join(path.read_bytes() for path in list_cache_files(bank))


def set_country(text):
    return lambda columns: {"country": np.where(columns["label"], text, columns["country"])}


def apply_random_event(bank, generator):
    path = bank.paths[generator.integers(len(bank.paths))]
    table = pq.ParquetFile(path).read()
    match generator.integers(10):
        case 0:
            bank.add_day(convert_to_cents if generator.random() < 0.5 else None, row_count=9000)
        case 1 if len(bank.paths) > 1:
            bank.delete_oldest_day()
        case 2:
            labels = table["label"].to_numpy() | (generator.random(len(table)) < 0.01)
            pq.write_table(replace_column(table, "label", labels), path)
        case 3:
            pq.write_table(bank.draw_table(), path)
        case 4:
            ignored, categorical = (generator.random() < 0.5 for _ in range(2))
            bank.fit_spec(ignore=("risk",) * ignored, categorical=("velocity",) * categorical)
        case 5:
            bank.row_limits = tuple(generator.choice([20, 300, 5000], 2).tolist())
        case 6:
            for file in filter(lambda _: generator.random() < 0.5, list_cache_files(bank)):
                data = bytearray(file.read_bytes() + b"\0")
                data[index := generator.integers(len(data))] ^= 1
                file.write_bytes(data[:-1] if generator.random() < 0.7 else data[:index])
            bank.restart()
        case 7:
            pyarrow.csv.write_csv(bank.draw_table(), path.with_name("late.csv"))
        case _:
            bank.restart()


@pytest.mark.parametrize("seed", range(8))
def test_job_gets_the_rows_and_findings_of_a_full_read(tmp_path, monkeypatch, seed):
    bank, generator = WindowBank(tmp_path, seed, 4, row_count=3000), np.random.default_rng(seed)
    for _ in range(10):
        bank.loader.prepare_partitions()
        for _ in range(2):
            apply_random_event(bank, generator)
        with monkeypatch.context() as context:
            context.setattr(sample_plan, "HEADROOM_FACTOR", 1e6)  # Samples hold whole files.
            loader = DataLoader(bank.config, is_read_only=True)
            expected = loader.load_rows(99, "label", bank.spec, bank.row_limits, 0)
        bank.run_job()
        assert bank.checked.findings == expected.findings
        np.testing.assert_equal(tuple(bank.checked.rows), tuple(expected.rows))


def test_withheld_column_gives_no_finding_from_its_cached_summary(tmp_path):
    bank, consent_path = WindowBank(tmp_path, day_count=2), tmp_path / "consent.toml"
    bank.run_job()
    consent_path.write_text(consent_path.read_text().replace('"channel",', ""))
    bank.fit_spec(lambda c: {"channel": np.char.add("X", c["channel"])}, optional=("channel",))
    assert set(bank.run_job()) == {"consent:channel", "unchanged"}


def test_repeated_rows_are_recognized_whatever_the_size_of_the_sample(tmp_path):
    bank = WindowBank(tmp_path, day_count=1, row_count=2000, fraud_count=900)
    bank.run_job()
    bank.row_limits = (20, 20)
    pq.write_table(pq.ParquetFile(bank.paths[0]).read()[::-1], bank.paths[0])
    assert bank.run_job() == {"unchanged": False}


def test_sample_is_uniform_over_partitions_of_unequal_size(tmp_path):
    bank, decile_counts = WindowBank(tmp_path, day_count=0), np.zeros(10)
    bank.fit_spec(lambda columns: {"country": [f"d{index % 10}" for index in range(2000)]})
    bank.row_limits = (0, 500)
    for _ in range(20):
        while bank.paths:
            bank.delete_oldest_day()
        for indexes in np.split(np.arange(5000), [300, 1200]):
            cells = [f"d{index // 500}" for index in indexes]
            bank.add_day(
                lambda _, cells=cells: {"country": cells}, row_count=len(cells), fraud_count=0
            )
            bank.loader.prepare_partitions()
        bank.run_job()
        rows = bank.checked.rows.negative
        assert len(np.unique(rows, axis=0)) == 500
        start = sum(f.width for f in bank.spec.features[: bank.spec.column_names.index("country")])
        decile_counts += rows[:, start : start + 10].sum(axis=0)
    np.testing.assert_allclose(decile_counts, 1000, atol=4 * np.sqrt(1000))


def test_file_of_unequal_row_groups_is_sampled_whole(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    table = bank.draw_table(row_count=15_000)
    table = table.cast(pyarrow.schema([field.with_nullable(False) for field in table.schema]))
    pq.write_table(table, bank.paths[0], row_group_size=6000)
    bank.row_limits = (15_000, 15_000)
    assert bank.run_job() == {}
    assert len(np.unique(np.vstack(bank.checked.rows[:2]), axis=0)) == 15_000


def test_job_reads_only_the_changed_files_also_after_a_restart(tmp_path, read_paths):
    bank = WindowBank(tmp_path)
    bank.loader.prepare_partitions()
    bank.run_job()
    assert read_paths == bank.paths
    bank.loader.prepare_partitions()
    bank.restart()
    read_paths.clear()
    bank.paths[1].touch()
    bank.fit_spec()
    bank.run_day()
    assert read_paths == bank.paths[-1:]


@pytest.mark.parametrize("resolution_seconds", [0, 1e9])
def test_file_of_the_same_size_and_modification_time_is_read_again(
    tmp_path, monkeypatch, resolution_seconds
):
    monkeypatch.setattr(base, "TIMESTAMP_RESOLUTION_SECONDS", resolution_seconds)
    if resolution_seconds:  # No write changes a timestamp.
        monkeypatch.setattr(LocalFile, "read_revision", lambda file: (0, 1, 0, 2 * 10**18))
    bank, path = WindowBank(tmp_path, day_count=0, data="rows.csv"), tmp_path / "rows.csv"
    pyarrow.csv.write_csv(bank.draw_table(lambda c: {"label": 1 * c["label"]}), path)
    bank.run_job()
    status, fraud_count = path.stat(), bank.report.row_counts[0]
    path.write_text(path.read_text().replace(",0\n", ",1\n", 1))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    bank.run_job()
    assert bank.report.row_counts[0] == fraud_count + 1


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("is_idle", [False, True])
def test_deleted_rows_leave_the_cache(tmp_path, is_rewritten, is_idle):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job()
    bank.add_day(set_country("Atlantis"))
    bank.loader.prepare_partitions()
    assert b"Atlantis" in read_cache_bytes(bank)
    bank.restart()
    bank.paths[-1].unlink()
    if is_rewritten:
        pq.write_table(bank.draw_table(), bank.paths[-1])
    bank.loader.prepare_partitions() if is_idle else bank.run_job()
    assert b"Atlantis" not in read_cache_bytes(bank) and b"wallet" in read_cache_bytes(bank)


def test_disk_holds_only_columns_with_consent_and_is_private(tmp_path):
    bank = WindowBank(tmp_path, change=lambda c: {"holder": ["Jane Example"] * ROW_COUNT})
    bank.loader.prepare_partitions()
    assert list_cache_files(bank) == []
    bank.run_job()
    bank.loader.prepare_partitions()
    assert b"wallet" in read_cache_bytes(bank) and b"Jane" not in read_cache_bytes(bank)
    assert not any(p.stat().st_mode & 0o077 for p in [tmp_path / "cache", *list_cache_files(bank)])
    consent_path = tmp_path / "consent.toml"
    consent_path.write_text(consent_path.read_text().replace('"channel",', ""))
    bank.loader.prepare_partitions()
    assert b"wallet" not in read_cache_bytes(bank) and b"DEFR" in read_cache_bytes(bank)


@pytest.mark.parametrize(("mode", "expected_read_count"), [("memory", 2), ("off", 4)])
def test_other_modes_remove_the_rows_from_disk(tmp_path, read_paths, mode, expected_read_count):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job()
    bank.loader.prepare_partitions()
    bank.config.cache = mode
    bank.restart()
    read_paths.clear()
    for _ in range(2):
        bank.loader.prepare_partitions()
        bank.run_job()
    assert b"wallet" not in read_cache_bytes(bank) and len(read_paths) == expected_read_count


def test_decimal_mark_follows_the_columns_of_the_job_and_not_the_prepared_ones(tmp_path):
    bank = WindowBank(tmp_path, day_count=0, data="rows.csv")
    rows = "1.500;0.25;0.5;1\n" + "2,5;0.25;0.5;0\n" * 3
    (tmp_path / "rows.csv").write_text(f"Export\nAmount;version;build;label\n{rows}")
    bank.spec = FeatureSpec((NumericFeature("amount", (0, 2000), (0, 20)),))
    bank.loader.prepare_partitions()
    bank.run_job()
    assert bank.checked.rows.positive.tolist() == [[15]]
