"""A leader judges a certificate by every key change in its log, whether or not it is committed.

So a revocation takes effect at its append, and no later entry is from the operator that it covers.
A replica that has not yet applied its log uses the list that it stored before its restart.

A log can lack revocations that the replica knows: after a restore, or if an earlier release stopped
before it had logged them. These *required* ones apply from the start, and a leader commits them.
"""

from collections.abc import Sequence
from functools import reduce

from msgspec.structs import replace

from fedauc.pki.allowlist import NO_KEY, Allowlist, KeyChange, create_key_change
from fedauc.pki.identity import Identity
from fedauc.rounds.state.records import AllowlistRecord, KeyChanged
from fedauc.rounds.state.replicated_state import ClusterState, apply_allowlist_record


def group_key_changes(changes: list[KeyChange]) -> list[list[KeyChange]]:
    """Return the revocations and the key restores apart, because a record is one audit event."""
    revoked_names = {(item.role, item.name) for item in changes if item.is_revocation}
    revocations: list[KeyChange] = []
    restores: list[KeyChange] = []
    for item in changes:
        retires_revoked_key = item.token == NO_KEY and (item.role, item.name) in revoked_names
        (revocations if item.is_revocation or retires_revoked_key else restores).append(item)
    return list(filter(None, [revocations, restores]))


class Admission:
    def __init__(
        self,
        state: ClusterState,
        stored_allowlist: Allowlist,
        required_records: Sequence[AllowlistRecord],
    ) -> None:
        self.has_applied_log = False  # Whether `state` has reached a commit index since the start.
        self._state, self._stored_allowlist = state, stored_allowlist
        self._required_records = required_records
        self._proposals: dict[int, AllowlistRecord] = {}  # By log index.
        self._new_keys: dict[Identity, None] = {}  # An ordered set.
        self._cached: tuple[Allowlist, Allowlist] | None = (
            None  # The committed one, and the result.
        )

    def get_committed_allowlist(self) -> Allowlist:
        return self._state.allowlist if self.has_applied_log else self._stored_allowlist

    def get_allowlist(self) -> Allowlist:
        """Return the same object until the list changes."""
        committed = self.get_committed_allowlist()
        if self._cached is None or self._cached[0] is not committed:
            allowlist = reduce(apply_allowlist_record, self._required_records, committed)
            for index, record in list(self._proposals.items()):
                if index <= self._state.applied_index:
                    del self._proposals[index]
                else:
                    allowlist = apply_allowlist_record(allowlist, record)
            self._cached = committed, allowlist
        return self._cached[1]

    def add_proposal(self, index: int, record: AllowlistRecord) -> None:
        self._proposals[index], self._cached = record, None

    def end_term(self) -> None:
        if self._proposals:
            self._proposals, self._cached = {}, None

    def present_certificate(self, identity: Identity) -> None:
        """Record that the holder of the certificate's key has connected."""
        if self.get_allowlist().is_new_key(identity):
            self._new_keys[identity] = None

    def pop_records(self) -> list[AllowlistRecord]:
        """Return the records of new keys, which a serving leader must propose now."""
        identities, self._new_keys = self._new_keys, {}
        new_keys = list(filter(self.get_allowlist().is_new_key, identities))
        return [KeyChanged(list(map(create_key_change, new_keys)))] if new_keys else []

    def list_missing_records(self) -> list[AllowlistRecord]:
        """Return what a leader that has applied its log must propose of the required records."""
        if any(index > self._state.applied_index for index in self._proposals):
            return []
        allowlist = self._state.allowlist
        records: list[AllowlistRecord] = []
        for record in self._required_records:
            if isinstance(record, KeyChanged):
                changes = list(filter(allowlist.is_changed_by, record.changes))
                records += [replace(record, changes=item) for item in group_key_changes(changes)]
            elif serials := set(record.serials) - allowlist.revoked_serials:
                records.append(replace(record, serials=sorted(serials)))
        self._required_records = records
        return records
