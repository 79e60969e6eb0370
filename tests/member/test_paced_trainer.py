"""A member's rows follow its speed. Time is simulated: it is in proportion to the rows used."""

from concurrent.futures import Future
from threading import Timer

import msgspec
import numpy as np
import pytest

from fedauc.member.paced_trainer import MIN_ROW_SHARE, PacedTrainer
from fedauc.training.contract.payload import MAX_BATCH_ROWS
from testing.window_bank import WindowBank

ROUND_SECONDS, FIRST_ROW_COUNT, FULL_ROW_COUNT = 2.0, 32_000, 480_000
ROW_SECONDS, BINNING_FACTOR = 1e-6, 4  # At full speed.


class Bank:
    def __init__(self, is_encoded=True):
        self.now, self.slowdown, self.future = 0.0, 1, Future()
        first = self.create_trainer(FIRST_ROW_COUNT)
        self.trainer = PacedTrainer(first, self.future, lambda: ROUND_SECONDS, lambda: self.now)
        if is_encoded:
            self.finish_encoding()

    def finish_encoding(self):
        self.future.set_result(self.create_trainer(FULL_ROW_COUNT))

    def create_trainer(self, sample_size):
        bank = self

        class Trainer:
            binned_count = 0

            def compute_update(self, broadcast, base_version, row_share=1):
                count = row_share * sample_size
                new_count = 0 if b"network" in broadcast else max(count - self.binned_count, 0)
                self.binned_count += new_count
                bank.now += bank.slowdown * ROW_SECONDS * (count + BINNING_FACTOR * new_count)
                return count

        return Trainer()

    def run_rounds(self, kind, count):
        """Return each round's seconds and rows."""
        results = []
        for _ in range(count):
            start_time = self.now
            row_count = self.trainer.compute_update(msgspec.msgpack.encode({"kind": kind}), 0)
            results.append((self.now - start_time, row_count))
        return np.array(results).T


def test_fast_member_uses_all_rows_despite_single_pauses():
    bank = Bank()
    for kind in "network", "counting", "rules":
        bank.run_rounds(kind, 1)
        for bank.slowdown in 1, 50, 1, 50, 1:
            assert bank.run_rounds(kind, 1)[1] == [FULL_ROW_COUNT]


@pytest.mark.parametrize("kind", ["network", "rules"])
@pytest.mark.parametrize("seed", range(6))
def test_rows_fit_the_round_after_each_change_of_speed(seed, kind):
    bank = Bank()
    for bank.slowdown in np.random.default_rng(seed).uniform(1, 16, 4):
        seconds, row_counts = bank.run_rounds(kind, 10)[:, 5:]
        assert len(set(row_counts)) == 1 and seconds.max() <= ROUND_SECONDS
        assert row_counts[0] == FULL_ROW_COUNT or seconds.min() >= ROUND_SECONDS / 3


def test_slowest_member_keeps_a_least_share_and_counts_all_rows():
    bank = Bank()
    bank.slowdown = 1000
    assert bank.run_rounds("network", 2)[1][-1] == MIN_ROW_SHARE * FULL_ROW_COUNT
    assert bank.run_rounds("counting", 1)[1] == [FULL_ROW_COUNT]
    assert bank.trainer.may_block(b"\x80")


@pytest.mark.parametrize("kind", ["counting", "rules"])
def test_only_the_network_uses_the_first_sample(kind):
    bank = Bank(is_encoded=False)
    assert bank.run_rounds("network", 1)[1] == [FIRST_ROW_COUNT]
    assert bank.trainer.may_block(msgspec.msgpack.encode({"kind": kind}))
    Timer(0.01, bank.finish_encoding).start()
    assert bank.run_rounds(kind, 1)[1] == [FULL_ROW_COUNT]


def test_first_sample_is_a_part_of_the_full_one_with_the_same_counts(tmp_path):
    bank = WindowBank(tmp_path, day_count=2, row_count=40_000, fraud_count=500)
    arguments = 1, "label", bank.spec, (100_000, 100_000), 0
    expected = bank.loader.load_rows(*arguments).rows
    checked = bank.loader.load_rows(*arguments, allows_first_sample=True)
    first, full = checked.rows, checked.encode_all_rows()
    assert len(first.positive) == len(full.positive) and len(first.negative) <= MAX_BATCH_ROWS
    assert first.row_counts == pytest.approx(expected.row_counts, rel=0.01)
    assert set(map(bytes, first.negative)) <= set(map(bytes, full.negative))
    assert all(map(np.array_equal, full, expected))
