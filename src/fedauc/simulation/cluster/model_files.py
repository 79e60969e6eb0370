"""Waits for a promotion to reach the local members, and records what their files then hold."""

import asyncio
from collections import deque
from collections.abc import Callable
from pathlib import Path

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.member.promoted_model import MODEL_FILE, ModelFile
from fedauc.simulation.checker.events import ModelFileInspected, PromotionObserved
from fedauc.simulation.cluster.local_cluster import POLL_SECONDS
from fedauc.simulation.recording import Recorder, summarize_model


class ModelFileInspector:
    def __init__(
        self, client: AsyncCluster, recorder: Recorder, member_directories: dict[str, Path]
    ) -> None:
        self._client, self._recorder = client, recorder
        self._member_directories = member_directories
        self._summaries: dict[bytes, tuple[int, int]] = {}  # By the file's bytes.

    async def wait_for_files(self, on_progress: Callable[[], None]) -> None:
        version = await self._client.get_promoted_version() or 0
        pending = deque(self._member_directories.values())
        while pending:
            if self._summarize_file(pending[0])[0] == version:
                pending.popleft()
                on_progress()
            else:
                pending.rotate(-1)  # On a slow link, any member may be the last by minutes.
                await asyncio.sleep(POLL_SECONDS)

    async def record_files(self) -> None:
        """No promotion may be in progress."""
        version, recorder = await self._client.get_promoted_version() or 0, self._recorder
        statuses = await self._client.get_replica_statuses()
        log_index = max(item.log.commit_index for item in statuses if not isinstance(item, str))
        recorder.emit(PromotionObserved(recorder.get_time(), log_index, version))
        for name, directory in self._member_directories.items():
            summary = self._summarize_file(directory)
            recorder.emit(ModelFileInspected(recorder.get_time(), name, log_index, *summary))

    def _summarize_file(self, directory: Path) -> tuple[int, int]:
        path = directory / MODEL_FILE
        content = path.read_bytes() if path.exists() else b""
        if content not in self._summaries:
            summary = summarize_model(ModelFile(directory).read_model() if content else b"")
            if content and content != path.read_bytes():  # The member has just replaced the file.
                return summary
            self._summaries[content] = summary
        return self._summaries[content]
