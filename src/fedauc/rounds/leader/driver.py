"""The boundary between a round's masked sum and the job that gives the sum its meaning.

    JobDriver.create_request   the base version -> the screening vectors and the sum's scale
    SumRound.run               collects the updates, and screens and opens their sum
    JobDriver.apply_sum        the opened sum -> the next version's snapshot
    JobDriver.evaluate_version that snapshot -> its metrics, while members work on the next round

A method that returns `Steps` is a generator, which yields a deadline to wait. Long computations run
as tasks, so that they do not delay the log's heartbeats.
"""

import logging
import math
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics
from fedauc.errors import FedaucError, describe_error
from fedauc.masking.quantization import Vectors
from fedauc.masking.streams import KEY_BYTES
from fedauc.masking.summaries import Summaries
from fedauc.protocol.operator_messages import Promotion
from fedauc.rounds.messages.environment import Environment
from fedauc.rounds.messages.worker_messages import RoundMessage
from fedauc.training.contract.interface import OpenedSum, ScreeningPlan, Snapshot

logger = logging.getLogger(__name__)

MAX_FAILURE_LENGTH = 16_384  # An error can quote a job's settings, and its record must always fit.

Result = TypeVar("Result")
Steps = Generator[float, None, Result]


class SumRequest(NamedTuple):
    vectors: Vectors  # Their length is that of each class's vector in an update.
    gradient_norms: tuple[float, float]  # The expected norm of each class's sum.
    # Takes the updates' summaries and key indexes, whether a separate screener is live, and a
    # secret generator.
    plan_sum: Callable[[Summaries, NDArray[np.int64], bool, np.random.Generator], ScreeningPlan]
    fold_index: int | None = None  # See `Snapshot`.
    is_due: NDArray[np.bool_] | bool = True  # See `LeaderAggregator`.


class VersionEvaluation(NamedTuple):
    metrics: Metrics
    promotion: Promotion | None  # Set if the snapshot is final.


class PhaseTimer:
    def __init__(self, environment: Environment) -> None:
        self.phase_seconds: dict[str, float] = {}
        self._get_time = environment.get_monotonic_time
        self._start_time = self._get_time()

    def measure_open_phase(self) -> float:
        return self._get_time() - self._start_time

    def record_phase(self, name: str) -> None:
        now = self._get_time()
        self.phase_seconds[name], self._start_time = now - self._start_time, now


class JobDriver(Protocol):
    """Serves one epoch: `load_state`, and then `create_request` and `apply_sum` in turns.

    `evaluate_version` follows each `apply_sum`, and runs beside the next `create_request`.
    """

    def load_state(self) -> Steps[None]:
        """Resume from committed state."""

    def create_request(self) -> Steps[SumRequest]:
        """Prepare the round after the newest snapshot, which may not be committed yet."""

    def apply_sum(self, opened: OpenedSum, timer: PhaseTimer) -> Steps[Snapshot]: ...

    def evaluate_version(self) -> Steps[VersionEvaluation]: ...

    def handle_message(self, worker_index: int, message: RoundMessage) -> None:
        """Take a worker's result, unless it answers no open request of this driver."""


def create_secret_generator(environment: Environment) -> np.random.Generator:
    return np.random.default_rng(int.from_bytes(environment.draw_secret(KEY_BYTES)))


def run_task(environment: Environment, function: Callable[[], Result]) -> Steps[Result]:
    return wait_for_task(environment.start_task(function))


def wait_for_task(future: Future[Result]) -> Steps[Result]:
    while not future.done():
        yield math.inf
    return future.result()


def describe_job_failure(job_id: int, error: Exception) -> str:
    """Every leader would meet the same `error`, so it ends the job and not the replica."""
    if not isinstance(error, FedaucError):
        logger.error("job %d failed", job_id, exc_info=error)
    return describe_error(error)[:MAX_FAILURE_LENGTH]
