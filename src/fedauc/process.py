"""Set-up shared by the long-running processes: logging, limits and the event loop."""

import asyncio
import gc
import json
import logging
import resource
import signal
import threading
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar

import uvloop

Result = TypeVar("Result")

MAX_OPEN_FILES = 65_536
FULL_COLLECTION_INTERVAL_SECONDS = 3600.0


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "pid": record.process,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields)


def disable_core_dumps() -> None:
    """Keep mask keys, masked updates and members' rows off the disk if this process crashes."""
    # If `core_pattern` is a pipe, as with apport, Linux ignores every limit but 1 byte.
    limit = 1 if resource.getrlimit(resource.RLIMIT_CORE)[1] else 0
    resource.setrlimit(resource.RLIMIT_CORE, (limit, limit))
    with suppress(OSError):  # A dump that is written nevertheless then holds no memory.
        Path("/proc/self/coredump_filter").write_text("0")


async def run_concurrently(*awaitables: Awaitable[object]) -> None:
    """Like `asyncio.gather`, but a failure or a cancellation first ends all `awaitables`."""
    tasks = list(map(asyncio.ensure_future, awaitables))
    try:
        if tasks:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
            for task in done:
                task.result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def run_in_daemon_thread(function: Callable[[], Result]) -> Result:
    """Unlike `asyncio.to_thread`, a call that never returns does not block the process's exit."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return await asyncio.wrap_future(future)


def _schedule_full_collections() -> None:
    """Free old reference cycles, such as closed connections and a previous generation's replica.

    Python starts a full collection only after the heap has grown by millions of objects.
    """
    loop = asyncio.get_running_loop()
    loop.call_later(FULL_COLLECTION_INTERVAL_SECONDS, gc.collect)
    loop.call_later(FULL_COLLECTION_INTERVAL_SECONDS, _schedule_full_collections)


def run_service(main: Coroutine[Any, Any, None]) -> None:
    """Run `main` until it ends or the process gets SIGTERM or SIGINT. Logs are JSON on stderr."""
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.getLogger("fedauc").setLevel(logging.INFO)

    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = max(soft_limit, min(hard_limit, MAX_OPEN_FILES))
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))

    disable_core_dumps()

    # A full collection that visits every imported module would stall a round for tens of ms.
    gc.freeze()
    gc.set_threshold(20_000)

    async def run_until_signal() -> None:
        task = asyncio.create_task(main)
        _schedule_full_collections()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    uvloop.run(run_until_signal())
