"""A member notices a day whose columns differ from its other days'."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import FedaucError, measure_drift, predict_table, save_model
from fedauc.cli.main import app
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.deployment.config import load_member_config
from fedauc.member.drift import ALERTS, DriftMonitor
from fedauc.member.health import HealthServer
from fedauc.member.member import Member
from fedauc.member.promoted_model import MODEL_FILE
from testing.window_bank import replace_column
from tests.client.support import create_basis_model
from tests.member.support import create_member_directory

DAY_COUNT = 15
# The usual check of zeros skips such columns, which are zero in 10% to 80% of the rows.
COUNT_MEANS = {f'count_"{index}"\\': 0.22 + 0.3 * index for index in range(8)}


def draw_day(generator, day, row_count=600, fraud_rate=0.05):
    labels = generator.random(row_count) < fraud_rate
    columns = {name: generator.poisson(mean, row_count) for name, mean in COUNT_MEANS.items()}
    return pa.table(
        columns
        | {
            "amount": generator.lognormal(3 + labels, 1.2).round(2),
            "channel": generator.choice(["chip", "online", "atm"], row_count),
            "is_rare": generator.random(row_count) < 0.005,
            "weekday": np.full(row_count, day % 7),
            "is_weekend": np.full(row_count, day % 7 > 4),
            "label": labels,
        }
    )


def draw_days(seed, **options):
    generator = np.random.default_rng(seed)
    return [draw_day(generator, day, **options) for day in range(DAY_COUNT)]


def fill_columns(table, names, value):
    for name in names:
        table = replace_column(table, name, pa.array([value] * len(table), table[name].type))
    return table


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    table = pa.concat_tables(draw_days(100))
    pq.write_table(table, path := tmp_path_factory.mktemp("drift") / "holdout.parquet")
    model = create_basis_model(read_holdout(path, "label", FeatureSettings()).spec)
    scores, labels = predict_table(model, table), table["label"].to_numpy()
    return msgspec.structs.replace(model, metrics=compute_metrics(scores[labels], scores[~labels]))


@pytest.fixture
def directory(tmp_path, model):
    directory = create_member_directory(tmp_path, data="days")
    save_model(model, directory / MODEL_FILE)
    (directory / "days").mkdir()
    return directory


def write_days(directory, days):
    for index, table in enumerate(days):
        pq.write_table(table, directory / "days" / f"{index:02d}.parquet")


@pytest.mark.parametrize("is_one_file", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_only_the_zeroed_columns_of_any_day_are_reported(directory, seed, is_one_file):
    days, day = draw_days(seed, fraud_rate=1 if seed == 3 else 0.05), [0, 6, 13, 14][seed]
    write_days(directory, [pa.concat_tables(days)] if is_one_file else days)
    assert [item for item in measure_drift(directory).findings if item.column] == []
    days[day] = fill_columns(days[day], COUNT_MEANS, 0)
    write_days(directory, [pa.concat_tables(days)] if is_one_file else days)
    findings = {item.column: item for item in measure_drift(directory).findings if item.column}
    # A part of the one file has too few rows to show a small change.
    assert set(list(COUNT_MEANS)[is_one_file:]) <= set(findings) <= set(COUNT_MEANS)
    for finding in findings.values():
        assert finding.is_current == (day == DAY_COUNT - 1)
        assert is_one_file or finding.locations == [str(directory / f"days/{day:02d}.parquet")]


@pytest.mark.parametrize(
    ("column", "value", "text"),
    [("channel", "atm", "equal"), ("amount", None, "missing"), ("weekday", None, "missing")],
)
def test_lasting_fault_is_reported_for_each_of_its_days(directory, column, value, text):
    days = draw_days(0)
    write_days(directory, days[:-5] + [fill_columns(day, [column], value) for day in days[-5:]])
    (finding,) = (item for item in measure_drift(directory).findings if item.column)
    assert (finding.column, len(finding.locations), text in finding.text) == (column, 5, True)


def test_alert_rate_is_that_of_the_newest_legitimate_rows(directory, model):
    days = draw_days(1)
    pool = pa.concat_tables(draw_days(2))
    days[-1] = pa.concat_tables([days[-1], pool.take(predict_table(model, pool).argsort()[-50:])])
    write_days(directory, days)
    scores = predict_table(model, days[-1])[~days[-1]["label"].to_numpy()]
    report = measure_drift(directory)
    assert report.alert_rate == pytest.approx(np.mean(scores > model.get_threshold(0.01)))
    assert [(item.column, item.is_current) for item in report.findings] == [(ALERTS, True)]


def test_command_fails_only_while_the_newest_file_has_drifted(directory):
    days = draw_days(0)
    for day, exit_code in (3, 0), (-1, 1):
        days[day] = fill_columns(days[day], ["amount"], 0.0)
        write_days(directory, days)
        result = CliRunner().invoke(app, ["drift", str(directory)])
        assert (result.exit_code, "column 'amount': all values" in result.output) == (
            exit_code,
            True,
        )
    output = CliRunner().invoke(app, ["drift", str(directory), "--json"]).output
    assert json.loads(output)["column_drifts"]["amount"] > 0.9


def test_bad_input_is_named(directory):
    with pytest.raises(FedaucError, match="days"):
        measure_drift(directory)
    write_days(directory, draw_days(0))
    (directory / "days" / "03.parquet").write_bytes(b"truncated")
    with pytest.raises(FedaucError, match=r"03\.parquet"):
        measure_drift(directory)
    (directory / MODEL_FILE).unlink()
    with pytest.raises(FedaucError, match="no model"):
        measure_drift(directory)


def test_running_member_logs_a_finding_once_and_exports_it(directory, model, caplog):
    days = draw_days(0)
    days[-1] = fill_columns(days[-1], COUNT_MEANS, 0)
    write_days(directory, days)
    monitor = DriftMonitor(member := Member(load_member_config(directory)))
    member._loader.load_rows(1, "label", model.feature_spec, (1000, 10_000), seed=0)
    for extra_days in [], draw_days(1)[1:2]:
        write_days(directory, days + extra_days)
        member._loader.prepare_partitions()
        monitor.update_report()
    assert sum("drift: column" in message for message in caplog.messages) == len(COUNT_MEANS)
    families = text_string_to_metric_families(generate_latest(HealthServer([monitor])).decode())
    values = {
        (sample.name.removeprefix("fedauc_member_"), sample.labels.get("column")): sample.value
        for family in families
        for sample in family.samples
    }
    assert [values["column_drift_files", name] for name in [*COUNT_MEANS, "amount"]] == [1] * 8 + [
        0
    ]
    assert values["column_drift", "amount"] < 0.2
    assert 0 < values["typical_alert_rate", None] < 0.03
    assert values["served_version", None] == model.version
