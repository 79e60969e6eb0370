"""No report row has trained an ancestor at a member, however its files are sampled."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from msgspec.structs import replace

from fedauc.data.errors import DataError
from fedauc.data.partitions.loading import load_member_rows
from fedauc.data.partitions.samples import SamplePlan, create_request, read_partition
from fedauc.data.storage.local import LocalFile
from fedauc.member.consent import Consent, ConsentError
from testing.card_tables import ID_COLUMN
from testing.split_tables import (
    create_window,
    list_part_ids,
    mark_parts,
    read_table,
    scale_columns,
    set_column,
    write_table,
)

DECLARED = {"has_member_rows": True, "reference_fraction": 0.75}
KEYS = {
    "day": {"id_column": ID_COLUMN},
    "day_without_id": {"time_column": "event_time", "has_immutable_rows": True},
    "id": {"id_column": ID_COLUMN},
    "card": {"split_column": "card_id"},
}
WINDOW = create_window(0, 12, 500)


def list_trained_ids(path, spec):
    request = replace(create_request("label", spec), columns=(*spec.column_names, ID_COLUMN))
    partition = read_partition(
        LocalFile.from_path(path), "", request, SamplePlan((10**5, 10**5), (0, 0)), 0
    )
    assert sum(partition.row_counts) == len(partition.sample)
    return set(map(int, partition.sample.cells[ID_COLUMN].to_pylist()))


def mark_as_shared(spec):
    """Return the spec as the log gives it once members have found report rows in their files."""
    return replace(spec, split=replace(spec.split, has_member_rows=True))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("key", KEYS)
def test_lagging_and_resampled_tables_report_no_row_that_a_member_trained_on(tmp_path, key, seed):
    generator, spec, trained_ids = np.random.default_rng(seed), None, set()
    for day in range(6):
        table = create_window(day + generator.integers(3), 12)
        table = table.filter(generator.random(len(table)) < 0.6)
        table = table.drop_columns(["event_time"] * (key == "id"))
        holdout = read_table(
            tmp_path, table, parent_spec=spec, promoted_spec=spec, **DECLARED, **KEYS[key]
        )
        spec, report_ids = holdout.spec, list_part_ids(table, holdout)[0]
        assert (holdout.warm_start_error, holdout.baseline_caveat) == ("", "")
        assert not day or holdout.is_compared.sum() == len(report_ids)
        assert len(report_ids) > 0.15 * len(table)

        rows, path = create_window(day, 20), tmp_path / f"member.{'csv' if day % 2 else 'parquet'}"
        (pyarrow.csv.write_csv if day % 2 else pa.parquet.write_table)(rows, path)
        trained_ids |= (ids := list_trained_ids(path, spec))
        assert 0.7 < len(ids) / len(rows) < 0.8 and not trained_ids & report_ids


def test_row_that_a_member_had_before_the_held_out_table_is_not_reported(tmp_path):
    path = write_table(tmp_path / "member.parquet", create_window(0, 12))
    parent = mark_as_shared(read_table(tmp_path, create_window(0, 10), id_column=ID_COLUMN).spec)
    trained_rows = load_member_rows(path, parent, "label", (2000, 2000), 0).positive
    holdout = read_table(tmp_path, create_window(2, 10), spec=parent, id_column=ID_COLUMN)
    report_rows = holdout.features[mark_parts(holdout)[0]]
    count = len(set(map(bytes, trained_rows)) & set(map(bytes, report_rows)))
    assert holdout.warm_start_error == (
        f"may have trained on {count} of the report's fraud rows at members, whose files share "
        "rows with the table; set has_member_rows = true"
    )


@pytest.mark.parametrize("settings", [{"id_column": ID_COLUMN}, {"has_immutable_rows": True}])
def test_promoted_model_is_compared_only_on_the_fraud_rows_that_its_members_omitted(
    tmp_path, settings
):
    spec = mark_as_shared(read_table(tmp_path, WINDOW[:5000], **settings).spec)
    holdout = read_table(tmp_path, WINDOW, promoted_spec=spec, **settings)
    is_report, is_new_fraud = mark_parts(holdout)[0], holdout.labels & (np.arange(6000) >= 5000)
    assert not holdout.baseline_caveat and (holdout.is_compared == is_report)[~is_new_fraud].all()
    assert holdout.is_compared[is_new_fraud].mean() < 0.03  # The filter's false matches.
    later = read_table(tmp_path, create_window(9, 12, 500), promoted_spec=spec, **settings)
    assert "at members" in later.baseline_caveat


@pytest.mark.parametrize(
    ("table", "has_member_rows"),
    [(scale_columns(WINDOW[:5000], ["x0"]), None), (WINDOW[1000:5000], None), (WINDOW, False)],
)
def test_shared_rows_allow_a_warm_start_without_new_rows_or_by_declaration(
    tmp_path, table, has_member_rows
):
    spec = mark_as_shared(read_table(tmp_path, WINDOW[:5000], id_column=ID_COLUMN).spec)
    holdout = read_table(
        tmp_path, table, parent_spec=spec, id_column=ID_COLUMN, has_member_rows=has_member_rows
    )
    assert not holdout.warm_start_error


def test_members_whose_days_differ_from_the_tables_end_warm_starts(tmp_path):
    settings = {"id_column": ID_COLUMN, **DECLARED}
    holdout = read_table(tmp_path, WINDOW[:4000], **settings)
    times = WINDOW["event_time"].to_numpy() + np.timedelta64(9, "h")
    path = write_table(tmp_path / "member.parquet", set_column(WINDOW, "event_time", times))
    trained_rows = load_member_rows(path, holdout.spec, "label", (6000, 6000), 0).positive
    report_rows = holdout.features[mark_parts(holdout)[0]]
    assert not set(map(bytes, trained_rows)) & set(map(bytes, report_rows))
    later = read_table(tmp_path, WINDOW, parent_spec=mark_as_shared(holdout.spec), **settings)
    assert "but not the day of 'event_time'" in later.warm_start_error


def test_first_job_with_the_declaration_starts_cold(tmp_path):
    spec = read_table(tmp_path, WINDOW, id_column=ID_COLUMN).spec
    holdout = read_table(tmp_path, WINDOW, parent_spec=spec, id_column=ID_COLUMN, **DECLARED)
    assert holdout.warm_start_error == "has no has_member_rows"


def test_table_and_member_files_need_the_key(tmp_path):
    with pytest.raises(DataError, match="needs id_column, split_column or time_column"):
        read_table(tmp_path, WINDOW.drop_columns("event_time"), **DECLARED)
    spec, path = read_table(tmp_path, WINDOW, **DECLARED).spec, tmp_path / "member.parquet"
    for table, expected in (
        (WINDOW.drop_columns("event_time"), "'event_time'.*missing"),
        (set_column(WINDOW, "event_time", ["03/04/2026"] * len(WINDOW)), "which no row has"),
    ):
        with pytest.raises(DataError, match=expected):
            list_trained_ids(write_table(path, table), spec)
    times = pa.array(WINDOW["event_time"].to_numpy(), mask=WINDOW[ID_COLUMN].to_numpy() % 2 == 0)
    ids = list_trained_ids(write_table(path, set_column(WINDOW, "event_time", times)), spec)
    assert {value % 2 for value in ids} == {1}


@pytest.mark.parametrize("key", KEYS)
def test_members_row_without_the_first_key_does_not_train(tmp_path, key):
    table = WINDOW.drop_columns(["event_time"] * (key == "id"))
    spec = read_table(tmp_path, table, **DECLARED, **{"id_column": ID_COLUMN} | KEYS[key]).spec
    column, has_key = spec.member_rule.key_column, np.arange(len(table)) < 3000
    table = set_column(table, column, pa.array(table[column].to_numpy(), mask=~has_key))
    trained_ids = list_trained_ids(write_table(tmp_path / "member.parquet", table), spec)
    assert trained_ids and trained_ids <= set(WINDOW[ID_COLUMN].to_numpy()[has_key].tolist())


def test_fraction_within_one_percent_reserves_the_same_rows(tmp_path):
    path, results = write_table(tmp_path / "member.parquet", WINDOW), []
    for fraction in 0.57, 0.5799, 0.58:
        settings = {"split_column": ID_COLUMN, **DECLARED, "reference_fraction": fraction}
        results.append(list_trained_ids(path, read_table(tmp_path, WINDOW, **settings).spec))
    assert results[0] == results[1] < results[2]


def test_split_column_needs_consent(tmp_path):
    spec = read_table(tmp_path, WINDOW, ["card_id"], split_column="card_id", **DECLARED).spec
    with pytest.raises(ConsentError, match="card_id"):
        Consent(columns=spec.column_names).check_job("label", spec)
    assert Consent().pin_job("label", spec).check_job("label", spec) == []
