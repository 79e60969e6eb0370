import errno
from pathlib import Path

import msgspec

from fedauc.coordinator.storage.checkpoint import load_checkpoint, save_checkpoint
from fedauc.pki.allowlist import Allowlist, KeyChange
from fedauc.rounds.state.records import compute_digest
from fedauc.rounds.state.replicated_state import ClusterState


def test_only_an_intact_checkpoint_is_used(tmp_path):
    path, state = (
        tmp_path / "checkpoint",
        ClusterState(
            applied_index=7, allowlist=Allowlist().apply_changes([KeyChange("member", "bank", 3)])
        ),
    )
    assert load_checkpoint(path) is None
    save_checkpoint(path, state)
    assert load_checkpoint(path) == state
    data = path.read_bytes()
    for offset in range(len(data)):
        for damaged in (
            data[:offset],
            data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :],
        ):
            path.write_bytes(damaged)
            assert load_checkpoint(path) is None


def test_failed_write_keeps_the_previous_checkpoint_and_is_only_logged(
    tmp_path, caplog, monkeypatch
):
    path = tmp_path / "checkpoint"
    save_checkpoint(path, ClusterState(applied_index=7))
    write_bytes = Path.write_bytes

    def write_until_disk_is_full(target, data):
        write_bytes(target, data[:10])
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", write_until_disk_is_full)
    save_checkpoint(path, ClusterState(applied_index=8))
    assert load_checkpoint(path).applied_index == 7
    assert f"cannot write {path}" in caplog.text


def test_unreadable_checkpoint_is_ignored(tmp_path):
    (tmp_path / "checkpoint").mkdir()
    assert load_checkpoint(tmp_path / "checkpoint") is None


def test_checkpoint_of_release_0_3_0_is_ignored(tmp_path):
    """Its state lacks the members' serials, which only a replay of the log restores."""
    body = msgspec.msgpack.encode({"applied_index": 7})
    (tmp_path / "checkpoint").write_bytes(b"fedauc checkpoint 3\n" + compute_digest(body) + body)
    assert load_checkpoint(tmp_path / "checkpoint") is None


def test_checkpoint_that_cannot_be_decoded_is_ignored(tmp_path, caplog):
    save_checkpoint(tmp_path / "checkpoint", ClusterState(applied_index="latest"))
    assert load_checkpoint(tmp_path / "checkpoint") is None
    assert "cannot be decoded" in caplog.text
