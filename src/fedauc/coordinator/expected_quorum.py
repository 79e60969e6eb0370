"""The running job's quorum as committed state predicts it, so that followers can judge it too.

The result must not depend on the replica's role: a replica that is unreachable only while it leads
would receive the leadership back after each handover.
"""

import numpy as np

from fedauc.coordinator.health import pack_bits
from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import Job
from fedauc.rounds.coordinator import Coordinator
from fedauc.rounds.quorum import Quorum


class ExpectedQuorum:
    def __init__(self, coordinator: Coordinator) -> None:
        self._state, self._archive = coordinator.state, coordinator.archive
        self._cached: tuple[int, Quorum] | None = None  # With the applied index.

    def rank_members(self, member_bits: int) -> int:
        """Return 0 for no quorum, 1 for one that needs members that have declined, and else 2.

        A member may have resumed since its decline, which only the next version shows.
        """
        if not self.is_quorum(member_bits):
            return 0
        if not (names := self._state.declined_members):
            return 2
        roster = self._state.roster
        declined_bits = pack_bits(index for index, item in enumerate(roster) if item.name in names)
        return 1 + self.is_quorum(member_bits & ~declined_bits)

    def is_quorum(self, member_bits: int) -> bool:
        """Bit i stands for the member with roster index i. Without a running job, return False."""
        if (job := self._state.get_running_job()) is None:
            return False
        if self._cached is None or self._cached[0] != self._state.applied_index:
            try:
                self._cached = self._state.applied_index, self._create_quorum(job)
            except FedaucError:  # The job's entry awaits a repair, or has an earlier format.
                return False
        quorum = self._cached[1]
        member_count = len(quorum.is_member)
        data = member_bits.to_bytes(max(member_bits.bit_length(), member_count) // 8 + 1, "little")
        is_set = np.unpackbits(np.frombuffer(data, np.uint8), count=member_count, bitorder="little")
        return quorum.find_shortfall(is_set.astype(np.bool_)) is None

    def _create_quorum(self, job: Job) -> Quorum:
        """Each member is expected to declare what it did last, or else its ceilings."""
        state, record = self._state, self._archive.read_job(job)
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
