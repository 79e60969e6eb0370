"""What a replica has last seen of each certificate's holder. No decision of the log depends on it.

Members dial every replica, and replicas exchange all other contacts, so each knows the certificates
that are really in use. The file is a cache: without it, a holder is unknown until it connects.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from itertools import takewhile
from typing import Any

import msgspec
from msgspec.structs import replace

from fedauc.coordinator.monitoring.contact_messages import Contact, DeliverRenewals
from fedauc.coordinator.monitoring.health import MemberBits
from fedauc.coordinator.peers.connections import Peers, Topic
from fedauc.deployment.config import ReplicaConfig
from fedauc.errors import escape_text
from fedauc.files import write_private_file
from fedauc.pki.allowlist import Allowlist, describe_revocation
from fedauc.pki.certificates import is_ephemeral
from fedauc.pki.identity import Identity, Role
from fedauc.pki.renewal import RenewalRequest
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_messages import CertificateExpiry, MemberSummary, ServingGroup
from fedauc.protocol.promoted_model import ServedModel
from fedauc.rounds.policy.quorum import join_names
from fedauc.rounds.state.replicated_state import ClusterState

CONTACTS_FILE = "contacts-1.json"  # The name has the format version.
WARNING_SECONDS = 30 * 86_400
REFRESH_SECONDS = 5.0
SAVE_SECONDS = 600.0
MAX_SERVING_GROUP_COUNT = 32  # Per model.

logger = logging.getLogger(__name__)


class Contacts:
    def __init__(
        self,
        config: ReplicaConfig,
        state: ClusterState,
        peers: Peers,
        get_member_bits: Callable[[], MemberBits | None],
        deliver_renewals: Callable[[DeliverRenewals], None],
    ) -> None:
        self._config, self._state, self._peers = config, state, peers
        self._get_member_bits, self._deliver_renewals = get_member_bits, deliver_renewals
        self._path = config.directory / CONTACTS_FILE
        self._contacts: defaultdict[Role, dict[str, Contact]] = defaultdict(dict)
        self._connected_names: set[str] = set()
        self._refresh_time = 0.0  # Of `_connected_names`.
        self._expiries: tuple[Allowlist, list[CertificateExpiry]] | None = None  # With its input.
        self._serving_groups: list[ServingGroup] | None = None
        try:
            self._merge_contacts(msgspec.json.decode(self._path.read_bytes(), type=list[Contact]))
        except (OSError, ValueError, msgspec.DecodeError):
            logger.debug("%s is absent or damaged", self._path)
        peers.handlers[Topic.CONTACTS] = lambda _, data: self._merge_contacts(
            msgspec.msgpack.decode(data, type=list[Contact])
        )
        peers.handlers[Topic.RENEWALS] = lambda _, data: self._store_renewals(
            msgspec.msgpack.decode(data, type=dict[str, bytes])
        )

    async def run(self) -> None:
        save_time = time.monotonic()
        try:
            while True:
                self._exchange_contacts()
                self._refresh_members()
                if time.monotonic() > save_time + SAVE_SECONDS:
                    save_time = time.monotonic()
                    await asyncio.to_thread(self._save_file, self._list_contacts(self._contacts))
                await asyncio.sleep(REFRESH_SECONDS)
        finally:
            self._save_file(self._list_contacts(self._contacts))

    def create_handlers(self) -> dict[type, Callable[[Any], object]]:
        return {
            api.ListMembers: lambda request: self._list_members(),
            api.ListRenewals: lambda request: self._list_renewal_requests(),
            api.PutRenewals: lambda request: self._put_renewals(request.certificates),
        }

    def record_control_connection(self, identity: Identity) -> None:
        """A replica's own report takes precedence, because its connections outlive a renewal."""
        if identity.role != "member" and not is_ephemeral(identity):
            connected_at = 0.0 if identity.role == "replica" else time.time()
            self._merge_contacts([Contact(identity, connected_at)])

    def list_replicas(self) -> list[Identity]:
        return [contact.identity for contact in self._sort_by_expiry("replica")]

    def record_member(self, contact: Contact) -> None:
        """Take a worker's report of a connection, a refusal or a renewal request."""
        name, members = contact.identity.name, self._contacts["member"]
        known = members.get(name) or Contact(contact.identity)
        if contact.refusal and contact.refusal != known.refusal:
            logger.warning("%s", escape_text(f"refused member {name!r}: {contact.refusal}"))
        if contact.refusal and self._state.allowlist.describe_refusal(contact.identity):
            contact = replace(known, refusal=contact.refusal)  # A later key may be in use.
        elif contact.identity == known.identity:
            request = contact.renewal_request or known.renewal_request
            is_answered = _get_requested_key(request) == _get_requested_key(known.renewal_request)
            certificate = known.renewed_certificate if is_answered else b""
            if contact.renewal_request and certificate:
                self._deliver_renewals(DeliverRenewals({name: certificate}))
            contact = replace(contact, renewal_request=request, renewed_certificate=certificate)
        served_models = known.served_models | contact.served_models
        members[name] = replace(
            contact,
            connected_at=contact.connected_at or known.connected_at,
            served_models={key: x for key, x in served_models.items() if key in self._state.models},
        )
        self._expiries = self._serving_groups = None

    def list_serving_groups(self) -> list[ServingGroup]:
        if self._serving_groups is None:
            self._serving_groups, contacts = [], self._contacts["member"]
            for model_name, model in self._state.models.items():
                groups: dict[ServedModel | None, list[str]] = defaultdict(list)
                for name in model.list_active_members():
                    contact = contacts.get(name)
                    groups[contact.served_models.get(model_name) if contact else None].append(name)
                items = sorted(groups.items(), key=lambda item: -len(item[1]))
                self._serving_groups += [
                    ServingGroup(model_name, served, len(names), join_names(names))
                    for served, names in items[:MAX_SERVING_GROUP_COUNT]
                ]
        return self._serving_groups

    def _list_members(self) -> list[MemberSummary]:
        self._refresh_members()
        contacts, state = self._contacts["member"], self._state
        summaries = {name: self._summarize_member(contact) for name, contact in contacts.items()}
        for member in state.roster:
            is_revoked = member.name in state.revoked_members
            refusal = describe_revocation(member.create_identity()) if is_revoked else ""
            summaries.setdefault(member.name, MemberSummary(member.name, refusal=refusal))
            models = list(member.list_models())
            summaries[member.name] = msgspec.structs.replace(summaries[member.name], models=models)
        return [summaries[name] for name in sorted(summaries)]

    def _list_renewal_requests(self) -> dict[str, RenewalRequest]:
        """Return the unanswered requests that are most urgent."""
        requests = [
            (contact.identity.name, contact.renewal_request)
            for contact in self._sort_by_expiry("member")
            if contact.renewal_request and not contact.renewed_certificate
            if contact.identity.expires_at > time.time()
        ]
        return dict(requests[: api.MAX_RENEWAL_COUNT])

    def _put_renewals(self, certificates: dict[str, bytes]) -> None:
        self._store_renewals(certificates)
        self._send_to_peers(certificates, Topic.RENEWALS)

    def _exchange_contacts(self) -> None:
        """Date no contact after now, because a wrong clock's would hide each later certificate."""
        now = time.time()
        for contact in self._list_contacts(self._contacts.keys() - {"member"}):
            by_name = self._contacts[contact.identity.role]
            connected_at = min(contact.connected_at, now)
            by_name[contact.identity.name] = replace(contact, connected_at=connected_at)
        self._merge_contacts([Contact(self._config.credentials.identity, now)])
        self._send_to_peers(self._list_contacts(self._contacts.keys() - {"member"}), Topic.CONTACTS)

    def _send_to_peers(self, value: object, topic: Topic) -> None:
        data = msgspec.msgpack.encode(value)
        for peer_id in self._peers.peer_ids:
            self._peers.send(peer_id, data, topic)

    def _store_renewals(self, certificates: dict[str, bytes]) -> None:
        """A member that is not connected gets its certificate when it repeats its request."""
        members = self._contacts["member"]
        for name in certificates.keys() & members.keys():
            if members[name].renewal_request:
                members[name] = replace(members[name], renewed_certificate=certificates[name])
        self._deliver_renewals(DeliverRenewals(certificates))

    def list_expiries(self) -> list[CertificateExpiry]:
        allowlist = self._state.allowlist
        if self._expiries is None or self._expiries[0] is not allowlist:
            expiries = filter(None, map(self._find_first_expiry, sorted(self._contacts)))
            self._expiries = allowlist, list(expiries)
        return self._expiries[1]

    def list_warnings(self) -> list[str]:
        return [item.warning for item in self.list_expiries() if item.warning]

    def _find_first_expiry(self, role: Role) -> CertificateExpiry | None:
        identities = (contact.identity for contact in self._sort_by_expiry(role))
        if (first := next(identities, None)) is None:
            return None
        deadline, warning = time.time() + WARNING_SECONDS, ""
        if first.expires_at < deadline:
            others = takewhile(lambda identity: identity.expires_at < deadline, identities)
            names = join_names([identity.name for identity in (first, *others)])
            remedy = "see `fedauc members`" if role == "member" else "run `fedauc enroll`"
            warning = (
                f"{role} certificates expire from "
                f"{datetime.fromtimestamp(first.expires_at, UTC):%Y-%m-%d} on: {names}; {remedy}"
            )
        return CertificateExpiry(role, first.expires_at, warning)

    def _sort_by_expiry(self, role: Role) -> Iterable[Contact]:
        """Omit the keys that are revoked or replaced, and the replicas that were removed."""
        contacts = sorted(self._contacts[role].values(), key=lambda item: item.identity.expires_at)
        if role == "replica":
            replica_ids = self._config.get_generation().replica_ids
            return (item for item in contacts if int(item.identity.name) in replica_ids)
        allowlist = self._state.allowlist
        return (item for item in contacts if not allowlist.describe_refusal(item.identity))

    def _summarize_member(self, contact: Contact) -> MemberSummary:
        identity, refusal = contact.identity, ""
        if not (is_connected := identity.name in self._connected_names):
            refusal = contact.refusal or self._state.allowlist.describe_refusal(identity)
            if identity.expires_at < time.time():
                refusal = refusal or "its certificate has expired"
        renewal = "signed" if contact.renewed_certificate else "requested"
        return MemberSummary(
            identity.name,
            contact.release,
            is_connected,
            self._refresh_time if is_connected else contact.connected_at or None,
            refusal,
            identity.expires_at,
            renewal if contact.renewal_request else "",
            served_models=contact.served_models,
        )

    def _refresh_members(self) -> None:
        self._expiries = self._serving_groups = None  # They depend on the time and the roster.
        if (bits := self._get_member_bits()) is None:
            return
        digits = reversed(f"{bits.heard:b}")
        pairs = zip(self._state.roster, digits, strict=False)
        self._connected_names = {*bits.unlisted, *(item.name for item, bit in pairs if bit == "1")}
        self._refresh_time, members = time.time(), self._contacts["member"]
        for name in self._connected_names & members.keys():
            members[name] = replace(members[name], connected_at=self._refresh_time)

    def _merge_contacts(self, contacts: list[Contact]) -> None:
        for contact in contacts:
            by_name = self._contacts[contact.identity.role]
            if by_name.get(contact.identity.name, contact).connected_at <= contact.connected_at:
                by_name[contact.identity.name], self._expiries = contact, None

    def _list_contacts(self, roles: Iterable[Role]) -> list[Contact]:
        return [contact for role in roles for contact in self._contacts[role].values()]

    def _save_file(self, contacts: list[Contact]) -> None:
        try:
            write_private_file(self._path, msgspec.json.encode(contacts))
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)


def _get_requested_key(request: RenewalRequest | None) -> bytes:
    return request.public_key if request else b""
