"""`fedauc reconfigure --archive` with a store that lacks entries, or that does not respond."""

import asyncio

import pytest

from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.client.reconfiguration.survey import Survey
from fedauc.deployment.archive_store import ENTRY_DIRECTORY
from fedauc.deployment.authority_directory import load_authority_config
from fedauc.deployment.config import ReplicaAddress
from fedauc.deployment.provisioning import create_deployment
from fedauc.protocol.generation_messages import CheckArchive
from tests.coordinator.runbook import open_runbook


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only --force lists the archive")
def test_return_to_an_earlier_archive_is_not_confirmed_with_a_gap(tmp_path):
    archive = tmp_path / "archive"
    first_entry = archive / ENTRY_DIRECTORY / f"{1:016d}"
    with open_runbook(tmp_path) as runbook:
        for day_count in range(1, 33):  # A search from the log's end does not reach entry 1.
            runbook.client.set_retention(day_count)
        runbook.reconfigure_cluster("--archive", archive)
        runbook.reconfigure_cluster("--archive", "none")
        first_entry.unlink()
        arguments = "reconfigure", runbook.cluster.directory, "--archive", archive
        result = runbook.cluster.run_command(*arguments, "--timeout", 120)
        assert result.returncode != 0 or first_entry.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the call has no timeout")
def test_unanswered_archive_check_ends_at_the_timeout(tmp_path, monkeypatch):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    config = load_authority_config(tmp_path / "operator")
    voters = config.get_generation().voters
    monkeypatch.setattr(GenerationConnection, "call_replica", lambda *_: asyncio.Event().wait())

    async def has_check_ended():
        survey = Survey(config, voters, timeout_seconds=0.01)
        request = CheckArchive(b"", "file:///archive", True)
        task = asyncio.create_task(survey.call_replica(voters[0], request, str))
        await asyncio.wait([task], timeout=1)
        return task.done() and task.exception() is not None

    assert asyncio.run(has_check_ended())
