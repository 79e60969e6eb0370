"""Enrolls the members of a data directory, and runs them in a member host on this machine."""

import asyncio
import os
from pathlib import Path

import msgspec

from fedauc.client.scoring.parallel import map_on_processes
from fedauc.data.errors import DataError
from fedauc.data.partitions.loading import count_member_rows
from fedauc.data.threads import map_on_threads
from fedauc.deployment.provisioning import enroll_members
from fedauc.protocol.job import JobSpec
from fedauc.simulation import member_host
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.simulation.cluster.local_cluster import POLL_SECONDS
from fedauc.simulation.members.simulated_member import HostSummary
from fedauc.simulation.processes.process_groups import ProcessGroup, StartGroup
from fedauc.simulation.processes.watchdog import SimulationError
from fedauc.simulation.settings import SimulationSettings

MIN_FORKING_FILE_COUNT, FILES_PER_TASK, MAX_READER_COUNT = 2000, 50, 16


def enroll_consortium(deployment_directory: Path, files: dict[str, Path], spec: JobSpec) -> None:
    def read_ceilings(path: Path) -> tuple[int, int] | None:
        try:
            arguments = spec.label, spec.features.labels, spec.id_column, spec.csv
            return compute_row_ceilings(count_member_rows(path, *arguments))
        except (DataError, OSError):
            return None  # The member reports the error itself when it declines the job.

    paths = list(files.values())
    # Opening a small file holds the GIL, so only processes speed up thousands of them.
    is_large = len(paths) >= MIN_FORKING_FILE_COUNT
    map_items, size = (map_on_processes, FILES_PER_TASK) if is_large else (map_on_threads, 1)
    results = map_items(
        lambda start: list(map(read_ceilings, paths[start : start + size])),
        range(0, len(paths), size),
        min(len(os.sched_getaffinity(0)), MAX_READER_COUNT),
    )
    ceilings = [pair for _, pairs in results for pair in pairs]
    enroll_members(deployment_directory, list(zip(files, ceilings, strict=True)))


class LocalMembers:
    def __init__(
        self,
        directory: Path,
        deployment_directory: Path,
        files: dict[str, Path],
        start_group: StartGroup,
    ) -> None:
        self.history_path = directory / "members.jsonl"
        self.host: ProcessGroup | None = None
        self.summaries: list[HostSummary] = []  # Set by `stop`.
        self._log_path = directory / "members.log"
        self._deployment_directory = deployment_directory
        self._files = files
        self._start_group = start_group

    def enroll_members(self, spec: JobSpec) -> None:
        enroll_consortium(self._deployment_directory, self._files, spec)

    def start(
        self, settings: SimulationSettings, spec: JobSpec, is_audited: bool, gate_path: Path | None
    ) -> None:
        job_path = self.history_path.with_name("job.json")
        job_path.write_bytes(msgspec.json.encode(spec))
        options = {
            "data": settings.data_directory,
            "history": self.history_path,
            "scenario": settings.scenario_path,
            "seed": spec.seed,
            "processes": settings.member_process_count,
            "allow-module": spec.model.module,
            "operator": self._deployment_directory / "operator",
            "gate": gate_path,
            "job": job_path,
        }
        arguments: list[str | Path] = [
            member_host.__name__,
            *(f"--{name}={value}" for name, value in options.items() if value is not None),
            "--log-payloads" if is_audited else "--no-log-payloads",
            "--cache" if settings.has_member_cache else "--no-cache",
            "--",
            *(self._deployment_directory / "members" / name for name in self._files),
        ]
        self.host = self._start_group(arguments, self._log_path)

    async def wait_until_connected(self) -> None:
        connected_count = 0
        with self._log_path.open(errors="replace") as log_file:
            while connected_count < len(self._files):
                await asyncio.sleep(POLL_SECONDS)
                lines = (line for line in log_file.readlines() if line.startswith("connected "))
                connected_count += sum(int(line.split()[1]) for line in lines)

    async def stop(self) -> None:
        """Let the host write its history and summaries."""
        assert self.host is not None
        host, self.host = self.host, None
        host.process.terminate()
        if await asyncio.to_thread(host.process.wait):
            raise SimulationError(f"the member host {host.describe_exit()}")
        host.kill()
        self.summaries = member_host.read_summaries(self.history_path)
