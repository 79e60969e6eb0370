"""The running jobs' quorums as committed state predicts them, so that followers can judge too."""

from contextlib import suppress

import numpy as np

from fedauc.errors import FedaucError
from fedauc.protocol.operator_messages import Job
from fedauc.rounds.coordinator import Coordinator
from fedauc.rounds.quorum import Quorum


class ExpectedQuorum:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._state = coordinator, coordinator.state
        self._applied_index = 0  # For which `_quorums` holds.
        # With the cluster's roster index of each of the job's member indexes.
        self._quorums: list[tuple[Job, Quorum, list[int]]] = []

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
            if declines := self._coordinator.get_job_status(job).declined_members:  # On the leader.
                is_present[[roster[index].name in declines for index in indexes]] = False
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
        state, record = model.state, model.archive.read_job(job)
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
