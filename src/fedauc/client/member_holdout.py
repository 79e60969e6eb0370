"""Prepares a job with `holdout_source = "members"`: two profile jobs, and then a drawn table."""

import asyncio
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pyarrow.parquet as pq
from msgspec.structs import replace

from fedauc.client.drawn_table import draw_table
from fedauc.data.row_hashes import exclude_columns
from fedauc.errors import FedaucError
from fedauc.evaluation.profile import Profile, ProfileTask
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec

CallLeader = Callable[[api.OperatorRequest, Any], Awaitable[Any]]
RunProfile = Callable[[JobSpec, ProfileTask], Awaitable[Profile]]


@asynccontextmanager
async def draw_holdout(spec: JobSpec, run_profile: RunProfile) -> AsyncIterator[JobSpec]:
    """Yield `spec` with a temporary table, and with the types of its columns."""
    assert spec.id_column and spec.reference_fraction
    task = ProfileTask(
        label=spec.label,
        id_column=spec.id_column,
        training_fraction=spec.reference_fraction,
        features=spec.features,
    )
    profile = await run_profile(spec, task)
    _check_profile(spec, profile)
    task = replace(task, columns=profile.columns)
    table = draw_table(task, await run_profile(spec, task), spec.seed)
    texts = [column.name for column in task.columns if column.kind == "text"]
    features = spec.features
    if not features.spec:
        numbers = exclude_columns([column.name for column in task.columns], texts)
        features = replace(features, ignore=(), numeric=tuple(numbers), categorical=tuple(texts))
    with TemporaryDirectory() as directory:
        path = Path(directory, "drawn.parquet")
        await asyncio.to_thread(pq.write_table, table, path)
        yield replace(spec, holdout=str(path), features=features)


async def run_profile_job(call_leader: CallLeader, spec: JobSpec, task: ProfileTask) -> Profile:
    job: api.Job = await call_leader(api.SubmitProfile(task, spec, uuid.uuid4().hex), api.Job)
    while not job.has_ended:
        progress = await call_leader(api.GetProgress(job.job_id, 0, wait=True), api.Progress)
        job = progress.status.job
    if job.state != "finished":
        raise FedaucError(
            f"the profile of the members' columns, job {job.job_id}, {job.state}: {job.reason}"
        )
    profile: Profile = await call_leader(api.GetProfile(job.job_id), Profile)
    return profile


def _check_profile(spec: JobSpec, profile: Profile) -> None:
    if not profile.columns:
        raise FedaucError("no column is usable as a feature at most members")
    fraction = spec.reference_fraction or 1
    # Twice the minimum leaves room for the variation of the reserved rows' count.
    if (count := min(profile.row_counts) * (1 - fraction) / fraction) < 2 * spec.min_sum_rows:
        raise FedaucError(
            f"the members would reserve about {count:.0f} rows of a class, and the job needs "
            f"{2 * spec.min_sum_rows}; lower reference_fraction, which is {fraction:g}"
        )
