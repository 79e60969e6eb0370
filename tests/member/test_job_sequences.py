"""Random sequences of files, labels, columns, consent edits, restarts and restored clusters.

A faulty partition stays out of each job that reads its faulty column or label, until its file
is repaired: a late row or a new name is no repair. Every other partition is used. A member without
a cache sends the same.
"""

import os
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.member.consent import Consent, save_consent
from fedauc.member.data_history import HISTORY_FILE
from tests.member.support import WindowBank, convert_to_cents, replace_column

ROW_COUNT, FRAUD_COUNT, TAKEOVER_COUNT = 3000, 600, 50
LABELS, OPTIONAL_COLUMNS = ("label", "takeover"), ("channel", "velocity")
FAULTS = [
    ("amount", convert_to_cents),
    ("amount", lambda c: {"amount": -c["amount"]}),
    ("velocity", lambda c: {"velocity": 0 * c["velocity"] - 999}),
    ("risk", lambda c: {"risk": np.nan * c["risk"]}),
    ("channel", lambda c: {"channel": np.char.add("X", c["channel"])}),
    ("label", lambda c: {"label": 0 * c["label"]}),
    ("label", lambda c: {"label": np.roll(c["label"], 1)}),
    ("takeover", lambda c: {"takeover": 0 * c["label"]}),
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
            bank.fit_spec(ignore=ignored, optional=optional)
            self.specs.append(bank.spec)
        self.faulty_columns, self.file_count, self.job_id = {}, 0, 2
        self.withhold_columns([])
        for _ in range(1 + seed % 3):
            self.write_file()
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
        return {str(path) for path, name in self.faulty_columns.items() if name not in read_columns}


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


class LabelSequence:
    """A sliding window whose newest day has no fraud labels yet."""

    def __init__(self, directory, seed):
        self.generator, self.bank = np.random.default_rng([3, seed]), WindowBank(directory, seed, 0)
        self.source, self.is_renamed = directory / "data", seed % 2
        self.source.mkdir()
        self.tables, self.states, self.day_count = {}, {}, 0
        if seed % 4 >= 2:
            pq.write_table(self.bank.draw_table(None, 60, 60), self.source / "cases.parquet")
        for _ in range(7):
            self.add_day()
        self.bank.run_job()

    def write_day(self, day, state):
        table, self.states[day] = self.tables[day], state
        labels = table["label"].to_numpy()
        labels = {
            "valid": labels,
            "pending": labels & False,
            "lost": labels & False,
            "inverted": ~labels,
            "offset": np.roll(labels, 1),
            "excessive": labels | (table["velocity"].to_numpy() >= 3),
        }[state]
        self.delete_file(day)
        suffix = self.generator.bytes(4).hex() if self.is_renamed else "0"
        path = self.source / f"day-{day:02}-{suffix}.parquet"
        pq.write_table(replace_column(table, "label", labels), path)

    def delete_file(self, day):
        for path in self.source.glob(f"day-{day:02}-*"):
            path.unlink()

    def add_day(self):
        day, self.day_count = self.day_count, self.day_count + 1
        self.tables[day] = self.bank.draw_table(None, self.generator.integers(2500, 3500), 60)
        self.write_day(day, "pending")
        if day:
            self.write_day(day - 1, "valid")
        if self.states.pop(day - 8, None):
            self.delete_file(day - 8)

    def run_day(self):
        """Return the days that the job must use, and those that it used."""
        mature_days = [day for day, state in self.states.items() if state != "pending"]
        for day in self.generator.choice(mature_days, 4, replace=False):
            if self.generator.random() < 0.7:
                late_row = self.bank.draw_table(None, 1, 0)
                self.tables[day] = pa.concat_tables([self.tables[day], late_row])
            state, wrong_count = self.states[day], self.count_wrong_days()
            if state != "valid" and self.generator.random() < 0.4:
                state = "valid"
            elif state == "valid" and wrong_count < 3 and self.generator.random() < 0.5:
                state = self.generator.choice(["lost", "inverted", "offset", "excessive"])
            self.write_day(day, state)
        if self.generator.random() < 0.7:
            self.add_day()
        if self.generator.random() < 0.3:
            self.bank.restart()
        self.bank.run_job()
        paths = (item.path.rpartition(b"/")[2] for item in self.bank.checked.job.partitions)
        faults = "lost", "inverted", "offset"
        return (
            {day for day, state in self.states.items() if state not in faults},
            {int(path.split(b"-")[1]) for path in paths if path.startswith(b"day")},
        )

    def count_wrong_days(self):
        return sum(state not in ("valid", "pending") for state in self.states.values())


@pytest.mark.parametrize("seed", range(12))
def test_label_fault_lasts_until_the_labels_are_repaired(tmp_path, seed):
    sequence = LabelSequence(tmp_path, seed)
    for _ in range(12):
        expected_days, used_days = sequence.run_day()
        assert used_days == expected_days, sequence.states


def export_tables(bank, tables, name_format):
    """Replace the source with `tables`, and assert that a job uses all their rows."""
    source, export_id = bank.directory / "data", bank.generator.bytes(8).hex()
    shutil.rmtree(source, ignore_errors=True)
    source.mkdir()
    for index, table in enumerate(tables):
        name = name_format.format(index=index, export=export_id, file=bank.generator.bytes(8).hex())
        pq.write_table(table, source / f"{name}.parquet")
    bank.run_job()
    assert bank.row_count == sum(map(len, tables)), bank.checked.faults


@pytest.mark.parametrize(
    ("layout", "name_format"),
    [
        ("late_labels", "part-{index:05}"),
        *((name, "part-{index:05}-{export}") for name in ("late_labels", "sorted", "any_order")),
    ],
)
@pytest.mark.parametrize("seed", range(3))
def test_valid_parts_of_a_moving_window_are_used(tmp_path, seed, layout, name_format):
    bank = WindowBank(tmp_path, seed, day_count=0)
    row_counts = bank.generator.integers(2000, 3200, 11)
    days = [bank.draw_table(None, count, count // 40) for count in row_counts]
    for start in range(7):
        tables = days[start : start + 5]
        if layout != "sorted":
            tables[-1] = replace_column(tables[-1], "label", np.zeros(len(tables[-1]), bool))
        if layout == "any_order":
            tables = [tables[index] for index in bank.generator.permutation(5)]
        else:
            window = pa.concat_tables(tables)
            window = window.sort_by("label") if layout == "sorted" else window
            tables = [window.slice(index, 1000) for index in range(0, len(window), 1000)]
        export_tables(bank, tables, name_format)


@pytest.mark.parametrize("name_format", ["region-{index}", "region{index}-{export}", "{file}"])
@pytest.mark.parametrize("seed", range(4))
def test_valid_days_of_regions_with_attacks_are_used(tmp_path, seed, name_format):
    """Each file holds one region's latest day. Those with new names have a constant row limit."""
    bank = WindowBank(tmp_path, seed, day_count=0)
    for day in range(8):
        burst_counts = bank.generator.choice([0, 0, 1, 20, 400], 2) * (day > 0)
        fraud_counts = [*bank.generator.poisson(30, 2), *burst_counts]
        tables = [
            bank.draw_table(
                None, 1200 - 50 * index + day * (name_format == "region-{index}"), count
            )
            for index, count in enumerate(fraud_counts)
        ]
        export_tables(bank, tables, name_format)
