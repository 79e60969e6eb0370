"""A replica's key and address after a key change, a cancelled removal or a forced generation."""

from contextlib import suppress

import pytest

from fedauc.deployment.config import load_replica_config
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from tests.coordinator.runbook import open_runbook


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a serial's role is not checked")
def test_api_refuses_the_serial_of_a_replica(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.wait_for_replicas([0, 1, 2])
        replica_id = (runbook.cluster.get_leader().replica_id + 1) % 3
        serial = load_replica_config(runbook.directories[replica_id]).credentials.identity.serial
        with suppress(FedaucError):
            runbook.client.revoke([serial])
        roster = load_roster(runbook.cluster.directory / "operator")
        assert serial not in roster.allowlist.revoked_serials
