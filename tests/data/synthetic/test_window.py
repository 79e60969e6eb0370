import json
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sklearn.metrics import roc_auc_score

from fedauc.data.errors import DataError
from fedauc.data.partitions.loading import count_member_rows, list_member_files
from fedauc.data.synthetic.window.writing import (
    WINDOW_PRESETS,
    create_default_settings,
    write_window,
)
from fedauc.data.synthetic.writing import MANIFEST_NAME


def write_preset(directory, preset, **changes):
    """Return the members' rows, the held-out table and the test table."""
    sizes = {"member_count": 5, "row_count": 4000, "fraud_rate": 0.25} | changes
    settings = replace(create_default_settings(preset), holdout_row_counts=(200, 600), **sizes)
    write_window(directory, settings, test_row_counts=(100, 400))
    names = "members", "holdout.parquet", "test.parquet"
    return [pq.read_table(directory / name) for name in names]


@pytest.mark.parametrize(
    ("preset", "feature_count"),
    [("card_window", 70), ("instant_scams", 42), ("bank_pilot", 13), ("merchant_attacks", 70)],
)
def test_tables_match_the_settings_and_the_manifest(tmp_path, preset, feature_count):
    tables = write_preset(tmp_path, preset)
    label_counts = [np.bincount(table["label"]).tolist() for table in tables]
    assert label_counts == [[3000, 1000], [600, 200], [400, 100]]
    assert pa.concat_tables(tables).num_columns == feature_count + 3
    members = json.loads((tmp_path / MANIFEST_NAME).read_text())["members"]
    assert len(members) == 5
    for name, path in list_member_files(tmp_path).items():
        expected_counts = members[name]["fraud_rows"], members[name]["legitimate_rows"]
        assert count_member_rows(path, "label") == expected_counts


@pytest.mark.parametrize("preset", WINDOW_PRESETS)
def test_seed_determines_the_rows_and_no_transaction_id_repeats(tmp_path, preset):
    first, other, repeated = (write_preset(tmp_path, preset, seed=seed) for seed in (0, 1, 0))
    assert first == repeated
    assert all(left["amount"] != right["amount"] for left, right in zip(first, other, strict=True))
    identifiers = pa.concat_tables(first + other)["transaction_id"]
    assert len(identifiers.unique()) == len(identifiers)


@pytest.mark.parametrize(
    ("preset", "member_count"), [*((name, 3) for name in WINDOW_PRESETS), ("card_window", 330)]
)
def test_members_without_rows_get_an_empty_file(tmp_path, preset, member_count):
    members, _, _ = write_preset(tmp_path, preset, member_count=member_count, row_count=4)
    assert (len(members), len(list_member_files(tmp_path))) == (4, member_count)


def test_instant_scams_is_evaluated_on_later_days(tmp_path):
    members, holdout, test = (
        table["event_time"].to_numpy() for table in write_preset(tmp_path, "instant_scams")
    )
    assert members.max() < holdout.min() and holdout.max() < test.min()


def test_merchant_attacks_has_late_labels_and_an_older_held_out_table(tmp_path):
    tables = write_preset(tmp_path, "merchant_attacks", row_count=40_000)
    members, holdout, test = (table["event_time"].to_numpy().astype("M8[D]") for table in tables)
    assert holdout.max() + 7 == members.max() == test.min() - 1
    fraud_counts = np.unique_counts(members[tables[0]["label"].to_numpy() == 1]).counts
    assert fraud_counts[-1] < fraud_counts[-7] / 3 < fraud_counts[:7].mean() / 3


def test_other_test_table_is_never_replaced(tmp_path):
    (tmp_path / "test.parquet").write_text("real data")
    with pytest.raises(DataError, match="synth did not write"):
        write_preset(tmp_path, "bank_pilot")
    assert (tmp_path / "test.parquet").read_text() == "real data"


def test_job_on_a_preset_ranks_its_test_table(tmp_path):
    def run_command(arguments):
        command = [sys.executable, "-m", "fedauc", *arguments.split()]
        subprocess.run(command, cwd=tmp_path, check=True)

    run_command("synth data --preset bank_pilot --members 4 --rows 20000 --fraud-rate 0.1")
    table = pq.read_table(tmp_path / "data/test.parquet")[::50]
    pq.write_table(table, tmp_path / "sample.parquet")
    run_command("simulate data --output run --replicas 1 --member-processes 1 --rounds 4")
    run_command("predict run/model.safetensors sample.parquet --output scores.parquet")
    scores = pq.read_table(tmp_path / "scores.parquet")["score"]
    assert roc_auc_score(table["label"], scores) > 0.85
