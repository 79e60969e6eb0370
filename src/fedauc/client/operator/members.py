"""Combines what the leader has seen of the members with what the authority's directory holds."""

import asyncio
import logging

from msgspec.structs import replace

from fedauc.client.operator.connection import ClusterConnection
from fedauc.deployment.authority_directory import AUTHORITY_KEY_FILE
from fedauc.deployment.renewals import sign_renewals
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError, describe_error
from fedauc.pki.renewal import RenewalRequest
from fedauc.protocol import operator_messages as api

logger = logging.getLogger(__name__)


async def list_members(connection: ClusterConnection) -> list[api.MemberSummary]:
    """The roster adds the members that have never connected, with their expiry."""
    summaries = await connection.call_leader(api.ListMembers(), list[api.MemberSummary])
    members, roster = (
        {item.name: item for item in summaries},
        load_roster(connection.config.directory),
    )
    identities = (item.identity for item in roster.certificates)
    expiries = {item.name: item.expires_at for item in identities if item.role == "member"}
    for name in roster.members:
        if (member := members.get(name) or api.MemberSummary(name)).expires_at is None:
            members[name] = replace(member, expires_at=expiries.get(name))
    return [members[name] for name in sorted(members)]


async def renew_certificates(connection: ClusterConnection) -> None:
    """Sign the queued requests, if this is the authority. After a failure they stay queued."""
    directory = connection.config.directory
    if not (directory / AUTHORITY_KEY_FILE).exists():
        return
    try:
        requests = await connection.call_leader(api.ListRenewals(), dict[str, RenewalRequest])
        if requests:
            certificates = await asyncio.to_thread(sign_renewals, directory, requests)
            await connection.call_leader(api.PutRenewals(certificates), type(None))
    except (FedaucError, OSError) as error:
        logger.warning("cannot renew the members' certificates: %s", describe_error(error))
