"""Every member gets the promoted model, so its digests must not be open to enumeration."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.api import JobSpec, evaluate_model, load_model, save_model
from fedauc.data.holdout import read_holdout
from fedauc.data.row_hashes import hash_keys
from fedauc.data.spec import FeatureSettings
from fedauc.data.split import DIGEST_MODULUS, RowKey, decode_digests
from fedauc.member import promoted_model
from fedauc.protocol.promoted_model import decode_stored_model
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until


def count_partial_digests(model, path):
    """Return the count of stored digests that an ID or up to four of a row's columns reproduces."""
    batches, count = read_holdout(path, "label", FeatureSettings()).batches, 0
    for rules, sketch in model.feature_spec.split.list_tables():
        items = [(RowKey((), item.column), item) for item in sketch.identifiers]
        items += [(key.get_row_key(rules[0]), key) for item in sketch.classes for key in item.keys]
        for key, item in (pair for pair in items if len(pair[0].columns) <= 4):
            hashes = np.concatenate([hash_keys(batch, [key])[0] for batch in batches])
            count += np.isin(decode_digests(item.digests), hashes % DIGEST_MODULUS).sum()
    return count


def test_members_model_recognizes_its_table_without_digests_of_partial_rows(tmp_path, monkeypatch):
    received = []

    def record_model(data):
        received.append(model := decode_stored_model(data))
        return model

    # A member's `save_model` reduces the spec again, so its file hides what the leader sent.
    monkeypatch.setattr(promoted_model, "decode_stored_model", record_model)
    with run_cluster(tmp_path) as cluster:
        rows, path = pq.read_table(cluster.holdout), tmp_path / "holdout.parquet"
        rows = rows.append_column("txn_id", pa.array(10**10 + np.arange(len(rows))))
        old, new = rows[: len(rows) // 2], rows[len(rows) // 2 :]
        pq.write_table(old, path)
        spec = JobSpec(holdout=path, rounds=2, promote=False)
        cluster.client.wait_for_job(cluster.client.submit_job(spec).job_id)
        cluster.client.promote_version(2)
        model_path = min((cluster.directory / "members").glob("*/")) / "model.safetensors"
        wait_until(model_path.exists)
        delivered, complete = load_model(model_path), cluster.client.get_model()
    save_model(complete, export_path := tmp_path / "exported.safetensors")
    assert load_model(export_path) == delivered
    assert count_partial_digests(delivered, path) == 0 < count_partial_digests(complete, path)
    assert received
    for model in received:
        assert count_partial_digests(model, path) == 0
        assert model.feature_spec == delivered.feature_spec
    assert evaluate_model(delivered, old) == evaluate_model(complete, old)
    assert evaluate_model(delivered, old).excluded_row_count > 0
    assert evaluate_model(delivered, new).excluded_row_count == 0
