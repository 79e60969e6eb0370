"""The running jobs' quorums as committed state predicts them, so that followers can judge too.

All replicas judge by the same inputs, or else each would be healthy only while it does not lead.
Only the leader knows who declines a job now, so the replicas flood its newest list.
"""

from collections import deque
from contextlib import suppress

import msgspec
import numpy as np

from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import Job
from fedauc.rounds.policy.quorum import Quorum
from fedauc.rounds.replica.coordinator import Coordinator

# The leader uses its list this many intervals late, so that it never resigns to an uninformed peer.
LEADER_DELAY_INTERVALS = 2


class _Declines(msgspec.Struct, frozen=True, array_like=True):
    position: tuple[int, int] = (0, 0)  # The author's term, and a sequence number.
    member_bits: dict[int, bytes] = {}  # By job ID. Bit i stands for the job's member index i.


class ExpectedQuorum:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._state = coordinator, coordinator.state
        self._applied_index = 0  # For which `_quorums` holds.
        # With the cluster's roster index of each of the job's member indexes.
        self._quorums: list[tuple[Job, Quorum, list[int]]] = []
        self._declines = deque([_Declines()], LEADER_DELAY_INTERVALS + 1)  # The first is in use.

    def create_declines_message(self) -> bytes:
        """Return what each peer's `handle_declines` needs. Call this once per interval."""
        if term := self._coordinator.serving_term:
            member_bits = {}
            for model in self._state.models.values():
                job = model.get_running_job()
                if job and (names := self._coordinator.get_job_status(job).declined_members):
                    flags = np.array([item.name in names for item in model.roster])
                    member_bits[job.job_id] = np.packbits(flags).tobytes()
            self._declines.append(
                _Declines((term, self._declines[-1].position[1] + 1), member_bits)
            )
        return msgspec.msgpack.encode(self._declines[-1])

    def handle_declines(self, peer_id: int, data: bytes) -> None:
        declines = msgspec.msgpack.decode(data, type=_Declines)
        if declines.position > self._declines[-1].position:
            self._declines.clear()
            self._declines.append(declines)

    def count_quorums(self, member_bits: int) -> int:
        """Return how many running jobs have a quorum. Bit i stands for roster index i."""
        roster = self._state.roster
        if self._applied_index != self._state.applied_index:
            self._create_quorums()
        data = member_bits.to_bytes(max(member_bits.bit_length(), len(roster)) // 8 + 1, "little")
        is_set = np.unpackbits(np.frombuffer(data, np.uint8), bitorder="little").astype(np.bool_)
        count = 0
        for job, quorum, indexes in self._quorums:
            is_present = is_set[indexes]
            if bits := self._declines[0].member_bits.get(job.job_id):
                is_present &= np.unpackbits(np.frombuffer(bits, np.uint8), count=len(indexes)) == 0
            count += quorum.find_shortfall(is_present) is None
        return count

    def _create_quorums(self) -> None:
        self._applied_index, self._quorums = self._state.applied_index, []
        indexes = {member.name: index for index, member in enumerate(self._state.roster)}
        for model in self._state.models.values():
            if job := model.get_running_job():
                with suppress(FedaucError):  # Its entry awaits a repair, or has an earlier format.
                    quorum = self._create_quorum(job)
                    members = model.roster[: len(quorum.is_member)]
                    self._quorums.append((job, quorum, [indexes[item.name] for item in members]))

    def _create_quorum(self, job: Job) -> Quorum:
        """Each member is expected to declare what it did last, or else its ceilings."""
        model = self._coordinator.get_model(job.model_name)
        state, record = model.state, model.record_reader.read_job(job)
        ceilings, usual_counts = record.plan.row_ceilings, state.usual_row_counts
        quorum = Quorum(record.spec, ceilings, record.members, usual_counts)
        names = record.members.keys() & state.list_active_members().keys()
        indexes = [record.members[name] for name in names]
        quorum.set_members(indexes)
        row_counts = [
            update.row_counts
            if (update := state.accepted.get(index)) and update.job_id == job.job_id
            else usual_counts.get(index) or ceilings[index] or (1, 1)
            for index in indexes
        ]
        quorum.declare_row_counts(
            np.array(indexes, np.int64), np.array(row_counts, np.int64).reshape(-1, 2)
        )
        return quorum
