"""No request that the protocol's types allow stops a replica, now or at its next start."""

import asyncio
from contextlib import suppress
from random import Random
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from fedauc.coordinator.api.job_reports import JobReports
from fedauc.errors import FedaucError
from fedauc.protocol import operator_messages as api
from fedauc.protocol.job import JobSpec
from fedauc.rounds.state.replicated_state import decode_state, encode_state
from testing.arbitrary_values import draw_value, mutate_struct
from tests.coordinator.support import RecordingClient

REQUEST_TYPES = [msgspec.inspect.type_info(item) for item in get_args(api.OperatorRequest)]


SPEC_FIELD_TYPES = [
    (field.name, item)
    for field in msgspec.inspect.type_info(JobSpec).fields
    for item in getattr(field.type, "types", [field.type])
]


def draw_request(client, random, step):
    """The first steps queue a job with each type that each key of the job file allows."""
    job, state = client.first_job, client.state
    request = api.SubmitJob(
        str(random.random()),
        job.spec,
        job.feature_spec,
        job.plan.probe_rows,
        job.chunk_digests,
        attempt_id=str(random.random()),
        baseline=api.Baseline(state.promoted_version, error="none"),
    )
    if step < len(SPEC_FIELD_TYPES):
        name, info = SPEC_FIELD_TYPES[step]
        return replace(request, spec=replace(job.spec, **{name: draw_value(info, random)}))
    if random.random() < 0.3:
        return draw_value(random.choice(REQUEST_TYPES), random)
    request = random.choice(
        [request] * 8
        + [api.AnnounceJob("attempt", job.spec, job.feature_spec), api.StageJob(request, "digest")]
    )
    return mutate_struct(request, random)


async def send_request(client, request):
    client.deliver_call(msgspec.msgpack.encode(api.Call(0, request)))
    for _ in range(100):
        await asyncio.sleep(0)
    client.api.close()  # It may wait for a chunk that never comes.


async def run_inline(function):
    return function()


def run_round(system):
    for member in system.members:
        with suppress(FedaucError, ValueError):  # A member declines a job that it cannot compute.
            if member.session.get_task():
                member.send_update()
    system.run_until_idle(1)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")  # Of jobs with extreme settings.
@pytest.mark.parametrize("seed", range(3))
def test_replica_serves_and_restarts_after_any_request(seed, monkeypatch):
    monkeypatch.setattr(asyncio, "to_thread", run_inline)

    async def run_requests():
        client, random = RecordingClient(), Random(seed)
        system = client.system
        system.log.erase_entries = lambda *arguments: None
        client.api._reports = JobReports(system.coordinator)
        for step in range(len(SPEC_FIELD_TYPES) + 70):
            if step < len(SPEC_FIELD_TYPES) and not client.state.is_busy():
                system.start_job(rounds=3)
            if not client.state.chunk_indexes.keys() >= set(client.first_job.chunk_digests):
                system.create_request()  # Stores the erased table again.
            try:
                request = draw_request(client, random, step)
            except (FedaucError, TypeError, ValueError):  # It would not decode either.
                continue
            await send_request(client, request)
            run_round(system)
            if len(client.state.queue) > 1:
                await send_request(client, api.CancelJob(client.state.get_running_job().job_id))
        return system

    system = asyncio.run(run_requests())
    jobs = system.coordinator.state.list_jobs()
    assert len(jobs) > 20
    msgspec.msgpack.decode(msgspec.msgpack.encode(jobs), type=list[api.Job])
    for checkpoint in None, decode_state(encode_state(system.coordinator.state)):
        system.restart(checkpoint)
        assert system.coordinator.is_serving()
        ended_jobs = {job.job_id: job for job in jobs if job.has_ended}
        restarted_jobs = map(system.coordinator.state.get_job, ended_jobs)
        assert msgspec.msgpack.encode([*restarted_jobs]) == msgspec.msgpack.encode(
            [*ended_jobs.values()]
        )
