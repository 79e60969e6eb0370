import pytest

from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment
from fedauc.pki.cutoffs import list_cutoff_serials, read_clock_ms
from tests.deployment.test_outdated_roster import (
    MINUTE_MS,
    enroll_replica,
    set_clock,
)


@pytest.fixture
def deployment(tmp_path):
    directory = tmp_path / "consortium"
    create_deployment(directory, [ReplicaAddress(f"r{i}.example.org", 1, 2, 3) for i in range(3)])
    return directory


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unused key is a lower bound")
def test_revocation_covers_a_key_change_that_follows_one_with_a_fast_clock(
    deployment, tmp_path, monkeypatch
):
    """The cutoff is that of an operator who cannot reach the replica."""
    time_ms = read_clock_ms()
    set_clock(monkeypatch, time_ms + 50 * MINUTE_MS)
    enroll_replica(deployment, "1", tmp_path / "unused")
    set_clock(monkeypatch, time_ms + MINUTE_MS)
    identity = enroll_replica(deployment, "1", tmp_path / "installed").identity
    assert identity.is_revoked(set(list_cutoff_serials("replica", "1", time_ms + 2 * MINUTE_MS)))
