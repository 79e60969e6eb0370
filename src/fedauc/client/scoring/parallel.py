"""Applies a function to a stream of items on processes, in order and with bounded memory."""

import multiprocessing
import signal
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from queue import SimpleQueue
from typing import cast

from fedauc.data.threads import Item, Result, map_on_threads
from fedauc.errors import FedaucError, describe_exit


def map_on_processes(
    function: Callable[[Item], Result], items: Iterable[Item], worker_count: int
) -> Iterator[tuple[Item, Result]]:
    """The workers are forked, so they inherit `function`. Items and results are pickled."""
    context = multiprocessing.get_context("fork")
    # Each worker has a connection of its own, so its exit ends even a partial message.
    connections: list[Connection] = []
    workers: list[BaseProcess] = []
    idle_connections: SimpleQueue[Connection] = SimpleQueue()

    def call_worker(item: Item) -> Result:
        connection = idle_connections.get()
        try:
            connection.send(item)
            result, worker_error = connection.recv()
        except (EOFError, OSError) as error:
            (worker := workers[connections.index(connection)]).join()
            raise FedaucError(f"a worker process {describe_exit(worker.exitcode or 0)}") from error
        finally:
            idle_connections.put(connection)
        if worker_error:
            raise worker_error
        return cast(Result, result)

    with ExitStack() as stack:
        for _ in range(
            worker_count
        ):  # Forks every worker before `items` starts its reader threads.
            connection, worker_connection = context.Pipe()
            connections.append(stack.enter_context(connection))
            idle_connections.put(connection)
            with worker_connection:
                arguments = function, worker_connection, connections
                worker = context.Process(target=_run_worker, args=arguments, daemon=True)
                worker.start()
            workers.append(worker)
            stack.callback(worker.join)
            stack.callback(worker.kill)
        yield from map_on_threads(call_worker, items, 2 * worker_count)


def _run_worker(
    function: Callable[[Item], Result], connection: Connection, parent_connections: list[Connection]
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    for parent_connection in parent_connections:
        parent_connection.close()
    with suppress(EOFError, OSError):  # The parent has exited.
        while True:
            item = connection.recv()
            try:
                result = function(item)
            except Exception as error:
                connection.send((None, error))
            else:
                connection.send((result, None))
