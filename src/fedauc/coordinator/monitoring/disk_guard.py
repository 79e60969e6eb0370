"""Keeps the log from filling a majority of the disks, so that reads and erasure always work.

Equal disks fill together. So the leader refuses new jobs once no majority has its reserve free, and
ends the unfinished ones at half of it. Against other programs, each replica keeps a ballast file,
whose deletion lets it start and vote on a full disk.
"""

import asyncio
import enum
import logging
import os
import shutil
import time
from collections.abc import Callable
from contextlib import suppress

from fedauc.coordinator.peers.connections import Peers, Topic
from fedauc.deployment.config import ReplicaConfig
from fedauc.errors import FedaucError
from fedauc.replication.consensus.quorum import count_majority
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.timeouts import TIMEOUTS

logger = logging.getLogger(__name__)

BALLAST_NAME, BALLAST_BYTES = "ballast", 8 << 20
RESERVE_SHARE, MIN_RESERVE_BYTES, MAX_RESERVE_BYTES = 0.05, 32 << 20, 1 << 30  # Of the default.
ABSENCE_SECONDS = 60.0  # A replica that is silent for less may only be restarting.
REMEDY = "free space, or erase held-out tables with `fedauc erase`"


class DiskFullError(FedaucError):
    """The cluster accepts no job."""


class DiskLevel(enum.IntEnum):
    NORMAL = 0
    LOW = 1  # Under the reserve.
    CRITICAL = 2  # Under half of it.


def update_ballast(config: ReplicaConfig) -> tuple[int, int]:
    """Delete the ballast from a full disk, or create it. Return the free and reserved bytes."""
    usage, path = shutil.disk_usage(config.directory), config.directory / BALLAST_NAME
    reserve_bytes = int(min(max(RESERVE_SHARE * usage.total, MIN_RESERVE_BYTES), MAX_RESERVE_BYTES))
    if config.reserved_disk_megabytes is not None:
        reserve_bytes = config.reserved_disk_megabytes * 10**6
    with suppress(OSError):  # The log reports a directory that cannot be written.
        if usage.free < BALLAST_BYTES:
            path.unlink(missing_ok=True)
        elif usage.free > 4 * BALLAST_BYTES and not path.exists():
            with path.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)
    return usage.free, reserve_bytes


class DiskGuard:
    def __init__(self, config: ReplicaConfig, coordinator: Coordinator, peers: Peers) -> None:
        self._config, self._coordinator, self._peers = config, coordinator, peers
        self._levels = {config.replica_id: DiskLevel.NORMAL}  # The last one of each replica.
        self._report_times = dict.fromkeys(peers.peer_ids, time.monotonic())
        self._warning = ""
        peers.handlers[Topic.DISK_LEVEL] = self._handle_level

    def get_warning(self) -> str:
        """Describe this replica's disk, and as the leader also why it refuses jobs."""
        refusal = self._describe_shortage(DiskLevel.LOW) if self._coordinator.is_serving() else ""
        return "; ".join(filter(None, [self._warning, refusal and f"jobs are refused: {refusal}"]))

    def require_space(self) -> None:
        if shortage := self._describe_shortage(DiskLevel.LOW):
            raise DiskFullError(f"the cluster accepts no job, because {shortage}")

    async def run(self, on_change: Callable[[], None]) -> None:
        """`on_change` follows each change of the coordinator."""
        while True:
            with suppress(OSError):  # The log reports a directory that has vanished.
                self._record_usage(*await asyncio.to_thread(update_ballast, self._config))
            level = self._levels[self._config.replica_id]
            for peer_id in self._peers.peer_ids:
                self._peers.send(peer_id, bytes([level]), Topic.DISK_LEVEL)
            if shortage := self._describe_shortage(DiskLevel.CRITICAL):
                self._abort_job(shortage)
                on_change()
            await asyncio.sleep(TIMEOUTS.health_interval_seconds)

    def _record_usage(self, free_bytes: int, reserve_bytes: int) -> None:
        level = DiskLevel((free_bytes < reserve_bytes) + (2 * free_bytes < reserve_bytes))
        sizes = f"{free_bytes / 1e6:,.0f} MB free, of a reserve of {reserve_bytes / 1e6:,.0f} MB"
        self._warning = f"its disk has {sizes}" if level else ""
        if level > self._levels[self._config.replica_id]:
            logger.warning("%s; %s", self._warning, REMEDY)
        self._levels[self._config.replica_id] = level

    def _handle_level(self, peer_id: int, data: bytes) -> None:
        self._levels[peer_id] = DiskLevel(data[0])
        self._report_times[peer_id] = time.monotonic()

    def _describe_shortage(self, min_level: DiskLevel) -> str:
        """A replica that is down cannot store a job, whatever its disk."""
        own_id, start_time = self._config.replica_id, time.monotonic() - ABSENCE_SECONDS
        live_ids = [key for key, item in self._report_times.items() if item > start_time]
        short_ids = [
            key for key in sorted([own_id, *live_ids]) if self._levels.get(key, 0) >= min_level
        ]
        majority = count_majority(len(self._report_times) + 1)
        if not short_ids or len(live_ids) + 1 - len(short_ids) >= majority:
            return ""
        return f"the disks of replicas {short_ids} are nearly full; {REMEDY}"

    def _abort_job(self, reason: str) -> None:
        """End one job. Queued ones go first, because the end of a running one would start them."""
        coordinator = self._coordinator
        if coordinator.is_serving() and not coordinator.has_pending_change():
            models = coordinator.state.summarize_models()
            job_ids = [job_id for model in models for job_id in model.queued_job_ids]
            job_ids += [model.running_job_id for model in models if model.running_job_id]
            if job_ids:
                coordinator.abort_job(job_ids[0], "failed", reason)
