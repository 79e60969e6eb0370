"""A member's data checks, consent and digests, over a sequence of jobs."""

import errno
import itertools
import os

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.api import extend_consent
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import check_member_rows, read_holdout
from fedauc.deployment.config import MemberConfig, ReplicaAddress, load_member_config, save_config
from fedauc.member.consent import CONSENT_FILE, ConsentError
from fedauc.member.data_history import HISTORY_FILE
from fedauc.member.data_loader import DataLoader
from fedauc.member.source_warnings import list_source_warnings
from tests.data.support import write_parquet


def convert_to_cents(amounts):
    return amounts * 100


class Bank:
    """Restarts before each job, unless `is_restarted` is cleared."""

    def __init__(self, directory):
        replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]
        self.config = MemberConfig(directory=directory, cluster_id="", replicas=replicas, data="d")
        save_config(self.config)
        self.directory, self.path = directory, directory / "d" / "rows.parquet"
        self.path.parent.mkdir()
        self.is_restarted = True
        self.loader = DataLoader(self.config)
        self._generator, self._job_ids = np.random.default_rng(0), itertools.count(1)
        self.fit_spec()

    def draw_table(self, row_count=2000, fraud_count=40, **changes):
        columns = {
            "amount": self._generator.lognormal(3, 1.2, row_count).round(2),
            "channel": self._generator.choice(["chip", "online", "atm"], row_count),
            "day": self._generator.integers(1, 3, row_count),
            "is_foreign": self._generator.random(row_count) < 0.1,
            "label": np.arange(row_count) < fraud_count,
        }
        return pa.table(columns | {name: change(columns[name]) for name, change in changes.items()})

    def fit_spec(self, settings=None, **changes):
        path = write_parquet(self.directory / "holdout.parquet", self.draw_table(**changes))
        self.spec = read_holdout(path, "label", settings or FeatureSettings()).spec

    def run_job(self, label="label"):
        job_id = next(self._job_ids)
        if self.is_restarted:
            self.loader = DataLoader(self.config)
        self.checked = self.loader.load_rows(job_id, label, self.spec, (999, 999), 0)
        self.report = self.loader.register_rows(self.checked)
        findings = filter(None, [*self.report.findings, self.loader.save_state()])
        return {finding.kind: finding.is_fault for finding in findings}

    def run_day(self, *counts, **changes):
        pq.write_table(self.draw_table(*counts, **changes), self.path)
        return self.run_job()


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path)


@pytest.mark.parametrize(
    ("kind", "changes"),
    [
        ("scale", {"amount": convert_to_cents}),
        ("scale", {"amount": lambda values: values / 10}),
        ("distribution", {"amount": np.negative}),
        ("distribution", {"amount": lambda values: np.full_like(values, -999)}),
        ("missing_values", {"amount": lambda values: values * np.nan}),
        ("missing_values", {"channel": lambda values: ["NULL"] * len(values)}),
        ("zero_values", {"amount": np.zeros_like}),
        ("unknown_values", {"channel": lambda values: np.char.add("X", values)}),
        ("label_rate", {"label": np.zeros_like}),
        ("label_rate", {"label": np.ones_like}),
        ("label_rate", {"label": np.logical_not}),
    ],
)
def test_gross_change_is_a_finding_until_it_is_repaired(bank, kind, changes):
    assert bank.run_day() == {}
    assert bank.run_day(**changes) == {kind: changes.get("amount") is convert_to_cents}
    assert not bank.report.findings[0].is_steady
    bank.run_day()
    assert bank.run_day() == {}
    extend_consent(bank.directory, findings=[kind])
    assert bank.run_day(**changes) == {kind: False} and bank.report.findings[0].is_steady


@pytest.mark.parametrize(
    "daily_counts",
    [
        [(200, 4), (2000, 40), (20_000, 400)],
        [(200, 40), (20_000, 40)],  # It stops sampling its legitimate rows.
        [(2000, 1), (2000, 200), (2000, 0)],  # An attack comes and goes.
        [(2000, 8), (2000, 0)],
        [(2000, 40), (0, 0), (0, 0), (2000, 40), (100, 0)],
    ],
)
def test_change_of_volume_is_no_fault(bank, daily_counts):
    for counts in daily_counts:
        assert not any(bank.run_day(*counts).values())


@pytest.mark.parametrize(("share", "factor"), [(0.2, 200), (0.2, 0.005), (0.35, 100)])
def test_minority_of_extreme_amounts_is_a_finding_and_no_fault(bank, share, factor):
    bank.run_day()
    factors = np.where(np.arange(2000) < 2000 * share, factor, 1)[::-1]
    assert bank.run_day(amount=lambda values: values * factors) == {"scale": False}


def test_truncated_file_is_named(bank):
    bank.run_day()
    assert bank.run_day(200, 4) == {"volume": False}


def test_unusual_but_steady_bank_takes_part(bank):
    changes = {"amount": lambda values: values * 15, "channel": lambda values: [""] * len(values)}
    for _ in range(3):
        assert bank.run_day(**changes) == {"scale": False, "missing_values": False}


def test_first_job_has_a_fault_only_for_an_extreme_scale_of_legitimate_rows(bank):
    assert bank.run_day(amount=convert_to_cents) == {"scale": True}
    assert "--finding scale:amount`" in str(bank.checked.create_fault_error())
    assert bank.run_day(500, 500, amount=convert_to_cents) == {"scale": False}


def test_change_that_the_held_out_table_shares_is_no_finding(bank):
    bank.run_day()
    bank.fit_spec(amount=convert_to_cents)
    assert bank.run_day(amount=convert_to_cents) == {}


def test_calendar_columns_may_jump(bank):
    bank.run_day()
    changes = {"day": lambda days: days + 29, "channel": lambda values: ["may"] * len(values)}
    assert bank.run_day(**changes) == {"unknown_values": False}


def test_old_rows_are_a_finding_in_any_order_and_format(bank):
    bank.run_day()
    old_table = pq.read_table(bank.path)
    for _ in range(12):
        assert bank.run_job() == {"unchanged": False} and not bank.report.has_new_data
    assert bank.report.findings[0].text.endswith("since job 1")
    assert bank.run_day() == {} and bank.report.has_new_data
    bank.path.unlink()
    pyarrow.csv.write_csv(old_table[::-1], bank.path.with_suffix(".csv"))
    assert bank.run_job() == {"unchanged": False}
    assert bank.report.row_counts == (40, 1960)


def test_unchanged_fraud_cases_take_part(bank):
    bank.run_day(50, 50)
    assert bank.run_job() == {"unchanged": False}


def test_digest_follows_the_files_and_cannot_be_computed_from_them(bank):
    bank.run_day()
    digest = bank.report.data_digest
    bank.run_job()
    assert bank.report.data_digest == digest
    (bank.directory / HISTORY_FILE).write_text("")
    bank.run_job()
    other_key_digest = bank.report.data_digest
    bank.run_day()
    assert len({digest, other_key_digest, bank.report.data_digest}) == 3


def test_report_holds_no_cell_values(bank):
    bank.run_day(amount=lambda values: values + 777_000, channel=lambda v: np.char.add("pin", v))
    text = msgspec.json.encode(bank.report.findings)
    assert len(bank.report.findings) == 2 and b"777" not in text and b"pin" not in text


def test_first_job_pins_the_label_and_the_columns(bank):
    bank.fit_spec(FeatureSettings(ignore=("is_foreign", "day")), channel=lambda v: ["a"] * len(v))
    bank.run_day()
    with pytest.raises(ConsentError, match="label 'is_foreign'; this member pinned 'label'"):
        bank.run_job(label="is_foreign")
    bank.fit_spec(FeatureSettings(ignore=("is_foreign",)))
    with pytest.raises(ConsentError, match=r"1 of the job's columns \('day'\)"):
        bank.run_job()

    bank.fit_spec(FeatureSettings(ignore=("is_foreign", "amount", "channel"), optional=("day",)))
    assert bank.run_day() == {"consent": False}
    assert len(np.unique(bank.checked.rows.negative, axis=0)) == 1
    extend_consent(bank.directory, columns=["Day"])
    assert bank.run_day() == {}
    assert len(np.unique(bank.checked.rows.negative, axis=0)) == 2


def test_consent_to_another_label_keeps_the_pinned_one(bank):
    bank.fit_spec(FeatureSettings(ignore=("is_foreign",)))
    bank.run_day()
    extend_consent(bank.directory, label="is_foreign")
    assert not any(bank.run_job(label="is_foreign").values())
    assert bank.report.row_counts[0] > 100
    assert bank.run_day() == {} and bank.report.row_counts[0] == 40


@pytest.mark.parametrize("has_file", [False, True])
def test_pins_are_synced_to_disk(bank, monkeypatch, has_file):
    path, synced_inodes = bank.directory / CONSENT_FILE, set()
    if has_file:
        path.write_text('label = "label"')
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    bank.run_day()
    assert {path.stat().st_ino, bank.directory.stat().st_ino} <= synced_inodes


def test_invalid_consent_is_refused_and_kept(bank):
    with pytest.raises(ConsentError, match="unknown finding 'scales'"):
        extend_consent(bank.directory, findings=["scales"])
    (bank.directory / CONSENT_FILE).write_text("colums = []")
    with pytest.raises(ConsentError, match="unknown field `colums`"):
        bank.run_day()
    assert (bank.directory / CONSENT_FILE).read_text() == "colums = []"


def test_member_with_a_read_only_directory_checks_from_memory(bank, monkeypatch):
    def refuse_write(*arguments, **keywords):
        raise OSError(errno.EROFS, "Read-only file system")

    monkeypatch.setattr("pathlib.Path.touch", refuse_write)
    bank.is_restarted = False
    assert bank.run_day() == {"source": False}
    assert bank.run_day(label=np.zeros_like) == {"label_rate": False, "source": False}
    with pytest.raises(ConsentError):
        bank.run_job(label="is_foreign")


def test_skipped_files_are_named_only_at_the_member(bank):
    for name in ("day2.xlsx", "_SUCCESS", ".day1.csv.crc", "~$day1.csv", "archive/day0.csv"):
        (bank.path.parent / name).parent.mkdir(exist_ok=True)
        (bank.path.parent / name).touch()
    assert bank.run_day() == {"source": False}
    assert bank.checked.findings[0].detail.endswith(": day0.csv, day2.xlsx")
    assert bank.report.findings[0].text.endswith(": 2")
    assert b"day" not in msgspec.json.encode(bank.report)


def test_member_file_declares_the_csv_dialect(tmp_path):
    bank = Bank(tmp_path)
    pyarrow.csv.write_csv(bank.draw_table(), path := tmp_path / "d" / "rows.csv")
    spec = read_holdout(path, "label", FeatureSettings()).spec
    path.write_text(path.read_text() + "(2000 rows affected)\n")
    with (tmp_path / "member.toml").open("a") as file:
        file.write("[csv]\nfooter_row_count = 1\n")
    config = load_member_config(tmp_path)
    assert DataLoader(config).load_rows(1, "label", spec, (99, 99), 0).row_counts == (40, 1960)
    assert check_member_rows(path, "label", spec, csv=config.csv) == (40, 1960)


@pytest.mark.parametrize(
    ("row_counts", "expected"),
    [
        ((8, 8), []),
        ((0, 100), []),
        ((7, 100), ["7 fraud rows are fewer than min_class_rows=8"]),
        ((0, 0), ["the files hold no rows"]),
    ],
)
def test_row_counts_that_give_empty_updates_are_reported(row_counts, expected):
    warnings = list_source_warnings(row_counts, 8)
    assert [warning.partition(",")[0] for warning in warnings] == expected
