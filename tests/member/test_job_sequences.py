"""Random sequences of files, labels, columns, consent edits, restarts and restored clusters.

A faulty partition stays out of each job that reads its faulty column or label, until its file
is repaired, whatever the earlier jobs were. Every other partition is used. A member without
a cache sends the same.
"""

import os
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from fedauc.member.consent import Consent, save_consent
from fedauc.member.data_history import HISTORY_FILE
from testing.window_bank import WindowBank, convert_to_cents

ROW_COUNT, FRAUD_COUNT, TAKEOVER_COUNT = 3000, 600, 50
LABELS, OPTIONAL_COLUMNS = ("label", "takeover"), ("channel", "velocity")
RANGES = {"risk": (0, 1), "velocity": (0, np.inf)}
FAULTS = [
    ("amount", convert_to_cents),
    ("risk", lambda c: {"risk": -c["risk"]}),
    ("velocity", lambda c: {"velocity": 0 * c["velocity"] - 999}),
    ("risk", lambda c: {"risk": c["channel"]}),
    ("takeover", lambda c: {"takeover": 2 * c["label"]}),
]


class JobSequence:
    def __init__(self, directory, seed):
        self.generator = np.random.default_rng([2, seed])
        self.bank = bank = WindowBank(directory / "cached", seed, day_count=0)
        self.source = bank.directory / "data"
        self.source.mkdir()
        self.uncached = WindowBank(directory / "uncached", day_count=0, data=str(self.source))
        self.uncached.config.cache = "off"
        self.specs = []
        for ignored in (), (), ("velocity",), ("amount", "risk"), ("channel",):
            optional = tuple(name for name in OPTIONAL_COLUMNS if name not in ignored)
            bank.fit_spec(ignore=ignored, optional=optional, ranges=RANGES)
            self.specs.append(bank.spec)
        self.faulty_columns, self.file_count, self.job_id = {}, 0, 2
        self.withhold_columns([])
        for _ in range(1 + seed % 3):
            self.write_file()
        self.write_file(valid_path := self.source / "valid.parquet")
        self.valid_path = str(valid_path)  # A source without a readable file is an error.
        del self.faulty_columns[valid_path]
        bank.spec = self.specs[0]
        for label in LABELS:
            bank.run_job(label)
        shutil.copy(bank.directory / HISTORY_FILE, self.uncached.directory)
        self.uncached.restart()

    def choose_item(self, items):
        return list(items)[self.generator.integers(len(items))]

    def write_file(self, path=None, is_faulty=False):
        self.file_count += 1
        path = path or self.source / f"{self.file_count:03}.parquet"
        self.faulty_columns[path], corrupt = self.choose_item(FAULTS) if is_faulty else (None, None)

        def change(columns):
            takeover = columns["label"] & (columns["label"].cumsum() <= TAKEOVER_COUNT)
            return {"takeover": takeover} | (corrupt(columns) if corrupt else {})

        pq.write_table(self.bank.draw_table(change, ROW_COUNT, FRAUD_COUNT), path)

    def withhold_columns(self, names):
        self.withheld_columns = names
        columns = [name for name in self.specs[0].column_names if name not in names]
        for bank in self.bank, self.uncached:
            consent = Consent(label="label", other_labels=["takeover"], columns=columns)
            save_consent(bank.directory, consent)

    def apply_random_event(self):
        path, is_faulty = self.choose_item(self.faulty_columns), self.generator.random() < 0.5
        match self.generator.integers(11):
            case 0 | 1:
                self.write_file(None, is_faulty)
            case 2 | 3:
                self.write_file(path, is_faulty)
            case 4 | 5 if len(self.faulty_columns) > 1:
                path.unlink()
                del self.faulty_columns[path]
            case 6:
                self.withhold_columns(self.choose_item([[], ["channel"], OPTIONAL_COLUMNS]))
            case 7:
                self.job_id = int(self.generator.integers(self.job_id + 1))
            case 8:
                self.bank.restart()
            case 9:
                pq.write_table(pq.read_table(path)[::-1], path)
            case _:
                self.bank.loader.prepare_partitions()

    def run_job(self):
        """Return the paths that the job must use."""
        spec, label = self.choose_item(self.specs), self.choose_item(["label", *LABELS])
        row_limits = self.choose_item([(50, 300), (2000, 300)])
        self.job_id += 1
        for bank in self.bank, self.uncached:
            bank.spec, bank.row_limits = spec, row_limits
            bank.run_job(label, self.job_id)
        read_columns = {label, *spec.column_names} - set(self.withheld_columns)
        paths = (path for path, name in self.faulty_columns.items() if name not in read_columns)
        return {self.valid_path, *map(str, paths)}


def run_jobs(directory, seed):
    sequence = JobSequence(directory, seed)
    for _ in range(25):
        for _ in range(2):
            sequence.apply_random_event()
        yield sequence.run_job(), sequence.bank, sequence.uncached


@pytest.mark.parametrize("seed", range(9))
def test_each_job_leaves_out_exactly_its_faulty_partitions(tmp_path, seed):
    for expected_paths, bank, _ in run_jobs(tmp_path, seed):
        assert {os.fsdecode(item.path) for item in bank.checked.job.partitions} == expected_paths


@pytest.mark.parametrize("seed", range(9, 15))
def test_cache_changes_nothing_that_the_member_sends(tmp_path, seed):
    for _, cached, uncached in run_jobs(tmp_path, seed):
        assert cached.report == uncached.report
        np.testing.assert_equal(tuple(cached.checked.rows), tuple(uncached.checked.rows))
