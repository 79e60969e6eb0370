"""The bytes that a member holds follow its jobs, and not its files."""

import tracemalloc
import weakref
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.data.encoding import distinct_ids
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions import late_columns, sample_plan
from fedauc.data.partitions.loading import read_holdout
from fedauc.member import partition_cache
from fedauc.member.data_loader import DataLoader
from testing.window_bank import WindowBank

POOLS = []  # A pool must outlive its buffers.


@contextmanager
def track_arrow_memory():
    previous = pa.default_memory_pool()
    POOLS.append(pa.proxy_memory_pool(pa.system_memory_pool()))
    pa.set_memory_pool(POOLS[-1])
    try:
        yield POOLS[-1]
    finally:
        pa.set_memory_pool(previous)


def create_bank(directory, has_ids=False, column_count=0):
    """Return the bank, and the change that adds its further columns."""
    bank = WindowBank(directory, day_count=0)

    def add_columns(columns):
        count = len(columns["label"])
        added = {
            f"x{index}": bank.generator.random(count).round(2) for index in range(column_count)
        }
        ids = pa.array(bank.generator.integers(10**17, size=count)).cast(pa.string())
        return added | ({"id": pc.utf8_lpad(ids, 32, "T")} if has_ids else {})

    pq.write_table(bank.draw_table(add_columns, 2000, 40), path := directory / "holdout.parquet")
    id_column = "id" if has_ids else None
    bank.spec = read_holdout(path, "label", FeatureSettings(), id_column=id_column).spec
    return bank, add_columns


def list_partitions(bank):
    return [entry.partition for entry in bank.loader._cache.entries.values()]


def count_legitimate_rows(bank):
    return sum(partition.sample_sizes[1] for partition in list_partitions(bank))


def assert_job_equals_full_read(bank, monkeypatch):
    with monkeypatch.context() as context:
        context.setattr(partition_cache, "_shrink_entry", lambda *_: None)
        context.setattr(sample_plan, "HEADROOM_FACTOR", 1e6)
        context.setattr(sample_plan, "MAX_CLASS_BYTES", 1e18)
        context.setattr(late_columns, "GROUP_COLUMN_COUNT", 1000)
        loader = DataLoader(bank.config, is_read_only=True)
        expected = loader.load_rows(99, "label", bank.spec, bank.row_limits, 0)
    bank.run_job()
    assert bank.checked.findings == expected.findings
    np.testing.assert_equal(tuple(bank.checked.rows), tuple(expected.rows))


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("file_count", [1, 5])
def test_larger_job_extends_the_samples_only_to_its_own_size(tmp_path, has_ids, file_count):
    bank, add_columns = create_bank(tmp_path, has_ids)
    for _ in range(file_count):
        bank.add_day(add_columns, row_count=100_000 // file_count)
    for limit in (500, 4000, 600, 9000):
        bank.row_limits = 1000, limit
        bank.run_job()
        assert len(bank.checked.rows.negative) == limit
        assert count_legitimate_rows(bank) <= 4 * limit


def test_short_sample_is_released_before_its_file_is_read_again(tmp_path, monkeypatch):
    bank, read_partition = (
        WindowBank(tmp_path, day_count=1, row_count=9000),
        partition_cache.read_partition,
    )
    bank.run_job()
    reference, is_released = weakref.ref(list_partitions(bank)[0]), []
    monkeypatch.setattr(
        partition_cache,
        "read_partition",
        lambda *arguments: is_released.append(reference() is None) or read_partition(*arguments),
    )
    bank.row_limits = 1000, 5000
    bank.run_job()
    assert is_released == [True]


def test_storing_a_sample_does_not_copy_it(tmp_path):
    bank, add_columns = create_bank(tmp_path, column_count=30)
    bank.add_day(add_columns, row_count=30_000)
    bank.row_limits = 1000, 30_000  # These rows have 9 MiB.
    bank.run_job()
    tracemalloc.start()
    with track_arrow_memory() as pool:
        bank.loader.prepare_partitions()
    python_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert list(tmp_path.glob("cache/*.partition")) and python_bytes + pool.max_memory() < 4 << 20


def test_unloaded_samples_return_from_disk(tmp_path, monkeypatch):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job()
    bank.loader.prepare_partitions()
    with bank.loader.unload_samples():
        assert not list_partitions(bank)
    monkeypatch.setattr(partition_cache, "read_partition", None)
    bank.run_job()
    assert len(list_partitions(bank)) == 2


def test_held_out_table_keeps_no_copies_of_its_text_ids(tmp_path):
    bank, add_columns = create_bank(tmp_path, has_ids=True)
    pq.write_table(table := bank.draw_table(add_columns, 400_000, 500), tmp_path / "long.parquet")
    with track_arrow_memory() as pool:
        read_holdout(tmp_path / "long.parquet", "label", FeatureSettings(), id_column="id")
    assert pool.max_memory() < 1.5 * table.nbytes


def test_text_ids_take_no_memory_for_the_rows_outside_the_sample(tmp_path):
    bank, add_columns = create_bank(tmp_path, has_ids=True)
    bank.add_day(add_columns, row_count=800_000)
    for read_files in bank.loader.prepare_partitions, bank.run_job:
        with track_arrow_memory() as pool:
            read_files()
        assert pool.max_memory() < 80 << 20


@pytest.mark.parametrize("file_count", [1, 3])
def test_wide_table_takes_little_more_than_its_sample(tmp_path, monkeypatch, file_count):
    monkeypatch.setattr(sample_plan, "MAX_CLASS_BYTES", 2 << 20)
    monkeypatch.setattr(late_columns, "GROUP_COLUMN_COUNT", 4)
    bank, add_columns = create_bank(tmp_path, column_count=100)
    for _ in range(file_count):
        bank.add_day(add_columns, row_count=105_000 // file_count)
    with track_arrow_memory() as pool:
        bank.loader.prepare_partitions()
        assert count_legitimate_rows(bank) < 3500 and pool.max_memory() < 16 << 20
        bank.row_limits = 1000, 20_000  # These rows have 8 MiB as float32.
        bank.run_job()
        assert count_legitimate_rows(bank) < 23_000 and pool.max_memory() < 20 << 20
    assert_job_equals_full_read(bank, monkeypatch)


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_rounded_numbers_change_no_result(tmp_path, monkeypatch, suffix):
    def add_columns(columns):
        count = len(columns["label"])
        codes = (1 << 40) + bank.generator.integers(5, size=count)
        extremes = bank.generator.choice([1e300, -1e-300, np.nan, 0.1, 7], count)
        return {"code": codes * bank.generator.choice([1, 2], count), "extreme": extremes}

    monkeypatch.setattr(sample_plan, "MAX_CLASS_BYTES", 1000)
    bank = WindowBank(tmp_path, day_count=0, data=f"rows{suffix}")
    write_table = pq.write_table if suffix == ".parquet" else pyarrow.csv.write_csv
    write_table(bank.draw_table(add_columns, 3000), tmp_path / f"rows{suffix}")
    for kind in "numeric", "numeric", "categorical", "numeric":
        bank.fit_spec(add_columns, **{kind: ("code",)})
        assert_job_equals_full_read(bank, monkeypatch)
        assert list_partitions(bank)[0].sample.cells["amount"].type == pa.float32()
        bank.loader.prepare_partitions()
        bank.restart()


@pytest.mark.parametrize("has_ids", [False, True])
def test_cache_does_not_grow_with_the_file_count(tmp_path, monkeypatch, has_ids):
    monkeypatch.setattr(distinct_ids, "MAX_MERGED_SIZE", 1000)
    bank, add_columns = create_bank(tmp_path, has_ids)
    for _ in range(60):
        bank.add_day(add_columns, row_count=1000, fraud_count=5)
    (bank.paths[0].with_name("copy.parquet")).write_bytes(bank.paths[-1].read_bytes())
    bank.loader.prepare_partitions()
    assert_job_equals_full_read(bank, monkeypatch)
    bank.loader.prepare_partitions()
    assert count_legitimate_rows(bank) < 3 * bank.row_limits[1]
    sketches = filter(None, (partition.id_sketch for partition in list_partitions(bank)))
    assert sum(len(sketch.legitimate_keys) for sketch in sketches) < 3500
    bank.restart()
    with monkeypatch.context() as context:
        context.setattr(partition_cache, "read_partition", None)  # No file is read again.
        bank.run_job()
    if not has_ids:
        bank.fit_spec(categorical=("velocity",))
    assert_job_equals_full_read(bank, monkeypatch)
    bank.row_limits = 500, 500
    for _ in range(40):
        bank.paths.pop(1).unlink()
    assert_job_equals_full_read(bank, monkeypatch)


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("column_count", [0, 40])
def test_invalid_cell_leaves_its_file_out_although_it_is_not_sampled(
    tmp_path, suffix, is_prepared, column_count
):
    bank, add_columns = create_bank(tmp_path, column_count=column_count)
    bank.add_day(add_columns)
    table = bank.draw_table(add_columns, row_count=40_000)
    index = table.column_names.index("amount")
    write_table = pq.write_table if suffix == ".parquet" else pyarrow.csv.write_csv
    for cell in "12 kg", "n/a":
        cells = table["amount"].cast(pa.string()).to_pylist()
        cells[bank.generator.integers(len(cells))] = cell
        write_table(table.set_column(index, "amount", [cells]), tmp_path / f"data/rows{suffix}")
        bank.restart()
        if is_prepared:
            bank.loader.prepare_partitions()
        assert bank.run_job().get("unreadable", False) == (cell == "12 kg")
