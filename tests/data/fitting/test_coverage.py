"""A warm start has exactly its parent's features, and starts cold if it needs others."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.client.jobs.submission import read_job_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import CategoricalFeature, FeatureSettings
from fedauc.protocol.job import JobSpec
from testing.category_tables import compute_digests
from tests.client.support import create_basis_model

ROW_COUNT = 4000


def create_columns(seed, row_count=ROW_COUNT):
    generator = np.random.default_rng(seed)
    return {
        "id": np.arange(row_count) + 10**6 * seed,
        "amount": generator.lognormal(size=row_count),
        "velocity": generator.poisson(2, row_count),
        "channel": generator.choice(["web", "store", "phone"], row_count),
        "merchant": np.char.add("M", (generator.zipf(1.3, row_count) % 300).astype(str)),
        "region": np.char.add("R", generator.zipf(3, row_count).clip(max=3).astype(str)),
        "is_foreign": generator.integers(2, size=row_count),
        "constant": np.zeros(row_count),
        "label": generator.random(row_count) < 0.2,
    }


def read_table(directory, columns, parent=None, version="latest", cause="", **features):
    pq.write_table(pa.table(columns), path := directory / "holdout.parquet")
    spec = JobSpec(
        holdout=str(path),
        id_column="id",
        warm_start_version=version,
        features=FeatureSettings(**features),
    )
    return read_job_table(spec, parent, None, cause)


def create_parent(directory, columns=None, **features):
    table = read_table(directory, columns or create_columns(0), **features)
    return create_basis_model(table.holdout.spec)


def get_cause(table):
    causes = [finding.text for finding in table.findings if finding.kind == "cold_start"]
    assert bool(causes) == (table.parent is None)
    return "".join(causes)


def replace_share(values, share, value):
    return np.where(np.arange(len(values)) < share * len(values), value, values)


@pytest.mark.parametrize("row_count", [200, 1000, 20_000])
def test_tables_of_one_distribution_keep_the_parents_features(tmp_path, row_count):
    parent = create_parent(tmp_path, create_columns(0, row_count))
    for seed in range(1, 6):
        table = read_table(tmp_path, create_columns(seed, row_count), parent)
        assert not get_cause(table)
        assert table.holdout.spec.features == parent.feature_spec.features
        assert table.holdout.spec.ignored_columns == parent.feature_spec.ignored_columns


CHANGES = {
    "larger values": ("amount", lambda c: replace_share(c["amount"], 0.1, c["amount"] + 1000)),
    "smaller values": ("amount", lambda c: replace_share(c["amount"], 0.03, -c["amount"])),
    "missing values": ("amount", lambda c: replace_share(c["amount"], 0.05, np.nan)),
    "a new category": ("channel", lambda c: replace_share(c["channel"], 0.05, "wallet")),
    "text in place of numbers": ("velocity", lambda c: c["channel"]),
    "a flag with -1": ("is_foreign", lambda c: replace_share(c["is_foreign"], 0.002, -1)),
    "a new column": ("risk", lambda c: c["amount"] % 1),
    "a column that was constant": ("constant", lambda c: c["amount"] % 1),
}


@pytest.mark.parametrize("version", ["latest", 1])
@pytest.mark.parametrize(("column", "change"), CHANGES.values(), ids=CHANGES)
def test_values_without_an_input_cause_one_cold_start(tmp_path, column, change, version):
    parent = create_parent(tmp_path)
    first, second = (c | {column: change(c)} for c in map(create_columns, (1, 2)))
    table = read_table(tmp_path, first, parent, version)
    assert repr(column) in get_cause(table)
    assert table.holdout.spec.features == read_table(tmp_path, first).holdout.spec.features
    assert not get_cause(read_table(tmp_path, second, create_basis_model(table.holdout.spec)))


COVERED_CHANGES = {
    "new merchants": ("merchant", lambda c: np.char.add(c["merchant"], "x")),
    "a few outliers": ("amount", lambda c: replace_share(c["amount"], 0.005, 1e6)),
    "a lost column": ("amount", lambda c: np.full(ROW_COUNT, np.nan)),
    "a new identifier": ("customer_id", lambda c: c["id"].astype(str)),
    "values that are each unique": ("channel", lambda c: np.char.add("c", c["id"].astype(str))),
}


@pytest.mark.parametrize(("column", "change"), COVERED_CHANGES.values(), ids=COVERED_CHANGES)
def test_change_from_which_a_cold_start_gains_nothing_starts_warm(tmp_path, column, change):
    parent, columns = create_parent(tmp_path), create_columns(1)
    table = read_table(tmp_path, columns | {column: change(columns)}, parent)
    assert not get_cause(table)
    assert table.holdout.spec.features == parent.feature_spec.features


@pytest.mark.parametrize(
    ("key", "column"),
    [
        ("ignore", "amount"),
        ("categorical", "velocity"),
        ("public", "merchant"),
        ("optional", "amount"),
    ],
)
def test_new_setting_of_a_feature_causes_one_cold_start(tmp_path, key, column):
    settings = {key: (column,)}
    table = read_table(tmp_path, create_columns(1), create_parent(tmp_path), **settings)
    assert f"{column!r} in features.{key}" in get_cause(table)
    parent = create_basis_model(table.holdout.spec)
    assert not get_cause(read_table(tmp_path, create_columns(1), parent, **settings))


def test_ignored_column_may_leave_the_table(tmp_path):
    parent, columns = create_parent(tmp_path), create_columns(1)
    del columns["amount"]
    for cause, is_warm in ("", False), ("", True), ("ends a chain", False):
        table = read_table(tmp_path, columns, parent, cause=cause, ignore=("amount",))
        assert bool(table.parent) == is_warm and "amount" not in table.holdout.spec.column_names
        parent = create_basis_model(table.holdout.spec)


def test_declared_features_start_warm_only_if_they_are_the_parents(tmp_path):
    features = create_parent(tmp_path).feature_spec.features
    parent = create_parent(tmp_path, spec=features[:2])
    columns = create_columns(1)
    columns["amount"] += 1000
    assert not get_cause(read_table(tmp_path, columns, parent, spec=features[:2]))
    assert "features.spec" in get_cause(read_table(tmp_path, columns, parent, spec=features[:3]))


def test_column_that_is_no_longer_public_loses_its_rare_texts(tmp_path):
    parent = create_parent(tmp_path, public=("merchant", "channel"))
    rare_text = b'"M20"'
    assert rare_text in msgspec.json.encode(parent.feature_spec)
    assert not get_cause(read_table(tmp_path, create_columns(0), parent, public=("merchant",)))
    table = read_table(tmp_path, create_columns(0), parent)
    assert "rare values of column 'merchant'" in get_cause(table)
    assert rare_text not in msgspec.json.encode(table.holdout.spec)


def test_digests_of_rare_values_cause_a_cold_start(tmp_path):
    """Several values can share a digest of release 0.3 or 0.4, and so its weight."""
    parent, digests = create_parent(tmp_path), compute_digests(["M20", "M21"], 8)
    features = [
        CategoricalFeature("merchant", ("M1",), digests) if item.column == "merchant" else item
        for item in parent.feature_spec.features
    ]
    parent = create_basis_model(replace(parent.feature_spec, features=tuple(features)))
    assert "rare values" in get_cause(read_table(tmp_path, create_columns(0), parent))


@pytest.mark.parametrize(
    ("reason", "settings", "is_feature"),
    [
        ("identifier", {}, False),
        ("identifier", {"numeric": ("count",)}, True),
        ("listed in features.ignore", {}, True),
    ],
)
@pytest.mark.parametrize("cause", ["", "ends a chain"])
def test_parents_identifier_becomes_a_feature_only_if_declared(
    tmp_path, reason, settings, is_feature, cause
):
    """The members have not consented to that column."""
    parent = create_parent(tmp_path)
    spec = replace(parent.feature_spec, ignored_columns={"count": reason})
    columns = create_columns(1) | {"count": np.arange(ROW_COUNT) * 7 % 90}
    table = read_table(
        tmp_path, columns, replace(parent, feature_spec=spec), cause=cause, **settings
    )
    assert ("count" in table.holdout.spec.column_names) == is_feature


def test_explicit_version_overrides_the_cause_of_the_chain(tmp_path):
    arguments = tmp_path, create_columns(1), create_parent(tmp_path)
    assert "ends a chain" in get_cause(read_table(*arguments, "latest", "ends a chain"))
    assert not get_cause(read_table(*arguments, 1, "ends a chain"))


def test_few_text_cells_in_a_numeric_column_are_an_error(tmp_path):
    parent, columns = create_parent(tmp_path), create_columns(1)
    columns["amount"] = replace_share(columns["amount"].astype(str), 0.3, "n.a")
    with pytest.raises(DataError, match="keeps the column numeric"):
        read_table(tmp_path, columns, parent)
