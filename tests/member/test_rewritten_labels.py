"""Rewritten files in which the same rows change their labels."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.member.support import ROW_COUNT, WindowBank, replace_column


def set_labels(table, value):
    return replace_column(table, "label", np.broadcast_to(value, len(table)).copy())


def export_files(bank, tables, is_renamed=False):
    """Replace the source with `tables`, by name. Return the row count that a job uses."""
    source = bank.directory / "data"
    source.mkdir(exist_ok=True)
    for path in source.iterdir():
        path.unlink()
    suffix = bank.generator.bytes(4).hex() if is_renamed else "0"
    for name, table in tables.items():
        pq.write_table(table, source / f"{name}-{suffix}.parquet")
    bank.run_job()
    return bank.row_count


def draw_days(bank):
    counts = enumerate([30, 30, 30, 0])
    return {f"day-{day}": bank.draw_table(fraud_count=count) for day, count in counts}


def test_file_of_mostly_fraud_that_loses_its_legitimate_labels_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    tables = {f"day-{day}": bank.draw_table(fraud_count=360) for day in range(4)}
    export_files(bank, tables)
    tables["day-1"] = set_labels(tables["day-1"], True)
    assert export_files(bank, tables) == 3 * ROW_COUNT


def test_renamed_file_with_inverted_labels_beside_many_cases_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ignore=("age_days", "velocity", "risk"))  # These would have column faults.
    tables = draw_days(bank) | {"cases": bank.draw_table(None, 300, 300)}
    export_files(bank, tables, is_renamed=True)
    tables["day-1"] = set_labels(tables["day-1"], ~tables["day-1"]["label"].to_numpy())
    assert export_files(bank, tables, is_renamed=True) == 3 * ROW_COUNT + 300


def test_file_that_loses_its_labels_and_doubles_its_rows_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    export_files(bank, tables := draw_days(bank))
    tables["day-1"] = set_labels(pa.concat_tables([tables["day-1"]] * 2), False)
    assert export_files(bank, tables) == 3 * ROW_COUNT


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("fault", ["all_fraud", "doubled", "inverted"])
def test_wrong_labels_stay_out_until_their_repair(tmp_path, fault, is_renamed):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ignore=("age_days", "velocity", "risk"))  # These would have column faults.
    table = bank.draw_table(fraud_count=400 if fault == "all_fraud" else 30)
    others = draw_days(bank)
    if fault == "inverted":
        others["cases"] = bank.draw_table(None, 300, 300)
    export_files(bank, others | {"region": table}, is_renamed)
    faulty = {
        "all_fraud": set_labels(table, True),
        "doubled": set_labels(pa.concat_tables([table] * 2), False),
        "inverted": set_labels(table, ~table["label"].to_numpy()),
    }[fault]
    expected = sum(map(len, others.values()))
    for _ in range(3):
        bank.restart()
        assert export_files(bank, others | {"region": faulty}, is_renamed) == expected
    assert export_files(bank, others | {"region": table}, is_renamed) == expected + ROW_COUNT


def test_day_of_a_lasting_attack_that_loses_its_labels_is_not_used(tmp_path):
    def raise_fraud_velocity(columns):
        return {"velocity": columns["velocity"] + 10 * columns["label"]}

    def clear_labels(path):
        pq.write_table(set_labels(pq.ParquetFile(path).read(), False), path)

    bank = WindowBank(tmp_path, day_count=5, change=raise_fraud_velocity, fraud_count=290)
    for path in bank.paths[2:]:
        clear_labels(path)
    bank.run_job()
    clear_labels(bank.paths[1])
    bank.run_job()
    assert bank.row_count == 4 * ROW_COUNT


@pytest.mark.parametrize(("part_size", "is_renamed"), [(1000, False), (1700, False), (1700, True)])
def test_parts_of_an_unlabelled_window_stay_out_until_their_repair(tmp_path, part_size, is_renamed):
    """The first export has the labels of days 0 to 6. The last one has all labels."""
    bank = WindowBank(tmp_path, day_count=0)
    rows = bank.draw_table(None, 12_000, 1200)
    for day, labelled_count in enumerate([7000, 0, 0, 0, 12_000]):
        labels = rows["label"].to_numpy() & (np.arange(len(rows)) < labelled_count)
        window = set_labels(rows, labels).slice(1000 * day, 8000)
        starts = range(0, len(window), part_size)
        parts = {f"part-{start:05}": window.slice(start, part_size) for start in starts}
        row_count = export_files(bank, parts, is_renamed)
        assert row_count == 8000 if labelled_count else row_count <= 1000 * (day + 1)
