"""The child processes of one measurement, none of which outlives its parent."""

import multiprocessing
import os
import queue
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from multiprocessing.process import BaseProcess
from multiprocessing.queues import Queue
from typing import TypeVar

import psutil

Item = TypeVar("Item")
CONTEXT = multiprocessing.get_context("spawn")
CHILD_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "FLWR_LOG_LEVEL": "ERROR",
    "OPENBLAS_NUM_THREADS": "1",
}


@contextmanager
def start_processes(targets: Sequence[Callable[[], None]]) -> Iterator[Sequence[BaseProcess]]:
    processes = [CONTEXT.Process(target=_run_child, args=(target,)) for target in targets]
    try:
        for process in processes:
            process.start()
        yield processes
    finally:
        for process in reversed(processes):
            if process.pid:
                process.kill()
                process.join()


def receive_item(
    items: "Queue[Item]", processes: Sequence[BaseProcess], timeout_seconds: float
) -> Item:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            return items.get(timeout=1)
        except queue.Empty:
            if exit_codes := {process.exitcode for process in processes} - {None}:
                raise SystemExit(f"a child process exited with code {exit_codes.pop()}") from None
    raise SystemExit(f"no round ended within timeout_seconds={timeout_seconds}")


def measure_memory_bytes(processes: Sequence[BaseProcess]) -> int:
    """Return the proportional set size of `processes` and of this process."""
    pids = [os.getpid(), *(process.pid for process in processes)]
    return sum(psutil.Process(pid).memory_full_info().pss for pid in pids)


def _run_child(target: Callable[[], None]) -> None:
    """Exit as soon as the parent or any thread does so abnormally."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
        threading.__excepthook__(arguments)
        os._exit(1)

    threading.excepthook = exit_on_exception
    threading.Thread(target=exit_with_parent, daemon=True).start()
    # Flower's pool threads block the interpreter's exit, so `target` must fail through the hook.
    thread = threading.Thread(target=target)
    thread.start()
    thread.join()
