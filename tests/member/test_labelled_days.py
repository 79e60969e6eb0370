"""The rule against lost labels, on counts and on a member's files."""

from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import extend_consent
from fedauc.data.encoding import distinct_ids
from fedauc.data.encoding.distinct_ids import SketchBuilder
from fedauc.member.labelled_days import LabelledDays, parse_day
from testing.window_bank import DAY_COUNT, ROW_COUNT, WindowBank, set_labels


def list_unlabelled_paths(counts, sketches=None):
    return LabelledDays(counts, sketches or {}).list_unlabelled_paths()


def list_unlabelled_days(fraud_counts):
    counts = {f"day={day}/rows.csv": (count, 10_000) for day, count in enumerate(fraud_counts)}
    return [parse_day(path)[0] for path in list_unlabelled_paths(counts)]


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("/export-2027-01-01/date=2026-10-21/part-20270101.parquet", (2026, 10, 21)),
        ("/data/year=2026/month=9/day=3/hour=4/rows.csv", (2026, 9, 3)),
        ("/data/region=7/Txn_Date=20261021/rows.csv", (2026, 10, 21)),
        ("/data/year=2026/month=03/cards_20260307.parquet", (2026, 3, 7)),
        ("/data/month=2026-03-01/2026-03-07/region=7/rows.csv", (2026, 3, 7)),
        ("/data/year=2026/month=03/day-7.csv", (2026, 3, 7)),
        ("/export-2027-01-01/year=2026/week=9/rows.csv", (2026, 9)),
        ("/data/2026/10/21/rows.csv", (2026, 10, 21)),
        ("/data/cards_20261021T0400.csv.gz", (2026, 10, 21)),
        ("/data/day-12-5f3a.parquet", (12,)),
        ("/data/channel=3/part-00011.parquet", ()),
    ],
)
def test_day_of_a_path(path, expected):
    assert parse_day(path) == expected


@pytest.mark.parametrize("daily_count", [12, 30, 3000])
def test_ten_lost_days_are_found_at_any_position(daily_count):
    generator = np.random.default_rng(daily_count)
    for start in range(21):
        counts = 1 + generator.poisson(daily_count, 30)
        assert list_unlabelled_days(counts) == []
        counts[start : start + 10] //= 50
        assert list_unlabelled_days(counts) == list(range(start, start + 10))


def test_sparse_fraud_and_single_attacks_leave_no_day_out():
    generator = np.random.default_rng(0)
    for _ in range(300):
        counts = generator.poisson(10 ** generator.uniform(-2, 2), 30)
        start = generator.integers(30)
        counts[start : start + generator.integers(8)] += generator.integers(500)
        assert list_unlabelled_days(counts) == []


def test_files_of_one_day_count_together():
    counts = {
        f"day={day}/label={label}/rows.csv": (100 * label, 9000 * (1 - label))
        for day in range(9)
        for label in (0, 1)
    }
    assert list_unlabelled_paths(counts) == []
    del counts["day=4/label=1/rows.csv"]
    assert list_unlabelled_paths(counts) == ["day=4/label=0/rows.csv"]


def test_file_with_a_date_in_the_future_makes_no_delay_a_gap():
    dates = np.datetime64("2026-06-30") - np.arange(60)
    fraud_counts = np.interp(np.arange(60), [5, 45], [0, 1000]).astype(int).tolist()
    counts = {
        f"{date}.csv": (count, 10_000) for date, count in zip(dates, fraud_counts, strict=True)
    }
    days = LabelledDays(counts | {"backfill_20991231.csv": (1000, 10_000)}, {})
    assert days.has_delay and not days.list_unlabelled_paths()


def create_sketch(fraud_keys, legitimate_keys):
    builder, keys = SketchBuilder(), np.append(fraud_keys, legitimate_keys)
    builder.add_keys(keys, np.arange(len(keys)) < len(fraud_keys))
    return builder.build_sketch()


def list_chargeback_faults(seed, get_arrival_day, lost_days=()):
    """Each of 21 days has a file of transactions, and one of the chargebacks that arrive then."""
    generator, sketches, chargebacks = np.random.default_rng(seed), {}, defaultdict(list)
    for day in range(-7, 21):
        keys = generator.random(4000)
        if day >= 0:
            sketches[f"day={day}/transactions.csv"] = create_sketch([], keys)
        for key in keys[: 0 if day in lost_days else 120]:
            chargebacks[get_arrival_day(day, generator)].append(key)
    for day in chargebacks.keys() & range(21):
        sketches[f"day={day}/chargebacks.csv"] = create_sketch(chargebacks[day], [])
    counts = {path: (len(s.fraud_keys), s.legitimate_count) for path, s in sketches.items()}
    return list_unlabelled_paths(counts, sketches)


ARRIVAL_DAYS = {  # The newest day, 20, is a business day and the end of a week.
    "next business day": lambda day, _: day + 1 + {0: 2, 1: 1}.get((day + 1) % 7, 0),
    "weekly": lambda day, _: day + 6 - day % 7,
    "three days later": lambda day, _: day + 3,
    "any day of a week": lambda day, generator: day + generator.integers(7),
}


@pytest.mark.parametrize("sketch_size", [4000, 1000, 40])
@pytest.mark.parametrize("name", ARRIVAL_DAYS)
def test_chargeback_counts_for_the_day_of_its_transaction(monkeypatch, name, sketch_size):
    monkeypatch.setattr(distinct_ids, "MAX_SKETCH_SIZE", sketch_size)
    lost_paths = [f"day={day}/transactions.csv" for day in (9, 10, 11)]
    for seed in range(5):
        assert list_chargeback_faults(seed, ARRIVAL_DAYS[name]) == []
        paths = list_chargeback_faults(seed, ARRIVAL_DAYS[name], lost_days=(9, 10, 11))
        assert paths == (lost_paths if sketch_size >= 1000 else [])


DELAYS = {
    "none": lambda generator, size: np.zeros(size, int),
    "a week": lambda generator, size: np.full(size, 7),
    "rarely none": lambda generator, size: (generator.random(size) > 0.08) * 10,
    "beyond the window": lambda generator, size: generator.lognormal(3, 0.6, size).astype(int),
}
CHARGEBACK_PATHS = ["day={}/cases.csv", "day={}/rows.csv", "day=29/cases.csv", "cases.csv"]


def list_delayed_faults(seed, draw_delays, path_format, stopped_days=()):
    """The window has 30 days. Chargebacks arrive on business days, except on `stopped_days`."""
    generator, keys = np.random.default_rng(seed), defaultdict(lambda: ([], []))
    for day in range(-40 if "{}" in path_format else 0, 30):
        day_keys, arrivals = generator.random(2000), day + draw_delays(generator, 100)
        if day >= 0:
            keys[f"day={day}/rows.csv"][1].extend(day_keys)
        arrivals += np.array([0, 0, 0, 0, 0, 2, 1])[(arrivals + seed) % 7]
        for key, arrival in zip(day_keys, arrivals.tolist(), strict=False):
            if 0 <= arrival < 30 and arrival not in stopped_days:
                keys[path_format.format(arrival)][0].append(key)
    sketches = {path: create_sketch(*classes) for path, classes in keys.items()}
    counts = {path: (len(s.fraud_keys), s.legitimate_count) for path, s in sketches.items()}
    return list_unlabelled_paths(counts, sketches)


@pytest.mark.parametrize("path_format", CHARGEBACK_PATHS)
@pytest.mark.parametrize("name", DELAYS)
def test_days_with_pending_chargebacks_are_used(name, path_format):
    assert not any(list_delayed_faults(seed, DELAYS[name], path_format) for seed in range(7))


@pytest.mark.parametrize("path_format", CHARGEBACK_PATHS[:2])
@pytest.mark.parametrize("stopped_days", [range(10, 15), range(25, 30)])
def test_days_of_a_stopped_chargeback_feed_are_left_out(path_format, stopped_days):
    for seed in range(7):
        paths = list_delayed_faults(seed, DELAYS["none"], path_format, stopped_days)
        assert {f"day={day}/rows.csv" for day in stopped_days[:3]} <= set(paths)


@pytest.mark.parametrize("total", [0, 10**7, 10**8])
def test_trimmed_sketch_of_a_small_file_may_be_empty(total):
    """`total` is the member's count of IDs, for which the cache trims each sketch."""
    generator, sketches = np.random.default_rng(0), {}
    for day in range(12):
        keys = generator.random(30_000)
        sketches[f"day={day}/rows.csv"] = create_sketch([], keys)
        sketches[f"day={day}/cases.csv"] = create_sketch(keys[: 0 if day == 5 else 900], [0.99])
    counts = {path: (len(s.fraud_keys), s.legitimate_count) for path, s in sketches.items()}
    trimmed = {path: sketch.trim_keys(total) for path, sketch in sketches.items()}
    assert list_unlabelled_paths(counts, trimmed) == ["day=5/rows.csv", "day=5/cases.csv"]


def test_member_keeps_days_whose_chargebacks_arrive_in_a_later_file(tmp_path):
    bank, tables = WindowBank(tmp_path, day_count=0), {}
    bank.spec = replace(bank.spec, id_column="id")
    for day in range(DAY_COUNT):
        ids = day * ROW_COUNT + np.arange(ROW_COUNT)
        table = bank.draw_table(fraud_count=80).append_column("id", pa.array(ids))
        tables[f"day-{day}"] = set_labels(table, False)
        tables[f"day-{5 if day in (3, 4) else day}-cases-{day}"] = table.filter(table["label"])
    assert bank.count_excluded_rows(tables) == 80 * DAY_COUNT  # The copies.
    assert not bank.checked.faults


def test_lost_labels_stay_out_from_a_first_job_until_their_repair(tmp_path):
    bank = WindowBank(tmp_path, fraud_count=60)
    tables = {path: pq.ParquetFile(path).read() for path in bank.paths[2:4]}
    for lost_count, (path, table) in enumerate(tables.items(), 1):
        pq.write_table(set_labels(table, False), path)
        for is_steady in False, True:
            assert bank.run_job()["label_rate"] and bank.report.findings[0].is_steady == is_steady
            assert bank.row_count == (DAY_COUNT - lost_count) * ROW_COUNT
    for path, table in tables.items():
        pq.write_table(table, path)
    assert bank.run_job() == {} and bank.row_count == DAY_COUNT * ROW_COUNT


def test_newest_day_needs_twice_the_evidence_and_may_be_allowed(tmp_path):
    assert WindowBank(tmp_path / "small", fraud_count=60).run_day(fraud_count=0) == {}
    bank = WindowBank(tmp_path / "large", fraud_count=100)
    assert bank.run_day(fraud_count=0) == {"label_rate": True}
    extend_consent(bank.directory, findings=["label_rate"])
    assert not any(bank.run_job().values()) and bank.row_count == DAY_COUNT * ROW_COUNT


def test_late_labels_of_the_newest_day_hide_no_lost_day():
    assert list_unlabelled_days([90, 0, 90, 5]) == [1]


def test_growing_loss_in_a_single_file_is_a_finding_until_its_repair(tmp_path):
    bank, lost_counts = WindowBank(tmp_path, day_count=0), []
    days = [bank.draw_table(row_count=200) for _ in range(54)]
    for day, lost_count in enumerate([0] * 12 + [*range(1, 11), 10, 0]):
        window = days[day:][:30]
        window[30 - lost_count :] = [set_labels(day, False) for day in window[30 - lost_count :]]
        assert bank.count_excluded_rows({"window": pa.concat_tables(window)}) == 0
        lost_counts.append(sum(finding.fraud_count for finding in bank.report.findings))
    assert lost_counts == [0] * 18 + [210, 240, 270, 300, 300, 0]
