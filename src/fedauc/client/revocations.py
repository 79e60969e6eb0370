"""Revocation requests that cannot use an operator's ordinary connection."""

import asyncio
from contextlib import closing

import msgspec

from fedauc.client.connection import ClusterConnection
from fedauc.client.event_loop import DaemonResolverLoop
from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.certificates import Credentials
from fedauc.pki.cutoffs import select_range_serials
from fedauc.pki.identity import Identity
from fedauc.pki.revocation_list import FetchedRevocations
from fedauc.protocol import operator_messages as api
from fedauc.timeouts import TIMEOUTS


def fetch_cluster_revocations(config: OperatorConfig) -> FetchedRevocations:
    """Ask each replica once, and try to store the serials that a majority reports."""
    revocations = config.credentials.revocations
    revocations.add_serials(load_roster(config.directory).list_revoked_serials())
    known_serials = revocations.serials

    async def fetch_reports() -> list[tuple[Identity, api.ReplicaStatus]]:
        async def fetch_report(replica_id: int) -> tuple[Identity, api.ReplicaStatus]:
            identity = await connection.fetch_identity(replica_id)
            return identity, await connection.fetch_status(replica_id)

        with closing(ClusterConnection(config, TIMEOUTS.status_seconds)) as connection:
            results = await connection.query_replicas(fetch_report, TIMEOUTS.status_seconds)
        return [result for result in results if not isinstance(result, str)]

    with asyncio.Runner(loop_factory=DaemonResolverLoop) as runner:
        reports = runner.run(fetch_reports())
    statuses = [status for sender, status in reports if not sender.is_revoked(revocations.serials)]
    has_majority = 2 * len(statuses) > len(config.replicas)
    if revocations.serials != known_serials or (revocations.is_file_damaged and has_majority):
        revocations.merge_into_file()
    reported_serials = frozenset(serial for status in statuses for serial in status.revoked_serials)
    return FetchedRevocations(revocations.serials, reported_serials)


class RevokedReplicaConnection(ClusterConnection):
    """Sends a cluster's only replica its own revocation, `serials`, also repeatedly.

    It accepts a revoked replica, unless another machine has replaced it.
    """

    def __init__(self, config: OperatorConfig, timeout_seconds: float, serials: list[int]) -> None:
        config = msgspec.structs.replace(config)
        config.credentials = Credentials(config.directory)
        self._serials, self._stored_serials = set(serials), config.credentials.revocations.serials
        config.credentials.revocations.serials = frozenset()
        super().__init__(config, timeout_seconds)

    async def fetch_status(self, replica_id: int) -> api.ReplicaStatus:
        identity = await self.fetch_identity(replica_id)
        status = await self.call_replica(replica_id, api.GetStatus(), api.ReplicaStatus)
        if self._is_replaced(identity, set(status.revoked_serials)):
            raise FedaucError(
                f"the machine at the address of replica 0 has certificate {identity.serial}, which "
                "is revoked and replaced; stop it, and start the replacement"
            )
        return status

    def _is_replaced(self, identity: Identity, replica_serials: set[int]) -> bool:
        """Return whether it was revoked before, and lacks the revocation of a later key."""
        if not identity.is_revoked(self._stored_serials):
            return False
        # Only a replacement can have reported a cutoff that both the request and this machine lack.
        other_serials = self._stored_serials - self._serials - replica_serials
        if select_range_serials("replica", "0", other_serials):
            return True
        roster = load_roster(self.config.directory)
        # `enroll` also stores the roster's unconfirmed revocations, which no machine has reported.
        reported_serials = self._stored_serials.difference(roster.list_revoked_serials())
        has_reported_cutoff = bool(select_range_serials("replica", "0", reported_serials))
        if identity.serial not in reported_serials and not has_reported_cutoff:
            return False
        certificates = roster.list_certificates("replica", "0")
        public_keys = {item.identity.serial: item.public_key for item in certificates}
        covered = [item for item in certificates if item.identity.is_revoked(self._serials)]
        return (
            bool(covered)
            and covered[-1].public_key != public_keys.get(identity.serial)
            and not covered[-1].identity.is_revoked(replica_serials)
        )

    async def _verify_leader(self, leader_id: int, leader_serials: frozenset[int]) -> None:
        """The only replica has no peer to ask."""
