"""The options with which a command selects one job."""

from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.client.operator.cluster import Cluster

JobArgument = Annotated[
    int | None, typer.Argument(help="Default: the model's newest training job.")
]
ModelOption = Annotated[
    str | None, typer.Option(help="The job's model. Default: `default`, if it has such a job.")
]
RequestIdOption = Annotated[str | None, typer.Option(help="The job's `job submit --request-id`.")]


def select_job_id(
    cluster: "Cluster",
    job_id: int | None,
    model_name: str | None,
    request_id: str | None,
    prefers_started: bool = False,
) -> int:
    """Return the newest job that matches every argument that is not None."""
    if job_id is not None and (model_name, request_id) == (None, None):
        return job_id
    jobs = [
        job
        for job in cluster.list_jobs(model_name)
        if job_id in (None, job.job_id) and request_id in (None, job.request_id)
    ]
    if not jobs:
        conditions = {"ID": job_id, "model": model_name, "request ID": request_id}
        texts = [f"{name} {value!r}" for name, value in conditions.items() if value is not None]
        raise FedaucError(f"no job has been submitted{' with ' * bool(texts)}{' and '.join(texts)}")
    jobs = [job for job in jobs if not job.evaluated_version] or jobs
    jobs = [job for job in jobs if job.model_name == DEFAULT_MODEL] or jobs
    if prefers_started:
        return max(jobs, key=lambda job: (job.has_started, job.start_index)).job_id
    return jobs[-1].job_id
