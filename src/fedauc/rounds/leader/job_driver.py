"""The boundary between the rounds of a job and the type of job that gives their sums a meaning.

JobDriver.create_request   the base version -> the screening vectors and the sum's scale
SumRound.run               collects the updates, and screens and opens their sum
JobDriver.apply_sum        the opened sum -> the next round's snapshot
JobDriver.create_record    the round's log record, while members work on the next round
"""

from typing import Protocol

from fedauc.rounds.leader.driver import PhaseTimer, Steps
from fedauc.rounds.leader.sum_round import SumRequest, SumResult
from fedauc.rounds.messages.worker_messages import RoundMessage
from fedauc.rounds.state.records import Record
from fedauc.training.contract.interface import Snapshot


class JobDriver(Protocol):
    """Serves one epoch. A subclass may inherit the last two methods."""

    def load_state(self, snapshot: Snapshot) -> Steps[None]:
        """Resume from committed state, of which `snapshot` is the newest."""

    def create_request(self) -> Steps[SumRequest]:
        """Prepare the round after the newest snapshot, which may not be committed yet."""

    def apply_sum(self, result: SumResult, timer: PhaseTimer) -> Steps[Snapshot | None]:
        """Return None if the sum adds no version."""

    def create_record(self, result: SumResult, timer: PhaseTimer) -> Steps[Record | None]:
        """Runs beside the next `create_request`. Only a `VersionCommitted` continues the epoch."""

    def get_fallback_record(self) -> Record | None:
        """Return the record that ends the job instead of a round's `TrainingError`, if any."""
        return None

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        """Take a worker's result, unless it answers no open request of this driver."""
        return
