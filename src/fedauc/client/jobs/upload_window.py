"""Bounds the unanswered chunks of all submissions that share one connection."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

MAX_PENDING_CHUNKS, MAX_PENDING_CHUNK_BYTES = 64, 32 << 20


class UploadWindow:
    def __init__(self) -> None:
        self._pending_sizes: list[int] = []
        self._has_upload_ended = asyncio.Event()
        self._queue_lock = asyncio.Lock()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        sizes = self._pending_sizes
        async with self._queue_lock:  # Keeps the chunks in order, so the reference rows are first.
            while len(sizes) >= MAX_PENDING_CHUNKS or sum(sizes) >= MAX_PENDING_CHUNK_BYTES:
                self._has_upload_ended.clear()
                await self._has_upload_ended.wait()
            sizes.append(byte_count)
        try:
            yield
        finally:
            sizes.remove(byte_count)
            self._has_upload_ended.set()
