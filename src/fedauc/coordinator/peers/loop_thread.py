"""Runs a service on an event loop of its own, so that it and the caller cannot block each other."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor

import uvloop


async def run_in_loop_thread(
    run_service: Callable[[], Coroutine[None, None, None]], name: str
) -> None:
    """Return or raise as `run_service` does. Cancelling this call cancels it."""
    stop_request: Future[None] = Future()

    async def run_until_stopped() -> None:
        task = asyncio.create_task(run_service())
        stop = asyncio.wrap_future(stop_request)
        await asyncio.wait([task, stop], return_when=asyncio.FIRST_COMPLETED)
        if task.done():
            task.result()

    executor = ThreadPoolExecutor(1, name)
    result = asyncio.wrap_future(executor.submit(lambda: uvloop.run(run_until_stopped())))
    executor.shutdown(wait=False)
    try:
        await asyncio.shield(result)
    finally:
        stop_request.set_result(None)
        await asyncio.wait([result])
