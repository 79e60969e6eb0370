"""Days in cents leave a single file out. Other blocks of large amounts do not."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import extend_consent
from tests.member.support import ROW_COUNT, WindowBank, convert_to_cents


def run_window(bank, change=None, changed_days=()):
    days = [bank.draw_table(change if day in changed_days else None, 200, 10) for day in range(30)]
    pq.write_table(pa.concat_tables(days), bank.paths[0])
    bank.run_job()
    return bank.row_count


def export_yen_block(bank, cent_rows=slice(0)):
    def convert_amounts(columns):
        amounts = np.r_[(150 * columns["amount"][:300]).round(), columns["amount"][300:]]
        amounts[cent_rows] = (100 * amounts[cent_rows]).round()
        return {"amount": amounts}

    pq.write_table(bank.draw_table(convert_amounts, 6000, 300), bank.paths[0])
    bank.run_job()
    return bank.row_count


@pytest.mark.parametrize("day_count", [1, 10])
@pytest.mark.parametrize("seed", range(3))
def test_days_in_cents_are_left_out_until_they_are_repaired(tmp_path, seed, day_count):
    bank = WindowBank(tmp_path, seed, day_count=1)
    run_window(bank)
    for stop in 30, 20, day_count:
        assert run_window(bank, convert_to_cents, range(stop - day_count, stop)) == 0
        bank.restart()
    assert run_window(bank) == 6000


@pytest.mark.parametrize(
    "convert_amounts",
    [
        lambda amounts: (amounts * 97.3).round(2),  # Wire transfers.
        lambda amounts: np.ceil(amounts / 10) * 1000,  # Round ones.
        lambda amounts: np.linspace(1500, 4000, len(amounts)).round(),  # Salaries.
        np.ceil,
    ],
)
def test_other_blocks_are_no_fault(tmp_path, convert_amounts):
    bank = WindowBank(tmp_path, day_count=1)
    run_window(bank)
    assert run_window(bank, lambda c: {"amount": convert_amounts(c["amount"])}, [28, 29]) == 6000


@pytest.mark.parametrize("is_waived", [False, True])
def test_steady_or_waived_block_is_no_fault(tmp_path, is_waived):
    bank = WindowBank(tmp_path, day_count=1)
    if is_waived:
        run_window(bank)
        extend_consent(tmp_path, findings=["scale:amount"])
    assert [run_window(bank, convert_to_cents, [5, 6]) for _ in range(3)] == [6000] * 3


@pytest.mark.parametrize(("factor", "block_row_count"), [(161.3, 90), (316.2, 600)])
@pytest.mark.parametrize("seed", range(4))
def test_steady_block_near_a_limit_is_no_fault(
    tmp_path, monkeypatch, seed, factor, block_row_count
):
    def convert_block(columns):
        amounts = columns["amount"]
        is_converted = np.arange(len(amounts)) < block_row_count
        return {"amount": np.where(is_converted, (factor * amounts).round(), amounts)}

    monkeypatch.chdir(tmp_path)  # A file's sample depends on its path.
    bank = WindowBank(Path(), seed, day_count=1)
    for _ in range(5):
        pq.write_table(bank.draw_table(convert_block, 6000, 300), bank.paths[0])
        assert not any(bank.run_job().values())


def test_added_file_does_not_end_the_fault(tmp_path):
    bank = WindowBank(tmp_path, day_count=1)
    run_window(bank)
    assert run_window(bank, convert_to_cents, [27, 28, 29]) == 0
    bank.add_day(row_count=40, fraud_count=40)
    assert run_window(bank, convert_to_cents, [26, 27, 28]) == 40
    assert run_window(bank) == 6040


@pytest.mark.parametrize("day_count", [1, 3])
def test_repaired_file_with_a_steady_block_is_used(tmp_path, day_count):
    bank = WindowBank(tmp_path, day_count=day_count)
    assert export_yen_block(bank) == export_yen_block(bank)
    assert export_yen_block(bank, slice(None)) == (day_count - 1) * ROW_COUNT
    assert export_yen_block(bank) == (day_count - 1) * ROW_COUNT + 6000


@pytest.mark.parametrize("added_row_count", [0, 40])
def test_repaired_days_in_cents_beside_a_steady_block_are_used(tmp_path, added_row_count):
    bank = WindowBank(tmp_path, day_count=1)
    export_yen_block(bank)
    assert export_yen_block(bank, slice(4800, None)) == 0
    if added_row_count:
        bank.add_day(row_count=added_row_count, fraud_count=added_row_count)
    bank.restart()
    assert export_yen_block(bank, slice(4600, 5800)) == added_row_count
    assert export_yen_block(bank) == added_row_count + 6000
