"""The authority's roster and the cluster's log exchange their allowlists, so each restores both.

The functions that take a directory use the authority's key, so `admin` may be expired or revoked.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec

from fedauc.client.operator.connection import ClusterConnection, Result, is_outcome_unknown
from fedauc.client.operator.event_loop import DaemonResolverLoop
from fedauc.client.operator.seen_versions import load_seen_versions
from fedauc.deployment.authority_directory import load_authority_config
from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.roster import ROSTER_FILE, edit_roster, load_roster
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import Allowlist, KeyChange
from fedauc.pki.identity import Enrollment
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import RequestError
from fedauc.timeouts import TIMEOUTS

REVOCATION_TIMEOUT_SECONDS = 30.0
_MIN_LEGACY_SERIAL = -(2**63)

logger = logging.getLogger(__name__)


def encode_revocation(revocation: KeyChange) -> int:
    """Return `revocation` as an item for `Cluster.revoke`. It is below `_MIN_LEGACY_SERIAL`."""
    return -int.from_bytes(msgspec.msgpack.encode(revocation))


def create_revoke_request(serials: list[int]) -> api.Revoke:
    """Separate the results of `encode_revocation` from the serials of certificates."""
    try:
        revocations = [
            msgspec.msgpack.decode((-item).to_bytes((item.bit_length() + 7) // 8), type=KeyChange)
            for item in serials
            if item < _MIN_LEGACY_SERIAL
        ]
        if not all(item.is_revocation for item in revocations):
            raise ValueError("a key change is not a revocation")
    except (msgspec.DecodeError, ValueError) as error:
        raise RequestError("invalid request: a serial is not from `list_serials`") from error
    return api.Revoke([int(item) for item in serials if item >= _MIN_LEGACY_SERIAL], revocations)


def create_roster_request(operator_directory: Path) -> api.Revoke:
    """Return the roster's allowlist. The log lacks unconfirmed changes, and more if restored."""
    roster = load_roster(operator_directory)
    return api.Revoke(sorted(roster.allowlist.revoked_serials), roster.list_key_changes())


def create_enroll_request(config: OperatorConfig) -> api.Enroll:
    # The serials are read first, so that they are never newer than the enrollments.
    superseded_serials = load_roster(config.directory).list_superseded_serials()
    seen_versions = load_seen_versions(config.directory, config.cluster_id)
    return api.Enroll(config.read_roster(), superseded_serials, seen_versions)


async def refuse_replica_serials(connection: ClusterConnection, serials: list[int]) -> None:
    """A replica with a revoked certificate would stay a voter that cannot act.

    The leader cannot check this, because a roster repeats earlier releases' replica serials.
    """
    if not serials:
        return
    identities = [
        *(item.identity for item in load_roster(connection.config.directory).certificates),
        *(await connection.call_leader(api.GetKeys(), api.Keys)).replicas,
        *await connection.query_replicas(connection.fetch_identity, TIMEOUTS.status_seconds),
    ]
    for item in identities:
        if isinstance(item, str) or item.role != "replica":
            continue
        if not {item.serial, item.first_serial}.isdisjoint(serials):
            raise RequestError(
                f"a serial is that of replica {item.name}; use `fedauc revoke --role replica`"
            )


async def send_revocations(connection: ClusterConnection, request: api.Revoke) -> None:
    try:
        allowlist = await connection.call_leader(request, Allowlist)
    except FedaucError as error:
        if is_outcome_unknown(error):
            message = f"{error}; the revocation's outcome is unknown: it may have taken effect"
            error.args = (message,)
        raise
    await store_allowlist(connection.config.directory, allowlist)


async def store_allowlist(operator_directory: Path, allowlist: Allowlist) -> None:
    """Merge the cluster's `allowlist` into the directory's roster, if it has one."""

    def write_roster() -> None:
        known = load_roster(operator_directory).allowlist
        if known.merge_newer(allowlist) != known:
            with edit_roster(operator_directory) as roster:
                roster.allowlist = roster.allowlist.merge_newer(allowlist)

    path = operator_directory / ROSTER_FILE
    if allowlist != Allowlist() and path.exists():
        try:
            await asyncio.to_thread(write_roster)  # An `enroll` may hold the roster's lock.
        except OSError as error:
            logger.warning("cannot store the cluster's revocations in %s: %s", path, error)


def publish_revocations(operator_directory: Path) -> None:
    """Return once the log has every revocation and replacement of a key that the roster has."""
    request = create_roster_request(operator_directory)
    _call_as_authority(operator_directory, lambda connection: send_revocations(connection, request))


def publish_enrollments(operator_directory: Path) -> None:
    """Return once the log has each member's models and ceilings, unless its own are newer."""

    def send_enrollments(connection: ClusterConnection) -> Awaitable[api.EnrollmentResult]:
        create_request = partial(create_enroll_request, connection.config)
        return connection.call_conditionally(create_request, api.EnrollmentResult)

    _call_as_authority(operator_directory, send_enrollments)


def fetch_members(operator_directory: Path) -> dict[str, Enrollment]:
    """Return the log's newest enrollment of each name."""
    keys = _call_as_authority(
        operator_directory, lambda connection: connection.call_leader(api.GetKeys(), api.Keys)
    )
    return {member.name: member for member in keys.members}


def fetch_allowlist(operator_directory: Path) -> Allowlist | None:
    """Ask each replica once, and return the leader's list, or None if no leader answers."""

    def query_replicas(connection: ClusterConnection) -> Awaitable[list[api.Keys | str]]:
        return connection.query_replicas(
            lambda replica_id: connection.call_replica(replica_id, api.GetKeys(), api.Keys),
            TIMEOUTS.status_seconds,
        )

    results = _call_as_authority(operator_directory, query_replicas)
    return next((item.allowlist for item in results if isinstance(item, api.Keys)), None)


def _call_as_authority(
    operator_directory: Path, call: Callable[[ClusterConnection], Awaitable[Result]]
) -> Result:
    async def connect_and_call() -> Result:
        config = load_authority_config(operator_directory)
        with closing(ClusterConnection(config, REVOCATION_TIMEOUT_SECONDS)) as connection:
            return await call(connection)

    with asyncio.Runner(loop_factory=DaemonResolverLoop) as runner:
        return runner.run(connect_and_call())
