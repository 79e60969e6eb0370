"""Runs a worker's long computations beside its event loop, in one thread per named model."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fedauc.errors import describe_error
from fedauc.rounds.messages.worker_messages import Failure, WorkerMessage
from fedauc.rounds.worker.model_worker import ModelWorker
from fedauc.timeouts import TIMEOUTS

logger = logging.getLogger(__name__)


class WorkerTasks:
    def __init__(
        self, send: Callable[[WorkerMessage], None], get_model: Callable[[str], ModelWorker]
    ) -> None:
        self._send, self._get_model = send, get_model
        self._loop = asyncio.get_running_loop()
        self._executors = defaultdict[str, ThreadPoolExecutor](lambda: ThreadPoolExecutor(1))
        self._start_times: dict[str, float] = {}  # Of the running tasks, by model name.

    def start_task(self, model_name: str, function: Callable[[], WorkerMessage | None]) -> None:
        job_id = self._get_model(model_name).job_id

        def run_task() -> None:
            self._start_times[model_name] = time.monotonic()
            try:
                message = function()
            except Exception as error:  # A restarted worker would meet the same error.
                logger.exception("job %d failed", job_id)
                message = Failure(job_id, describe_error(error), model_name=model_name)
            del self._start_times[model_name]
            if message:
                self._loop.call_soon_threadsafe(self._send, message)

        self._executors[model_name].submit(run_task)

    def has_long_task(self) -> bool:
        max_start_time = time.monotonic() - TIMEOUTS.health_interval_seconds
        return any(start_time < max_start_time for start_time in list(self._start_times.values()))
