"""`fedauc reconfigure` relies only on the archives, replicas and keys that it has checked."""

import asyncio
import os
import random
import shutil
import subprocess
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fedauc.cli.reconfigure import reconfigure_replicas
from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.client.reconfiguration.survey import Survey
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.archive_store import ENTRY_DIRECTORY, IDENTITY_NAME, ArchiveStore
from fedauc.deployment.authority_directory import load_authority_config
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.replica_changes import record_removal
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.certificates import CERTIFICATE_FILE, KEY_FILE
from fedauc.protocol.generation_messages import CheckArchive, GetReport, ReplicaReport
from tests.coordinator.live_cluster import TIMEOUT_SECONDS
from tests.coordinator.runbook import FEDAUC, open_runbook
from tests.support import wait_until


@pytest.fixture(scope="module")
def runbook(tmp_path_factory):
    with open_runbook(tmp_path_factory.mktemp("checks")) as runbook:
        for day_count in range(1, 33):  # A search from the log's end does not reach entry 1.
            runbook.client.set_retention(day_count)
        runbook.reconfigure_cluster()
        yield runbook


@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_archive_is_confirmed_only_with_every_entry(runbook, tmp_path, is_current, seed):
    archive = tmp_path / "archive"
    runbook.reconfigure_cluster("--archive", archive)
    if not is_current:
        runbook.reconfigure_cluster("--archive", "none")
    paths = [archive / ENTRY_DIRECTORY / f"{index:016d}" for index in range(1, 20)]
    deleted_paths = random.Random(seed).sample(paths, 1 + seed)
    for path in deleted_paths:
        path.unlink()
    arguments = "reconfigure", runbook.cluster.directory, "--archive", archive
    result = runbook.cluster.run_command(*arguments, "--timeout", TIMEOUT_SECONDS)
    assert "name a new URL" in result.stderr or all(path.exists() for path in deleted_paths)
    runbook.reconfigure_cluster("--archive", tmp_path / "new")
    ArchiveStore(str(tmp_path / "new")).check_completeness()
    runbook.reconfigure_cluster("--archive", "none")


def test_lost_archive_is_not_created_again(runbook, tmp_path):
    archive = tmp_path / "archive"
    runbook.reconfigure_cluster("--archive", archive)
    unmounted = archive.rename(tmp_path / "unmounted")
    result = runbook.cluster.run_command(
        "reconfigure", runbook.cluster.directory, "--archive", archive
    )
    assert not archive.exists() and "has no object 'identity'" in result.stderr
    unmounted.rename(archive)
    runbook.reconfigure_cluster("--archive", "none")


@pytest.mark.parametrize("fault", ["blocked disk", "unsynced entries", "no leader"])
def test_change_is_refused_if_a_required_voter_cannot_act(runbook, tmp_path, monkeypatch, fault):
    runbook.wait_for_replicas([0, 1, 2])
    generation, call_replica = runbook.client.get_generation(), GenerationConnection.call_replica
    replica_id = (runbook.cluster.get_leader().replica_id + 1) % 3

    async def call_faulty_replica(connection, request, result_type):
        result = await call_replica(connection, request, result_type)
        if result_type is not ReplicaReport or result.directory.replica_id != replica_id:
            return result
        report = result.directory
        if fault == "unsynced entries":
            report = replace(report, durable_position=(1, 1))
        elif fault == "no leader":
            report = replace(report, status=replace(report.status, leader_id=None))
        elif isinstance(request, GetReport) and request.checks_disk:
            await asyncio.Event().wait()
        return replace(result, directory=report)

    monkeypatch.setattr(GenerationConnection, "call_replica", call_faulty_replica)
    with suppress(FedaucError):
        reconfigure_replicas(runbook.cluster.directory, archive=str(tmp_path), timeout_seconds=2)
    assert (
        load_authority_config(runbook.cluster.directory / "operator").get_generation() == generation
    )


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


def test_forced_change_gives_up_on_a_blocked_archive(tmp_path):
    create_deployment(tmp_path / "consortium", [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    os.mkfifo(tmp_path / IDENTITY_NAME)  # Its read blocks, as on a mount without its server.
    arguments = (
        "reconfigure",
        tmp_path / "consortium",
        "--force",
        "--timeout=1",
        "--archive",
        tmp_path,
    )
    result = subprocess.run(
        [*FEDAUC, *arguments], capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert "does not respond within 1 s" in result.stderr


def test_key_change_finishes_after_the_replica_has_missed_an_entry(tmp_path):
    with open_runbook(tmp_path) as runbook:
        runbook.reconfigure_cluster()
        runbook.wait_for_replicas([0, 1, 2])
        replica_id = (runbook.cluster.get_leader().replica_id + 1) % 3
        directory, output = (
            runbook.directories[replica_id],
            runbook.enroll_replica(replica_id, "new"),
        )
        runbook.kill_replicas(directory)
        for file_name in KEY_FILE, CERTIFICATE_FILE:
            shutil.copy(output / file_name, directory)
        runbook.client.set_retention(90)
        runbook.start_replicas(directory)
        result = runbook.cluster.run_command(
            "reconfigure", runbook.cluster.directory, "--timeout", TIMEOUT_SECONDS
        )
        assert result.returncode == 0, result.stderr


def test_recovery_with_intact_logs_keeps_a_key_whose_successor_has_not_connected(tmp_path):
    with open_runbook(tmp_path) as runbook:
        directory = runbook.cluster.directory
        runbook.client.publish_roster()
        runbook.wait_for_replicas([0, 1, 2])
        identity = load_member_config(directory / "members/member_0000").credentials.identity
        applicant = Applicant("member", identity.name, output_directory=tmp_path / "new")
        enroll_applicants(directory, [applicant])
        runbook.kill_replicas(*runbook.directories)
        for replica_directory in runbook.directories:
            runbook.run_command("recover", replica_directory, "--yes")
        runbook.start_replicas(*runbook.directories)
        runbook.reconfigure_cluster("--force")
        assert load_roster(directory / "operator").allowlist.describe_refusal(identity) == ""


def test_first_change_does_without_one_of_five_replicas(tmp_path):
    with open_runbook(tmp_path, replica_count=5) as runbook:
        runbook.wait_for_replicas(range(5))
        runbook.kill_replicas(runbook.directories[2])
        arguments = "reconfigure", runbook.cluster.directory, "--timeout=5"

        def run_change():
            result = runbook.cluster.run_command(*arguments, "--archive", tmp_path / "archive")
            assert "needs 5 of its 5" not in result.stderr
            return result.returncode == 0

        wait_until(run_change)  # The timeout for the missing replica also limits the other waits.
        runbook.start_replicas(runbook.directories[2])
        runbook.wait_for_replicas(range(5))
        assert runbook.client.get_generation().number == 1


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_first_change_ends_an_outage_that_one_sealed_directory_causes(tmp_path, is_log_lost):
    with open_runbook(tmp_path) as runbook:
        digests, directory = runbook.run_job(), runbook.directories[1]
        runbook.kill_replicas(*runbook.directories)
        if is_log_lost:  # As in a directory of 0.4.0 without a log.
            shutil.rmtree(directory / "log")
            (directory / "voter.json").unlink()
        else:
            runbook.run_command("recover", directory, "--yes")
        runbook.start_replicas(*runbook.directories)
        runbook.reconfigure_cluster()
        runbook.wait_for_replicas([0, 1, 2], version=3)
        assert runbook.list_digests() == digests


def test_restored_roster_does_not_apply_its_changes_again(tmp_path):
    with open_runbook(tmp_path) as runbook:
        operator, backup = runbook.cluster.directory / "operator", tmp_path / "roster.json"
        runbook.reconfigure_cluster()
        record_removal(load_authority_config(operator), "2")
        for name in "first", "second":
            runbook.start_replicas(runbook.enroll_replica(1, name, runbook.reserve_address()))
            if name == "first":
                shutil.copy(operator / "roster.json", backup)
            else:
                runbook.start_replicas(
                    runbook.enroll_replica(2, "added", runbook.reserve_address())
                )
            runbook.reconfigure_cluster()
        generation = load_authority_config(operator).get_generation()
        shutil.copy(backup, operator)
        assert "is pending" not in runbook.read_status()
        runbook.reconfigure_cluster()
        assert load_authority_config(operator).get_generation() == generation
        assert load_roster(operator).replica_changes == {}
