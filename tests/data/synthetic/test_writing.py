import json
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from threadpoolctl import threadpool_limits

from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import (
    count_member_rows,
    list_member_files,
    load_member_rows,
    read_holdout,
)
from fedauc.data.synthetic.population import IDENTITY_CARDINALITIES, draw_population
from fedauc.data.synthetic.writing import MANIFEST_NAME, SyntheticSettings, write_consortium

SETTINGS = SyntheticSettings(
    member_count=12, row_count=20_000, fraud_rate=0.25, holdout_row_counts=(1000, 3000)
)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("consortium")
    write_consortium(directory, SETTINGS)
    return directory


def test_files_match_the_settings_and_the_manifest(data_directory):
    manifest = json.loads((data_directory / MANIFEST_NAME).read_text())
    files = list_member_files(data_directory)
    counts = {member_id: count_member_rows(path, "label") for member_id, path in files.items()}
    assert np.sum(list(counts.values()), axis=0).tolist() == [5000, 15_000]
    for member_id, member in manifest["members"].items():
        assert counts[member_id] == (member["fraud_rows"], member["legitimate_rows"])
    assert any(negative_count == 0 for _, negative_count in counts.values())
    assert any(positive_count == 0 for positive_count, _ in counts.values())
    labels = pq.read_table(data_directory / "holdout.parquet")["label"].to_numpy()
    assert np.bincount(labels).tolist() == [3000, 1000]
    for pattern in manifest["rare_patterns"].values():
        assert len(pattern["members"]) in (2, 3)
        assert pattern["holdout_rows"] and labels[pattern["holdout_rows"]].all()


def test_fraud_is_learnable_but_not_linear(data_directory):
    holdout = read_holdout(data_directory / "holdout.parquet", "label", FeatureSettings())
    assert len(holdout.spec.features) >= 30
    rows = load_member_rows(data_directory / "members", holdout.spec, "label", (5000, 15_000), 0)
    features, labels = np.concatenate(rows[:2]), np.repeat([1, 0], rows.row_counts)
    with threadpool_limits(1):
        linear_auc, tree_auc = (
            roc_auc_score(
                holdout.labels, model.fit(features, labels).decision_function(holdout.features)
            )
            for model in (LogisticRegression(), HistGradientBoostingClassifier(random_state=0))
        )
    assert linear_auc + 0.1 < tree_auc < 0.98


def test_output_depends_only_on_the_settings(data_directory, tmp_path):
    write_consortium(tmp_path, replace(SETTINGS, seed=1, member_count=15))
    assert (tmp_path / "holdout.parquet").read_bytes() != (
        data_directory / "holdout.parquet"
    ).read_bytes()
    write_consortium(tmp_path, SETTINGS)
    assert list(list_member_files(tmp_path)) == list(list_member_files(data_directory))
    for path in data_directory.rglob("*.*"):
        assert (tmp_path / path.relative_to(data_directory)).read_bytes() == path.read_bytes()


def test_regional_columns_identify_members(tmp_path):
    write_consortium(tmp_path, replace(SETTINGS, preset="regional"))
    identities = [
        {
            tuple(row.values())
            for row in pq.read_table(path, columns=[*IDENTITY_CARDINALITIES]).to_pylist()
        }
        for path in list_member_files(tmp_path).values()
    ]
    assert all(len(values) == 1 for values in identities)
    assert len(set.union(*identities)) == SETTINGS.member_count


@pytest.mark.parametrize("member_count", [3, 12, 1000, 3000])
@pytest.mark.parametrize("row_count", [1000, 40_000_000])
def test_population_has_exactly_the_requested_rows(member_count, row_count):
    fraud_count = row_count // 1000
    population = draw_population(member_count, row_count, fraud_count, np.random.default_rng(0))
    assert population.fraud_counts.sum() == fraud_count
    assert population.legitimate_counts.sum() == row_count - fraud_count


def test_members_without_rows_get_an_empty_file(tmp_path):
    write_consortium(tmp_path, replace(SETTINGS, row_count=4))
    counts = [count_member_rows(path, "label") for path in list_member_files(tmp_path).values()]
    assert len(counts) == 12 and (0, 0) in counts


def test_other_data_is_never_replaced(tmp_path):
    (tmp_path / "holdout.parquet").write_text("real data")
    with pytest.raises(DataError, match="synth did not write"):
        write_consortium(tmp_path, SETTINGS)
    assert (tmp_path / "holdout.parquet").read_text() == "real data"
