"""What the leader of a training job and the leader of an evaluation have in common.

An `EpochLeader` serves one epoch. It is built from committed state alone, and is discarded when
leadership changes, a worker, the helper or the screener fails, or the job ends.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable

from fedauc.protocol.operator_messages import Job, JobStatus
from fedauc.rounds.leader.driver import Steps
from fedauc.rounds.leader.epochs import Epochs
from fedauc.rounds.leader.participation_tracker import ParticipationTracker
from fedauc.rounds.leader.sum_round import SumContext, SumRound
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.role_messages import RoleResult
from fedauc.rounds.messages.worker_messages import OpenRound, RoundMessage, SetHelperKey
from fedauc.rounds.state.model_state import ModelState
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import UpdateRecord


class EpochLeader(ABC):
    """A subclass's constructor sets `_round` and `_steps`."""

    _round: SumRound  # The newest one.
    _steps: Steps[None]

    def __init__(
        self,
        environment: Environment,
        state: ModelState,
        reader: RecordReader,
        epochs: Epochs,
        stage_updates: Callable[[list[UpdateRecord]], None],
    ) -> None:
        self._environment, self._epochs = environment, epochs
        self._state = state  # The only source of the job and of its chain of versions.
        self._job = job = reader.read_job(state.jobs[-1])
        self._names = names = {index: name for name, index in job.members.items()}
        self.participation = ParticipationTracker(environment, state, job)
        self._context = SumContext(environment, epochs, self.participation, names, stage_updates)
        self.deadline = math.inf  # When `advance_state` must be called next, at the latest.

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        self._round.handle_message(worker_index, message)

    @abstractmethod
    def handle_role_result(self, message: RoleResult) -> None: ...

    def advance_state(self) -> None:
        """Do what is due. Raises `TrainingError` if the job cannot continue."""
        self.deadline = next(self._steps, math.inf)

    def close(self) -> None:
        """End the generators, whose frames would keep this epoch's memory in a reference cycle."""
        self._steps.close()

    def list_epoch_messages(self) -> list[SetHelperKey | OpenRound]:
        """Return what a new worker host needs to join the epoch."""
        announcement = self._round.announcement if self._round.is_collecting else None
        return [message for message in (self._epochs.key_message, announcement) if message]

    def get_status(self, job: Job) -> JobStatus:
        return self.participation.get_status(job, self._round.is_collecting)
