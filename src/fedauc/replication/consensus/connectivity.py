"""Determines which replicas can win an election, so that a leader resigns only to those.

Followers do not otherwise exchange messages. While a replica is impaired, or a leader waits for
the archive, it and the replicas within two hops send probes. Probes change no term, crash vector
or log, so safety does not depend on them.
Two replicas are *linked* if each receives the other's probes and neither disk is slow.

Any two majorities intersect, so a leader and an electable replica are linked or have a linked peer
in common. A handover therefore needs at most one intermediate leader.
"""

from fedauc.replication.consensus.messages import Message, Probe
from fedauc.replication.consensus.quorum import Trust, is_quorum
from fedauc.replication.consensus.state import ReplicaState
from fedauc.replication.contract.interface import HEARTBEATS_PER_TIMEOUT

_MAX_HOP_COUNT = 2
_PROBE_LIFETIME_TIMEOUTS = 2


class Connectivity:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._lifetime_seconds = _PROBE_LIFETIME_TIMEOUTS * state.election_timeout_seconds
        self._probes: dict[int, Probe] = {}
        self._messages: dict[int, tuple[float, Message]] = {}  # Of `_probes`, with arrival times.
        self._sent_probe: Probe | None = None
        self._send_time = self._unimpaired_time = 0.0

    def handle_probe(self, peer_id: int, message: Message, probe: Probe) -> None:
        self._probes[peer_id], self._messages[peer_id] = probe, (self._state.now, message)

    def handle_tick(self, awaits_archive: bool) -> None:
        state = self._state
        for peer_id, (arrival_time, _) in list(self._messages.items()):
            if state.now - arrival_time > self._lifetime_seconds:
                del self._probes[peer_id], self._messages[peer_id]
        if not state.impairment:
            self._unimpaired_time = state.now
        probe = self._create_probe(awaits_archive or bool(state.impairment))
        interval_seconds = state.election_timeout_seconds / HEARTBEATS_PER_TIMEOUT
        if probe and (probe != self._sent_probe or state.now - self._send_time >= interval_seconds):
            self._sent_probe, self._send_time = probe, state.now
            for peer_id in state.peer_ids:
                state.send(peer_id, probe)

    def is_electable(self, peer_id: int) -> bool:
        return peer_id in self._probes and self._probes[peer_id].is_electable

    def can_relay_handover(self, peer_id: int) -> bool:
        """Return whether this replica could lead, update the log of `peer_id` and resign to it."""
        is_successor = peer_id in self._list_linked_peers() and self.is_electable(peer_id)
        return is_successor and self._state.store.is_complete and self._has_linked_quorum()

    def list_intermediate_successors(self) -> list[int]:
        """Return the linked peers that have a successor, unless this replica has one itself."""
        # Probes from before this replica's impairment may name it, or omit its own successors.
        is_recent = self._state.now - self._unimpaired_time <= self._lifetime_seconds
        if is_recent or self._list_successors():
            return []
        return [key for key in self._list_linked_peers() if self._probes[key].successor_ids]

    def can_replace_leader(self, leader_id: int) -> bool:
        """Return whether handovers from here could reach an unimpaired replica but `leader_id`."""
        successor_ids = set(self._list_successors())
        for peer_id in set(self._list_linked_peers()) - {leader_id}:
            successor_ids.update(self._probes[peer_id].successor_ids)
        return bool(successor_ids - {leader_id})

    def _create_probe(self, may_resign: bool) -> Probe | None:
        """Return None if no replica that may resign is within `_MAX_HOP_COUNT` hops."""
        hop_counts = [probe.hop_count + 1 for probe in self._probes.values()]
        hop_count = 0 if may_resign else min(hop_counts, default=_MAX_HOP_COUNT + 1)
        if hop_count > _MAX_HOP_COUNT:
            return None
        heard_ids = self._list_heard_peers()
        return Probe(hop_count, heard_ids, self._has_linked_quorum(), self._list_successors())

    def _list_heard_peers(self) -> list[int]:
        return [] if self._state.is_disk_slow else sorted(self._probes)  # A vote needs a write.

    def _list_linked_peers(self) -> list[int]:
        own_id = self._state.replica_id
        return [key for key in self._list_heard_peers() if own_id in self._probes[key].heard_ids]

    def _has_linked_quorum(self) -> bool:
        """This replica counts as active, as the leader that resigns to it has recovered it."""
        trust_levels = [self._messages[key][1].trust for key in self._list_linked_peers()]
        return is_quorum([Trust.ACTIVE, *trust_levels], self._state.replica_count)

    def _list_successors(self) -> list[int]:
        return [
            peer_id
            for peer_id, (_, message) in self._messages.items()
            if not message.is_impaired and self.can_relay_handover(peer_id)
        ]
