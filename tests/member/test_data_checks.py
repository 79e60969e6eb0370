"""The data checks on a sliding window: a fault leaves out its partitions, and nothing else."""

import json
import os

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fedauc.api import extend_consent
from fedauc.data.errors import DataError
from fedauc.data.features.split import SplitRule
from fedauc.data.partitions.loading import count_member_rows
from fedauc.errors import FedaucError
from fedauc.member.data_history import HISTORY_FILE
from testing.window_bank import DAY_COUNT, ROW_COUNT, WindowBank, convert_to_cents, replace_column

WINDOW_ROW_COUNT = DAY_COUNT * ROW_COUNT
CONTINUOUS_COLUMNS, TEXT_COLUMNS = ["amount", "age_days", "risk"], ["channel", "country"]


@pytest.fixture
def bank(tmp_path):
    bank = WindowBank(tmp_path)
    assert bank.run_job() == {}
    return bank


def change_fraud_rows(column, function):
    return lambda c: {column: np.where(c["label"], function(c[column]), c[column])}


@pytest.mark.parametrize(
    ("expected", "change"),
    [
        ("scale:amount", lambda c: {"amount": 10 * c["amount"]}),
        ("unknown_values:channel", lambda c: {"channel": np.char.add("X", c["channel"])}),
        ("missing_values:velocity", lambda c: {"velocity": c["velocity"] * np.nan}),
        ("distribution:risk", lambda c: {"risk": 1 - c["risk"]}),
        ("distribution:velocity", lambda c: {"velocity": 0 * c["velocity"] - 999}),
        ("label_rate", lambda c: {"label": c["label"] | (c["channel"] != "chip")}),
        ("scale:amount", change_fraud_rows("amount", lambda cells: cells * 100)),
        ("missing_values:risk", change_fraud_rows("risk", lambda cells: cells * np.nan)),
    ],
)
def test_drift_is_a_new_finding_on_its_first_day_and_then_steady(bank, expected, change):
    assert bank.run_day(change) == {expected: False} and not bank.report.findings[0].is_steady
    bank.restart()
    bank.run_day()
    assert all(finding.is_steady for finding in bank.report.findings)
    assert bank.row_count == WINDOW_ROW_COUNT


@pytest.mark.parametrize(
    ("expected", "change"),
    [
        (["scale:amount"], convert_to_cents),
        (["scale:amount", "scale:risk"], lambda c: {"amount": c["risk"], "risk": c["amount"]}),
        (["unreadable"], lambda c: {"risk": None}),
        (["unreadable"], lambda c: {"risk": c["channel"]}),
        (["unreadable"], lambda c: {"label": np.where(c["label"], "F", "N")}),
    ],
)
def test_bad_partitions_are_left_out_from_their_first_day(bank, expected, change):
    for bad_count in 1, 2:
        findings = bank.run_day(change)
        assert all(map(findings.get, expected))
        assert bank.row_count == WINDOW_ROW_COUNT - bad_count * ROW_COUNT
    bank.restart()
    assert bank.run_day()[expected[0]]
    assert bank.row_count == WINDOW_ROW_COUNT - 2 * ROW_COUNT


def draw_corruption(generator):
    """Return a column, and a function that destroys most of its cells."""
    number, text = generator.choice(CONTINUOUS_COLUMNS), generator.choice(TEXT_COLUMNS)
    factor = 10 ** (generator.choice([-1, 1]) * generator.uniform(1.3, 6))
    placeholder = generator.choice([0, -1, 9999, 2**31 - 1, np.nan, np.inf])
    corruptions = [
        (number, lambda cells: cells * factor),
        (number, lambda cells: cells + 8 * cells.std()),
        (number, lambda cells: (cells - cells.max()) * abs(factor)),
        (number, lambda cells: np.where(generator.random(len(cells)) < 0.9, placeholder, cells)),
        (number, lambda cells: 1.7e9 + np.arange(len(cells))),
        (number, lambda cells: np.log(cells + 0.01)),
        (text, lambda cells: np.unique(cells, return_inverse=True)[1]),
        (text, lambda cells: [cell[::-1] for cell in cells]),
        (text, lambda cells: np.where(generator.random(len(cells)) < 0.9, "N/A", cells)),
    ]
    return corruptions[generator.integers(len(corruptions))]


def draw_valid_change(generator):
    """Return an ordinary day's drift, with new extra columns and other types and spellings."""
    factor, share = np.exp(generator.normal(0, 0.25)), generator.uniform(0, 0.3)

    def change(columns):
        is_selected = generator.random(len(columns["label"])) < share
        changes = {
            "amount": np.where(is_selected, 10 ** generator.uniform(-1, 4), columns["amount"]),
            "age_days": (columns["age_days"] * factor).astype(np.int32),
            "velocity": columns["velocity"].astype(str),
            "risk": np.where(is_selected, np.nan, columns["risk"]).astype(np.float32),
            "channel": np.where(is_selected, "instant", np.char.upper(columns["channel"])),
            "case_note": columns["country"],
        }
        return {name: cells for name, cells in changes.items() if generator.random() < 0.5}

    return change


@pytest.mark.parametrize("seed", range(30))
def test_corrupted_partitions_are_named_and_valid_ones_are_used(tmp_path, seed):
    bank, generator = WindowBank(tmp_path, seed, day_count=5), np.random.default_rng([1, seed])
    assert bank.run_job() == {}
    valid_row_counts = [ROW_COUNT] * 5
    for is_corrupted in generator.permutation([True, False, False, False]):
        row_count = int(ROW_COUNT * 3 ** generator.uniform(-1, 1))
        counts = {"row_count": row_count, "fraud_count": generator.binomial(row_count, 0.05)}
        if is_corrupted:
            column, corrupt = draw_corruption(generator)
            findings = bank.run_day(lambda c, name=column, f=corrupt: {name: f(c[name])}, **counts)
            assert column in {f.column for f in bank.report.findings if not f.is_steady}
            row_count *= not any(findings.values())
        else:
            bank.run_day(draw_valid_change(generator), **counts)
        valid_row_counts = [*valid_row_counts[1:], row_count]
        assert bank.row_count == sum(valid_row_counts)


@pytest.mark.parametrize(("amount", "label"), [(4000, False), (0.3, False), (0.3, True)])
def test_salaries_and_card_testing_are_no_fault(tmp_path, amount, label):
    def change(columns):
        is_selected = np.arange(ROW_COUNT) < ROW_COUNT // 5
        amounts = amount * np.linspace(0.5, 1.5, ROW_COUNT)
        return {
            "amount": np.where(is_selected, amounts, columns["amount"]),
            "label": np.where(is_selected, label, columns["label"]),
        }

    bank = WindowBank(tmp_path, day_count=1)
    bank.run_job()
    assert not any(bank.run_day(change).values()) and bank.row_count == ROW_COUNT


def test_new_fraud_pattern_is_no_fault(bank):
    bank.run_day(lambda c: {"label": c["age_days"] > np.quantile(c["age_days"], 0.95)})
    assert bank.row_count == WINDOW_ROW_COUNT


def test_stopped_export_is_a_finding_while_retention_goes_on(bank):
    for deleted_count in 1, 2:
        bank.delete_oldest_day()
        assert bank.run_job() == {"unchanged": False} and not bank.report.has_new_data
        assert bank.row_count == WINDOW_ROW_COUNT - deleted_count * ROW_COUNT
    assert bank.run_day() == {} and bank.report.has_new_data


def test_repeated_day_in_another_order_is_a_finding(bank):
    bank.add_day()
    pq.write_table(pq.ParquetFile(bank.paths[-2]).read()[::-1], bank.paths[-1])
    assert bank.run_job() == {"unchanged": False, "volume": False}


def test_copy_of_a_partition_is_a_finding(bank):
    bank.paths[1].with_name("copy.parquet").write_bytes(bank.paths[1].read_bytes())
    assert bank.run_day() == {"volume": False}


def test_copy_in_another_format_is_a_finding(bank):
    table = pq.ParquetFile(bank.paths[1]).read()
    pyarrow.csv.write_csv(table, bank.paths[1].with_suffix(".csv"))
    assert bank.run_day() == {"volume": False}


def test_one_file_that_only_loses_rows_is_a_finding(tmp_path):
    bank = WindowBank(tmp_path, day_count=1, row_count=6000, fraud_count=300)
    bank.run_job()
    pq.write_table(pq.ParquetFile(bank.paths[0]).read()[200:], bank.paths[0])
    assert bank.run_job() == {"unchanged": False}


@pytest.mark.parametrize(("row_count", "file_count"), [(16, 1), (4, 6)])
def test_investigation_unit_is_checked_despite_few_rows(tmp_path, row_count, file_count):
    counts = {"row_count": row_count, "fraud_count": row_count}
    bank = WindowBank(tmp_path, **counts)
    assert not any(bank.run_job().values())
    for _ in range(file_count):
        bank.add_day(lambda c: {"risk": c["risk"] * np.nan}, **counts)
    assert bank.run_job() == {"missing_values:risk": False}


def test_column_that_a_bank_always_lacks_is_steady_and_may_appear(tmp_path):
    def remove_risk(columns):
        return {"risk": columns["risk"] * np.nan}

    bank = WindowBank(tmp_path, change=remove_risk)
    assert bank.run_job() == bank.run_day(remove_risk) == {"missing_values:risk": False}
    assert bank.report.findings[0].is_steady
    assert not any(bank.run_day().values()) and bank.row_count == WINDOW_ROW_COUNT


def test_column_that_follows_the_date_is_no_fault(tmp_path):
    def draw_times(day):
        return lambda c: {"risk": 20 + day + c["risk"]}

    bank = WindowBank(tmp_path, day_count=1, change=draw_times(0))
    for day in range(1, 5):
        bank.fit_spec(draw_times(day - 2))
        assert not any(bank.run_day(draw_times(day)).values())


def test_partitions_by_kind_of_transaction_may_all_be_replaced(tmp_path):
    def scale_wires(columns):
        return {"amount": columns["amount"] * np.where(columns["weekday"] == 0, 1000, 1)}

    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(scale_wires)
    for _ in range(4):
        while bank.paths:
            bank.delete_oldest_day()
        bank.add_day(fraud_count=ROW_COUNT)
        bank.add_day(fraud_count=0)
        bank.add_day(lambda c: {"risk": c["risk"] * np.nan})
        bank.add_day(lambda c: {"amount": c["amount"] * 1000})
        bank.add_day()
        bank.restart()
        assert not any(bank.run_job().values()) and bank.row_count == 5 * ROW_COUNT


def test_added_file_of_fraud_cases_is_no_fault(bank):
    assert not any(bank.run_day(row_count=50, fraud_count=50).values())


def test_unit_change_of_all_tables_leaves_out_the_old_unit(bank):
    bank.fit_spec(convert_to_cents)
    assert bank.run_day(convert_to_cents) == {"scale:amount": True}
    assert bank.row_count == ROW_COUNT and bank.report.findings[0].direction == 0
    for path in bank.paths[:-1]:
        table = pq.ParquetFile(path).read()
        pq.write_table(replace_column(table, "amount", table["amount"].to_numpy() * 100), path)
    assert bank.run_job() == {} and bank.row_count == WINDOW_ROW_COUNT


def test_column_that_all_tables_drop_is_no_finding(bank):
    bank.fit_spec(lambda c: {"risk": None})
    assert bank.run_day(lambda c: {"risk": None}) == {} and bank.row_count == WINDOW_ROW_COUNT


@pytest.mark.parametrize(
    ("expected", "change"),
    [
        ("scale:amount", convert_to_cents),
        ("distribution:risk", lambda c: {"risk": c["risk"] + 0.9}),
        ("missing_values:risk", lambda c: {"risk": np.where(c["label"], c["risk"], np.nan)}),
    ],
)
def test_wrong_held_out_table_is_a_finding_with_a_direction(bank, expected, change):
    bank.fit_spec(change)
    assert bank.run_day() == {expected: change is convert_to_cents}
    (finding,) = bank.report.findings
    assert finding.is_gross and finding.direction == -1
    bank.run_job()
    assert bank.report.findings[-1].direction == -1  # A retry must not lose the evidence.


def test_waived_partitions_are_used(bank):
    assert bank.run_day(convert_to_cents) == {"scale:amount": True}
    extend_consent(bank.directory, findings=["scale:amount"])
    assert bank.run_day(convert_to_cents) == {"scale:amount": False}
    assert bank.row_count == WINDOW_ROW_COUNT


@pytest.mark.parametrize("source", ["data", "data/*/*.parquet", "data/**/*.parquet", "data/day=*"])
@pytest.mark.parametrize("damage", ["file_link", "directory_link", "permission", "truncation"])
def test_unreadable_partition_is_a_fault(tmp_path, monkeypatch, source, damage):
    bank = WindowBank(tmp_path, day_count=2, data=source)
    path, scan_directory = bank.paths[1], os.scandir
    (tmp_path / "data" / "lost+found").mkdir()

    def scan_if_permitted(directory):
        name = os.fspath(directory)
        if name.endswith("lost+found") or (damage == "permission" and name == str(path.parent)):
            raise PermissionError(13, "Permission denied", name)
        return scan_directory(directory)

    monkeypatch.setattr(os, "scandir", scan_if_permitted)  # File modes do not restrict root.
    if damage == "truncation":
        path.write_bytes(path.read_bytes()[:-9])
    elif damage != "permission":
        path.unlink()
        if damage == "directory_link":
            (path := path.parent).rmdir()
        path.symlink_to(tmp_path / "unmounted")
    assert bank.run_job() == {"unreadable": True} and bank.row_count == ROW_COUNT
    with pytest.raises(DataError, match="day=001"):
        count_member_rows(tmp_path / source, "label")


@pytest.mark.parametrize("suffix", [".pdf", ".csv", ".parquet"])
def test_name_of_an_unrelated_file_stays_at_the_member(bank, suffix):
    (bank.paths[0].parent / f"report_Jane_Example{suffix}").write_text("Jane,Example\n1,2\n")
    assert set(bank.run_job()) - {"unchanged"} and bank.row_count == WINDOW_ROW_COUNT
    assert b"Jane" not in msgspec.json.encode(bank.report)


def test_label_f_means_false_only_beside_t(tmp_path):
    def spell_labels(positive, negative):
        return lambda c: {"label": np.where(c["label"], positive, negative)}

    bank = WindowBank(tmp_path, day_count=1, change=spell_labels("F", "F"))
    bank.fit_spec(spell_labels("Y", "N"))
    assert bank.run_job() == {"label_spelling": True} and bank.row_count == 0
    bank.add_day(spell_labels("T", "F"))
    assert bank.run_job() == {} and bank.row_count == 2 * ROW_COUNT


def test_finding_does_not_count_the_rows_with_a_chosen_value(tmp_path):
    def report_findings(known_count):
        def change(columns):
            is_known = np.arange(40) < known_count
            return {"channel": np.where(is_known, "chip", np.char.add("X", columns["channel"]))}

        options = {"day_count": 1, "change": change, "row_count": 40, "fraud_count": 40}
        bank = WindowBank(tmp_path / str(known_count), **options)
        assert "unknown_values:channel" in bank.run_job()
        return bank.report.findings

    assert report_findings(0) == report_findings(3) == report_findings(9)


def test_findings_do_not_separate_two_shares_within_one_quarter(tmp_path):
    def report_findings(known_count):
        def change(columns):
            is_known = np.arange(200) < known_count
            return {"channel": np.where(is_known, "chip", np.char.add("X", columns["channel"]))}

        options = {"day_count": 1, "change": change, "row_count": 200, "fraud_count": 0}
        bank = WindowBank(tmp_path / str(known_count), **options)
        bank.run_job()
        return bank.report.findings

    assert report_findings(75) == report_findings(95)


def set_placeholder(columns):
    return {"velocity": 0 * columns["velocity"] - 999}


def remove_values(column, share, factor=1):
    def change(columns):
        is_missing = np.arange(len(columns[column])) % 100 < 100 * share
        return {column: np.where(is_missing, np.nan, factor * columns[column])}

    return change


def test_newer_history_format_is_refused_and_kept(tmp_path):
    bank, text, message = WindowBank(tmp_path, day_count=1), json.dumps({"format_version": 5}), ""
    (tmp_path / HISTORY_FILE).write_text(text)
    try:
        bank.restart()
        bank.run_job()
    except FedaucError as error:
        message = str(error)
    assert (tmp_path / HISTORY_FILE).read_text() == text and "format_version 5" in message


@pytest.mark.parametrize("reused_job_id", [1, 2, 3])
def test_reused_job_id_keeps_the_history(tmp_path, reused_job_id):
    bank = WindowBank(tmp_path, day_count=2)
    bank.run_job(job_id=3)
    assert bank.run_job(job_id=reused_job_id) == {"unchanged": False}
    assert not bank.report.has_new_data
    bank.add_day(set_placeholder)
    assert bank.run_job(job_id=reused_job_id) == {"distribution:velocity": False}


@pytest.mark.parametrize(
    ("column", "change"),
    [("velocity", set_placeholder), ("amount", remove_values("amount", 0, -1))],
)
def test_first_job_reports_a_partition_with_disjoint_values(tmp_path, column, change):
    bank = WindowBank(tmp_path, day_count=3)
    bank.add_day(change)
    assert bank.run_job() == {f"distribution:{column}": column == "amount"}  # It is negated.


@pytest.mark.parametrize("is_waived", [False, True])
def test_permitted_missing_values_hide_no_other_fault(tmp_path, is_waived):
    bank = WindowBank(tmp_path, day_count=3)
    bank.fit_spec(optional=() if is_waived else ("amount",))
    extend_consent(tmp_path, findings=["missing_values:amount"] * is_waived)
    bank.run_job()
    assert "scale:amount" in bank.run_day(remove_values("amount", 0.7, 100))
    assert bank.run_day(remove_values("amount", 0.5, 100))["scale:amount"]


def test_heavy_tailed_column_in_cents_in_all_partitions_is_a_fault(tmp_path):
    bank = WindowBank(tmp_path, day_count=3, change=lambda c: {"amount": 100 * c["amount"] ** 2.2})
    bank.fit_spec(lambda c: {"amount": c["amount"] ** 2.2})
    assert bank.run_job() == {"scale:amount": True} and bank.row_count == 0


def test_rarer_label_is_no_fault(tmp_path):
    def add_label(columns):
        return {"takeover": columns["label"] & (columns["label"].cumsum() <= 20)}

    counts = {"row_count": 3000, "fraud_count": 300}
    bank = WindowBank(tmp_path, day_count=0)
    extend_consent(tmp_path, label="takeover")
    for label in "label", "takeover", "label", "takeover":
        bank.add_day(add_label, **counts)
        assert bank.run_job(label) == {}
        bank.delete_oldest_day()


def test_truncated_csv_file_is_reported_but_a_new_empty_one_is_not(tmp_path):
    bank = WindowBank(tmp_path)
    pyarrow.csv.write_csv(bank.draw_table(), path := bank.paths[-1].with_name("more.csv"))
    assert bank.run_job() == {}
    path.with_name("none.csv").touch()
    assert bank.run_day() == {}
    path.write_text("")
    assert bank.run_day() == {"volume": False}


@pytest.mark.parametrize("bad_day_count", [1, 10])
def test_negated_days_in_a_single_file_are_not_used(tmp_path, bad_day_count):
    bank = WindowBank(tmp_path, day_count=1, row_count=6000, fraud_count=300)
    bank.fit_spec(ranges={"amount": (0, np.inf)})
    bank.run_job()
    changes = [None] * (30 - bad_day_count) + [lambda c: {"amount": -c["amount"]}] * bad_day_count
    days = [bank.draw_table(change, row_count=200, fraud_count=10) for change in changes]
    pq.write_table(pa.concat_tables(days), bank.paths[0])
    row = 6001 - 200 * bad_day_count
    with pytest.raises(DataError, match=rf"row {row}, column 'amount': outside .* \[0, inf\]"):
        bank.run_job()


def test_constant_column_is_a_fault_in_a_first_job(tmp_path):
    bank = WindowBank(tmp_path, day_count=3)
    bank.fit_spec(ranges={"velocity": (0, 1000)})
    bank.add_day(set_placeholder)
    assert bank.run_job() == {"unreadable": True} and bank.row_count == 3 * ROW_COUNT
    assert bank.report.findings[0].text.endswith("'velocity': outside features.ranges [0, 1000]")


def test_partly_repaired_first_export_in_cents_is_not_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    bank.fit_spec(ranges={"amount": (0, 20_000)})
    table = bank.draw_table(None, 6000, 300)
    for cent_count in 6000, 1500:
        amounts = table["amount"].to_numpy().copy()
        amounts[:cent_count] = (100 * amounts[:cent_count]).round()
        with pytest.raises(DataError, match=r"outside features\.ranges"):
            bank.count_excluded_rows({"window": replace_column(table, "amount", amounts)})
    assert bank.count_excluded_rows({"window": table}) == 0


@pytest.mark.parametrize("suffix", [".parquet", ".csv"])
def test_range_covers_cached_files_and_rows_outside_the_sample(tmp_path, suffix):
    bank = WindowBank(tmp_path, day_count=1)
    table, bank.row_limits = bank.draw_table(None, 20_000, 1000), (20, 20)
    risks = np.r_[table["risk"].to_numpy()[3:], np.nan, 1.1, 1.2]
    write_table = pq.write_table if suffix == ".parquet" else pyarrow.csv.write_csv
    write_table(replace_column(table, "risk", risks), bank.paths[0].with_name(f"other{suffix}"))
    for ranges, is_used in ({}, True), ({"risk": (0, 1.1)}, False), ({"risk": (0, 1.2)}, True):
        bank.fit_spec(ranges=ranges)
        bank.run_job()
        assert bank.row_count == ROW_COUNT + 20_000 * is_used


def test_range_replaces_the_unit_rule(bank):
    bank.fit_spec(ranges={"amount": (0, 1e9)})
    assert bank.run_day(convert_to_cents) == {"scale:amount": False}


def test_file_with_five_times_the_fraud_ceiling_is_left_out(tmp_path):
    bank = WindowBank(tmp_path, fraud_count=5)
    bank.row_ceilings = 60, 2 * WINDOW_ROW_COUNT
    assert bank.run_day(fraud_count=300) == {}
    assert bank.run_day(lambda c: {"label": ~c["label"]})["label_excess"]
    bank.row_ceilings = 4, 2 * WINDOW_ROW_COUNT  # No file fits it.
    assert not any(bank.run_job().values())


@pytest.mark.parametrize(("factor", "kind"), [(100, "scale"), (-1, "distribution")])
def test_mistake_in_the_last_day_of_a_single_file_is_a_finding(tmp_path, factor, kind):
    bank = WindowBank(tmp_path, day_count=1)
    bank.row_limits = 1000, 3000
    days = [bank.draw_table(row_count=200, fraud_count=9) for _ in range(30)]
    for change in None, None, *[lambda c: {"amount": c["amount"] * factor}] * 2:
        days = [*days[1:], bank.draw_table(change, row_count=200, fraud_count=9)]
        pq.write_table(pa.concat_tables(days), bank.paths[0])
        assert bank.run_job() == ({f"{kind}:amount": False} if change else {})


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([0, 1], {}),
        ([0, -1], {"flag_spelling:flag": True}),
        ([0, 1, 0, 1, -1], {"flag_spelling:flag": False}),
    ],
)
def test_true_that_is_written_as_minus_one_does_not_train_as_false(tmp_path, values, expected):
    def add_flag(values):
        return lambda columns: {"flag": np.resize(values, len(columns["label"]))}

    bank = WindowBank(tmp_path, day_count=2, change=add_flag([0, 1]))
    bank.fit_spec(add_flag([0, 1]))
    assert bank.run_day(add_flag(values)) == expected


@pytest.mark.parametrize("offset_hours", [0, 2])
def test_reserved_days_give_no_finding(tmp_path, offset_hours):
    def set_time(day):
        hours = 24 * day + offset_hours + np.arange(ROW_COUNT) % 24
        return lambda columns: {"event_time": np.datetime64("2026-03-01", "s") + 3600 * hours}

    bank = WindowBank(tmp_path, day_count=0)
    for day in range(DAY_COUNT):
        bank.add_day(set_time(day))
    assert bank.run_job() == {}
    rule = SplitRule((), None, 0.75, time_column="event_time")
    bank.spec = msgspec.structs.replace(bank.spec, member_rule=rule)
    extend_consent(bank.directory, columns=["event_time"])
    for day in range(DAY_COUNT, DAY_COUNT + 5):
        assert bank.run_day(set_time(day)) == {} and bank.report.has_new_data
        assert bank.row_count == 0.75 * WINDOW_ROW_COUNT
        bank.loader.prepare_partitions()
        bank.restart()
    assert bank.run_job() == {"unchanged": False}
