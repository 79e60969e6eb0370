"""The running job's quorum as committed state predicts it, so that followers can judge it too."""

import numpy as np

from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import Job
from fedauc.rounds.coordinator import Coordinator
from fedauc.rounds.quorum import Quorum


class ExpectedQuorum:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._state, self._archive = coordinator.state, coordinator.archive
        self._cached: tuple[int, Quorum] | None = None  # With the applied index.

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
        if declines := self._coordinator.get_job_status(
            job
        ).declined_members:  # Only on the leader.
            is_set[[item.name in declines for item in self._state.roster[:member_count]]] = 0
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
