from fedauc.member.row_keys import RowKey
from testing.window_bank import WindowBank


def test_job_does_not_hash_a_partition_that_was_prepared(tmp_path, monkeypatch):
    bank = WindowBank(tmp_path)
    bank.run_job()
    bank.add_day()
    bank.loader.prepare_partitions()
    hashed_batches, hash_values = [], RowKey.hash_values
    monkeypatch.setattr(
        RowKey, "hash_values", lambda *items: hashed_batches.append(items) or hash_values(*items)
    )
    bank.run_job()
    assert bank.checked.trained_rows.row_sets[0].value_hashes
    assert not hashed_batches
