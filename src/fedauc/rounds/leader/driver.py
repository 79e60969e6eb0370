"""Long computations of a leader run as tasks, so that they do not delay the log's heartbeats.

A function that returns `Steps` is a generator, which yields a deadline to wait.
"""

import logging
import math
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import TypeVar

import numpy as np

from fedauc.errors import FedaucError, describe_error
from fedauc.masking.streams import KEY_BYTES
from fedauc.rounds.messages.environment import Environment

logger = logging.getLogger(__name__)

MAX_FAILURE_LENGTH = 16_384  # An error can quote a job's settings, and its record must always fit.

Result = TypeVar("Result")
Steps = Generator[float, None, Result]


class PhaseTimer:
    def __init__(self, environment: Environment) -> None:
        self.phase_seconds: dict[str, float] = {}
        self.commit_seconds = 0.0  # Of the version before the round.
        self._get_time = environment.get_monotonic_time
        self._start_time = self._get_time()

    def measure_open_phase(self) -> float:
        return self._get_time() - self._start_time

    def record_phase(self, name: str) -> None:
        now = self._get_time()
        self.phase_seconds[name], self._start_time = now - self._start_time, now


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
