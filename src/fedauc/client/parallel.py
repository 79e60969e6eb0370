"""Applies a function to a stream of items concurrently, in order and with bounded memory."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

from fedauc.data.read_ahead import Item, Result, submit_ahead

_worker_function: Callable[[Any], Any]


def map_on_threads(
    function: Callable[[Item], Result], items: Iterable[Item], worker_count: int
) -> Iterator[tuple[Item, Result]]:
    with ThreadPoolExecutor(worker_count) as executor:
        for item, future in submit_ahead(executor, function, items, worker_count):
            yield item, future.result()


def map_on_processes(
    function: Callable[[Item], Result], items: Iterable[Item], worker_count: int
) -> Iterator[tuple[Item, Result]]:
    """The workers are forked, so they inherit `function`. Items and results are pickled."""
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _start_worker, (function,)) as executor:
        executor.submit(os.getpid)  # Forks every worker before `items` starts its reader threads.
        for item, future in submit_ahead(executor, _process_item, items, 2 * worker_count):
            yield item, future.result()


def _start_worker(function: Callable[[Any], Any]) -> None:
    global _worker_function
    _worker_function = function
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _process_item(item: object) -> Any:
    return _worker_function(item)
