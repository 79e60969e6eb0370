"""The operator's side of a simulation: it submits the job and follows it to its end."""

import time
from collections.abc import Callable

from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.protocol.job import JobSpec
from fedauc.protocol.job_report import JobReport
from fedauc.protocol.member_messages import MAX_REASON_LENGTH
from fedauc.protocol.operator_messages import JobStatus, Progress, VersionSummary
from fedauc.simulation.recording import Recorder

MAX_LISTED_MEMBERS = 5


class JobObserver:
    """Times are on the monotonic clock."""

    status: JobStatus  # Set by `submit_job`.
    report: JobReport  # Set when the job has ended.

    def __init__(self, client: AsyncCluster, recorder: Recorder) -> None:
        self.start_time = 0.0
        self.versions: list[VersionSummary] = []
        self.version_times: dict[int, float] = {}
        self._client = client
        self._recorder = recorder

    async def submit_job(self, spec: JobSpec) -> None:
        self.start_time = time.monotonic()
        self.status = JobStatus(await self._client.submit_job(spec))

    async def follow_job(self, on_change: Callable[[Progress], None]) -> None:
        """Return when the job has ended. A later call continues after the last version."""
        while self.status.job.state == "running" or len(self.versions) < self._count_versions():
            job = self.status.job
            after_version = job.start_version + len(self.versions)
            progress = await self._client.get_progress(job.job_id, after_version, wait=True)
            now = time.monotonic()
            for summary in progress.versions:
                self.versions.append(summary)
                self.version_times[summary.version] = now
                self._recorder.record_version(summary)
            previous_status, self.status = self.status, progress.status
            if progress.versions or self.status != previous_status:
                on_change(progress)
        self.report = await self._client.get_job_report(self.status.job.job_id)

    async def cancel_job(self) -> None:
        reason = f"the simulation stalled: {self.describe_wait()}"[:MAX_REASON_LENGTH]
        await self._client.cancel_job(self.status.job.job_id, reason)
        await self.follow_job(lambda progress: None)

    def describe_wait(self) -> str:
        status = self.status
        description = f"version {status.job.last_version + 1} is not committed"
        if status.waiting_reason:
            names = ", ".join(status.missing_members[:MAX_LISTED_MEMBERS])
            count = len(status.missing_members)
            description += f"; {status.waiting_reason}; {count} members are missing ({names})"
        return description

    def _count_versions(self) -> int:
        return self.status.job.last_version - self.status.job.start_version
