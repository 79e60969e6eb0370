import pytest

from fedauc.deployment import provisioning
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment
from tests.deployment.test_outdated_roster import enroll_replica


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clocks order offline events")
def test_restore_with_an_outdated_roster_and_a_slow_clock_revokes_the_old_machine(
    tmp_path, monkeypatch
):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    roster_path = directory / "operator" / "roster.json"
    outdated_roster, time_ms = roster_path.read_bytes(), provisioning.read_clock_ms()
    monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms + 60_000)
    old = enroll_replica(directory, "1", tmp_path / "old")
    roster_path.write_bytes(outdated_roster)
    monkeypatch.setattr(provisioning, "read_clock_ms", lambda: time_ms)
    new = enroll_replica(directory, "1", tmp_path / "new")
    assert old.identity.is_revoked(new.revocations.serials)
