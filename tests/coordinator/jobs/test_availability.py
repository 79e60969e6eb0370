"""A job finishes despite faults that leave every replica's main process running."""

import asyncio
import os
import shutil
from contextlib import suppress

import psutil
import pytest
import uvloop

from benchmarks.faults.availability import FAULTS, run_linked_deployment
from benchmarks.local_deployment import write_small_consortium

TIMEOUT_SECONDS = 60


@pytest.fixture(scope="module")
def runner():
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        yield runner


@pytest.fixture(scope="module")
def deployment(runner, tmp_path_factory):
    """Its temporary directory is deleted after the start, as temporary-file cleaning does."""
    directory = tmp_path_factory.mktemp("availability")
    context = run_linked_deployment(directory, write_small_consortium(directory))
    deployment = runner.run(context.__aenter__())
    # `supervise_groups` has created this directory for the deployment.
    temporary_directory = psutil.Process(deployment.cluster.groups[0].process.pid).environ()[
        "TMPDIR"
    ]
    assert temporary_directory != os.environ.get("TMPDIR")
    shutil.rmtree(temporary_directory)
    yield deployment
    runner.run(context.__aexit__(None, None, None))


@pytest.mark.parametrize(
    ("fault_name", "expected_reason"),
    [
        ("unknown_key", None),
        ("paused_fork_server", None),
        ("total_loss", None),
        ("spinning_worker", "does not respond"),
        ("leader_drops_members", "most members cannot reach it"),
        ("worker_crash_loop", "Too many open files"),
    ],
)
def test_job_finishes_during_the_fault(runner, deployment, fault_name, expected_reason):
    async def run_job():
        leader = await deployment.wait_until_repaired()
        with FAULTS[fault_name](deployment, leader):
            job = await deployment.submit_job(2)
            progress = [item async for item in deployment.client.watch_job(job.job_id)]
            assert progress[-1].status.job.state == "finished"
            # The job can end before the killed worker's replacement has started and failed.
            while True:
                status = (await deployment.cluster.wait_until_healthy(0))[leader.replica_id]
                assert not (expected_reason and status.is_serving)
                if not expected_reason or expected_reason in status.log.detail:
                    break
                await asyncio.sleep(0.1)

    runner.run(asyncio.wait_for(run_job(), TIMEOUT_SECONDS))


@pytest.mark.parametrize("has_restarted", [False, True])
def test_job_finishes_if_members_reach_only_a_replica_that_the_leader_does_not(
    runner, deployment, has_restarted
):
    async def run_job():
        await deployment.client.publish_roster()
        leader_id = (await deployment.wait_until_repaired()).replica_id
        peer_id, successor_id = (leader_id + 1) % 3, (leader_id + 2) % 3
        for link in ((leader_id, successor_id), (successor_id, leader_id)):
            deployment.peer_links[link].drop_connections()
        if has_restarted:  # It then has no roster.
            deployment.cluster.groups[successor_id].kill()
            deployment.cluster.start_replica(successor_id)
        for replica_id in (leader_id, peer_id):
            deployment.member_links[replica_id].drop_connections()
        job = await deployment.submit_job(2)
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_SECONDS):
                async for progress in deployment.client.watch_job(job.job_id):
                    job = progress.status.job
        assert job.state == "finished"

    runner.run(run_job())
