"""The next generation's replicas are the current one's, with the roster's pending changes.

`enroll` and `revoke` record a change, and `reconfigure` clears it once a generation has it.
A replica's key is valid exactly while the generation or a pending change names it. That is derived
and never stored, so no cancelled or interrupted command leaves a key in a wrong state.
"""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import MAX_REPLICA_ID, OperatorConfig, ReplicaAddress
from fedauc.deployment.roster import Roster, edit_roster
from fedauc.pki.generation_pin import format_key_digest
from fedauc.pki.identity import Identity
from fedauc.replication.contract.generation import Generation, Voter


def list_next_voters(roster: Roster, generation: Generation) -> list[Voter]:
    voters = {voter.replica_id: voter for voter in generation.voters}
    changed = voters | list_pending_changes(roster, generation)
    return [voter for _, voter in sorted(changed.items()) if voter]


def list_pending_changes(roster: Roster, generation: Generation) -> dict[int, Voter | None]:
    """Return the changes that `generation` lacks. None removes the replica."""
    return {
        replica_id: voter
        for replica_id, voter in roster.replica_changes.items()
        if not is_change_applied(replica_id, voter, generation.voters)
    }


def is_change_applied(replica_id: int, change: Voter | None, voters: Iterable[Voter]) -> bool:
    voter = next((item for item in voters if item.replica_id == replica_id), None)
    return change == (voter and msgspec.structs.replace(voter, voter_id=""))


def list_revoked_tokens(roster: Roster, generation: Generation) -> set[int]:
    """Return the tokens of the roster's replica keys that no replica may use."""
    changes = list_pending_changes(roster, generation)
    voters = [voter for voter in generation.voters if changes.get(voter.replica_id, voter)]
    key_digests = {voter.key_digest for voter in (*voters, *filter(None, changes.values()))}
    # Generation 0 names no key. A key with `replaced_tokens` was enrolled for a later generation.
    initial_names = {str(voter.replica_id) for voter in voters if not voter.key_digest}
    identities = [item.identity for item in roster.certificates if item.identity.role == "replica"]
    return {item.key_token for item in identities} - {
        item.key_token
        for item in identities
        if format_key_digest(item) in key_digests
        or (item.name in initial_names and not item.replaced_tokens)
    }


def find_initial_key(roster: Roster, replica_id: int) -> str:
    """Return the digest of the replica's key in generation 0, or "" if the roster lacks it."""
    identities = [item.identity for item in roster.list_certificates("replica", str(replica_id))]
    for identity in reversed(identities):
        if not (identity.replaced_tokens or roster.allowlist.is_revoked(identity)):
            return format_key_digest(identity)
    return ""


def list_next_addresses(roster: Roster, operator: OperatorConfig) -> dict[int, ReplicaAddress]:
    voters = list_next_voters(roster, operator.get_generation())
    return {voter.replica_id: operator.get_address(voter) for voter in voters}


def is_initial_address(operator: OperatorConfig, replica_id: int, address: ReplicaAddress) -> bool:
    """For such an address each party keeps its own TOML entry, which may name a local proxy."""
    return operator.replicas[replica_id : replica_id + 1] == [address]


def select_address(
    roster: Roster, operator: OperatorConfig, applicant: Applicant
) -> ReplicaAddress:
    """Return the requested address of a replica, or else its most recent one."""
    if applicant.name not in map(str, range(MAX_REPLICA_ID + 1)):
        raise ProvisioningError(
            f"a replica's name is its id, 0 to {MAX_REPLICA_ID}; got {applicant.name!r}"
        )
    replica_id, addresses = int(applicant.name), list_next_addresses(roster, operator)
    removed = {id_: operator.get_address(voter) for id_, voter in roster.removed_replicas.items()}
    known = dict(enumerate(operator.replicas)) | removed | addresses
    if not (address := applicant.replica_address or known.get(replica_id)):
        raise ProvisioningError(f"the new replica {replica_id} requires --address HOST[:PORT]")
    validate_addresses(list((addresses | {replica_id: address}).values()))
    return address


def record_enrollment(
    roster: Roster, operator: OperatorConfig, identity: Identity, address: ReplicaAddress
) -> None:
    """Record a change, except for a renewal or `init`. The roster lacks `identity` so far."""
    replica_id, certificates = (
        int(identity.name),
        roster.list_certificates("replica", identity.name),
    )
    has_new_key = bool(certificates) and identity.first_serial is None
    if has_new_key or address != list_next_addresses(roster, operator).get(replica_id):
        is_initial = is_initial_address(operator, replica_id, address)
        fields = {} if is_initial else msgspec.to_builtins(address)
        voter = Voter(replica_id, "", format_key_digest(identity), fields)
        roster.replica_changes[replica_id] = voter
        roster.change_generation_numbers[replica_id] = operator.get_generation().number


def record_removal(operator: OperatorConfig, name: str) -> None:
    generation = operator.get_generation()
    with edit_roster(operator.directory) as roster:
        voters = {str(voter.replica_id): voter for voter in list_next_voters(roster, generation)}
        if name not in voters and not roster.list_certificates("replica", name):
            raise ProvisioningError(
                f"there is no replica {name!r}; the ids are {', '.join(voters)}"
            )
        if list(voters) == [name]:
            raise ProvisioningError(
                f"replica {name} is the only one; replace it with `fedauc enroll --role replica "
                "--output` and `fedauc reconfigure`"
            )
        roster.replica_changes[int(name)] = None
        roster.change_generation_numbers[int(name)] = generation.number
        if name in voters:
            roster.removed_replicas[int(name)] = voters[name]


def cancel_changes(operator_directory: Path, replica_ids: Iterable[int] | None = None) -> None:
    """Drop the changes of `replica_ids`, or all."""
    with edit_roster(operator_directory) as roster:
        for replica_id in list(roster.replica_changes) if replica_ids is None else replica_ids:
            roster.replica_changes.pop(replica_id, None)


def complete_changes(operator_directory: Path, generation: Generation) -> None:
    """Clear the changes that `generation` has, and remember its addresses."""
    with edit_roster(operator_directory) as roster:
        roster.replica_changes = list_pending_changes(roster, generation)
        roster.removed_replicas |= {voter.replica_id: voter for voter in generation.voters}


def validate_addresses(replicas: list[ReplicaAddress]) -> None:
    endpoints = set()
    for replica in replicas:
        try:
            msgspec.convert(msgspec.to_builtins(replica), ReplicaAddress)
        except msgspec.ValidationError as error:
            raise ProvisioningError(f"invalid replica address {replica}: {error}") from error
        for port in (replica.member_port, replica.control_port, replica.dashboard_port):
            if (replica.host, port) in endpoints:
                raise ProvisioningError(f"port {port} on {replica.host} is assigned twice")
            endpoints.add((replica.host, port))
