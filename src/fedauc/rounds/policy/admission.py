"""A leader judges a certificate by every key change in its log, whether or not it is committed.

So a revocation takes effect at its append, and no later entry is from the operator that it covers.
A replica that has not yet applied its log uses the list that it stored before its restart.
"""

from fedauc.pki.allowlist import Allowlist, create_key_change
from fedauc.pki.identity import Identity
from fedauc.rounds.state.records import AllowlistRecord, CertificatesRevoked, KeyChanged
from fedauc.rounds.state.replicated_state import ClusterState, apply_allowlist_record


class Admission:
    def __init__(
        self, state: ClusterState, stored_allowlist: Allowlist, legacy_serials: frozenset[int]
    ) -> None:
        self.has_applied_log = False  # Whether `state` has reached a commit index since the start.
        self._state, self._stored_allowlist = state, stored_allowlist
        self._legacy_serials = legacy_serials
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
            allowlist = committed.add_serials(self._legacy_serials)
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
        """Return the records that the leader must propose now."""
        records: list[AllowlistRecord] = []
        identities, self._new_keys = self._new_keys, {}
        if new_keys := list(filter(self.get_allowlist().is_new_key, identities)):
            records.append(KeyChanged(list(map(create_key_change, new_keys))))
        # An earlier release could stop before it had logged a serial of its file.
        self._legacy_serials -= self._state.allowlist.revoked_serials
        if self._legacy_serials and not self._proposals:
            records.append(CertificatesRevoked(sorted(self._legacy_serials)))
        return records
