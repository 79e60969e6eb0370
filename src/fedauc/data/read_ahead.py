"""Concurrent processing of a stream, in order and with bounded memory."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@contextmanager
def open_generator_executor(thread_count: int, name: str = "") -> Iterator[Executor]:
    """Yield an executor for a generator. Closing that generator early joins no thread.

    The garbage collector can close it in any thread, also one that holds a lock which a join needs.
    """
    executor, is_abandoned = ThreadPoolExecutor(thread_count, name), False
    try:
        yield executor
    except GeneratorExit:
        is_abandoned = True
        raise
    finally:
        executor.shutdown(wait=not is_abandoned, cancel_futures=is_abandoned)


def submit_ahead(
    executor: Executor, function: Callable[[Item], Result], items: Iterable[Item], ahead_count: int
) -> Iterator[tuple[Item, Future[Result]]]:
    """Yield each item with its future, once the next `ahead_count` items are submitted too.

    An error of `items` is raised after the earlier items, so `ahead_count` changes no result.
    """
    pending: deque[tuple[Item, Future[Result]]] = deque()
    try:
        for item in items:
            pending.append((item, executor.submit(function, item)))
            if len(pending) > ahead_count:
                yield pending.popleft()
    except Exception:
        yield from pending
        raise
    yield from pending


def prefetch_items(items: Iterator[Item]) -> Iterator[Item]:
    """Yield `items`, which must not include None. A thread computes the next one meanwhile."""
    with open_generator_executor(1) as executor:
        future = executor.submit(next, items, None)
        while (item := future.result()) is not None:
            future = executor.submit(next, items, None)
            yield item
