"""A bad or interrupted `fedauc reconfigure` names its cause, loses nothing and can be repeated."""

import asyncio
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from fedauc.cli.reconfigure import reconfigure_replicas
from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.deployment.archive_store import ArchiveStore
from fedauc.deployment.authority_directory import load_authority, load_authority_config
from fedauc.deployment.config import load_operator_config, load_replica_config
from fedauc.pki.authority_signatures import sign_delegation, sign_generation
from fedauc.pki.generation_pin import PIN_FILE, write_pin
from fedauc.protocol import generation_messages as api
from fedauc.replication.contract.generation import GenerationError, create_initial_generation
from fedauc.replication.generations.planning import plan_generation
from testing.live_directory import copy_live_directory
from tests.coordinator.runbook import open_runbook
from tests.support import wait_until

# Ends the command without any cleanup, before or after its first call of one function.
INTERRUPTED_COMMAND = """
import inspect, os, pkgutil
from fedauc.cli.main import main
owner = pkgutil.resolve_name({owner!r})
function = getattr(owner, {name!r})
def call_and_exit(*arguments):
    if {is_called}:
        function(*arguments)
    os._exit(9)
async def await_and_exit(self, request, *arguments):
    result = await function(self, request, *arguments)
    return os._exit(9) if type(request).__name__ == {request_name!r} else result
setattr(owner, {name!r}, await_and_exit if inspect.iscoroutinefunction(function) else call_and_exit)
main()
"""
CALL_REPLICA = "fedauc.client.operator.generation_connection.GenerationConnection.call_replica"
WRITE_PIN = "fedauc.pki.generation_pin.write_pin"
ARCHIVE_GENERATION = "fedauc.client.reconfiguration.forced.archive_generation"


@pytest.fixture(scope="module")
def shared_runbook(tmp_path_factory):
    with open_runbook(tmp_path_factory.mktemp("reconfigure")) as runbook:
        runbook.reconfigure_cluster("--archive", runbook.root / "archive")
        runbook.run_job()
        yield runbook


@pytest.fixture
def runbook(shared_runbook):
    """After each test, the cluster has its history, and commits."""
    digests = shared_runbook.list_digests(1)
    yield shared_runbook
    shared_runbook.client.promote_version(
        1 + (shared_runbook.client.get_promoted_version() == 1), force=True
    )
    assert shared_runbook.list_digests(1) == digests


def run_failing_change(runbook, *options):
    return runbook.run_failing_command("reconfigure", runbook.cluster.directory, *options)


def run_interrupted_change(runbook, options, function, is_called=True, request_name=""):
    owner, name = function.rsplit(".", 1)
    script = INTERRUPTED_COMMAND.format(
        owner=owner, name=name, is_called=is_called, request_name=request_name
    )
    arguments = "reconfigure", runbook.cluster.directory, "--yes", "--timeout=120", *options
    assert subprocess.run([sys.executable, "-c", script, *arguments]).returncode == 9


def get_generation_number(runbook):
    runbook.client.list_jobs()
    return runbook.client.get_generation().number


def test_command_without_a_change_keeps_the_generation(runbook):
    number = get_generation_number(runbook)
    assert runbook.reconfigure_cluster().startswith(f"generation {number} (")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--force", "--yes"], "Omit --force"),
        (["--archive", "bucket"], "must have the form"),
        (["--archive", "{root}/missing/archive"], "No such file"),
        (["--archive", "{root}/foreign"], "belongs to cluster 'other'"),
        (["--archive", "{root}/misspelled", "--force", "--yes"], "has no object 'identity'"),
        (["--discard", "0123"], "no replica knows a conflicting generation 0123"),
    ],
)
def test_bad_option_changes_nothing(runbook, options, message):
    ArchiveStore(str(runbook.root / "foreign")).initialize("other")
    number = get_generation_number(runbook)
    options = [option.format(root=runbook.root) for option in options]
    wait_until(lambda: message in run_failing_change(runbook, *options))  # It may lack a leader.
    assert get_generation_number(runbook) == number


def test_enrolled_replica_that_does_not_run_is_named_until_its_change_is_cancelled(runbook):
    number = get_generation_number(runbook)
    runbook.enroll_replica(1, "unused-1")
    runbook.enroll_replica(3, "unused-3", runbook.reserve_address())
    assert "the enrollment of replica 3 is pending" in runbook.read_status()
    message = run_failing_change(runbook, "--timeout", 3)
    assert "replica 1 at" in message and "replica 3 at" in message and "--cancel" in message
    assert runbook.reconfigure_cluster("--cancel").startswith(f"generation {number} (")
    assert "pending" not in runbook.read_status()


def test_member_of_a_conflicting_generation_joins_once_that_is_discarded(runbook, tmp_path):
    deployment, current = runbook.cluster.directory, runbook.client.get_generation()
    initial = create_initial_generation(current.cluster_id, {})
    fork = plan_generation(initial, 99, current.voters, "")
    member = copy_live_directory(deployment / "members/member_0000", tmp_path / "member")
    (member / PIN_FILE).unlink()
    write_pin(member, sign_generation(load_authority(deployment / "operator"), fork))
    check = "member", member, "--check", "--data", runbook.root / "data/members/member_0000.parquet"

    assert "no connection to 3 of 3" in runbook.run_failing_command(*check)
    wait_until(lambda: f"--discard {fork.digest}" in runbook.read_status())
    runbook.reconfigure_cluster("--discard", fork.digest)
    assert "--discard" not in runbook.read_status()
    runbook.wait_for_replicas([0, 1, 2])
    runbook.run_command(*check)


def test_archive_outage_stops_reports_and_changes_until_it_ends(runbook):
    archive = runbook.root / "archive"
    unmounted = archive.rename(runbook.root / "unmounted")
    with ThreadPoolExecutor(1) as executor:
        try:
            promotion = executor.submit(runbook.client.promote_version, 3, force=True)
            wait_until(lambda: archive.as_uri() in str(runbook.client.get_replica_statuses()))
            assert "check the URL and any mount" in run_failing_change(runbook)
            assert not promotion.done()
        finally:
            unmounted.rename(archive)
        promotion.result()
    assert runbook.client.get_promoted_version() == 3


def test_replica_that_restarts_during_the_archive_check_is_asked_again(runbook, monkeypatch):
    call_replica, directories = GenerationConnection.call_replica, runbook.directories[:1]

    async def restart_and_call(connection, request, result_type):
        if isinstance(request, api.CheckArchive) and directories:
            runbook.restart_replica(directories.pop())
        return await call_replica(connection, request, result_type)

    monkeypatch.setattr(GenerationConnection, "call_replica", restart_and_call)
    reconfigure_replicas(runbook.cluster.directory, timeout_seconds=120)
    assert not directories


def test_restore_refuses_an_archive_with_a_gap(runbook, tmp_path):
    archive = copy_live_directory(runbook.root / "archive", tmp_path / "archive")
    (archive / f"entries/{3:016d}").unlink()
    message = run_failing_change(runbook, "--force", "--yes", "--archive", archive)
    assert f"lacks entries/{3:016d}" in message


def test_only_the_authority_prepares_a_change_and_only_its_replicas_copy_the_log(runbook):
    operator = load_operator_config(runbook.cluster.directory / "operator")
    authority_identity = load_authority_config(operator.directory).credentials.identity
    replayed = sign_delegation(load_authority(operator.directory), authority_identity)
    unnamed_replica = load_replica_config(runbook.enroll_replica(1, "unnamed"))
    runbook.reconfigure_cluster("--cancel")
    generation = operator.get_generation()

    async def call_replica(config, request):
        with closing(GenerationConnection(config, 0, config.replicas[0], [""])) as connection:
            await connection.call_replica(request, object)

    for config, request, message in [
        (operator, api.PrepareGeneration(replayed, generation, "", []), "is not signed"),
        (operator, api.ProposeGeneration(replayed, generation), "is not signed"),
        (operator, api.CheckArchive(b"", generation.archive_url, True), "is not signed"),
        (operator, api.FetchEntries(b""), "may copy the log only"),
        (unnamed_replica, api.FetchEntries(b""), "may copy the log only"),
        (unnamed_replica, api.GetReport(), "is not an operator"),
    ]:
        with pytest.raises(GenerationError, match=message):
            asyncio.run(call_replica(config, request))


@pytest.mark.parametrize(
    "interruption",
    [
        (CALL_REPLICA, True, "PrepareGeneration"),
        (CALL_REPLICA, True, "ProposeGeneration"),
        (WRITE_PIN, False),
        (WRITE_PIN, True),
    ],
)
def test_interrupted_planned_change_is_completed_by_a_repetition(runbook, tmp_path, interruption):
    number = get_generation_number(runbook)
    runbook.destroy_replicas(runbook.directories[1])
    runbook.directories[1] = runbook.enroll_replica(1, tmp_path.name)
    runbook.start_replicas(runbook.directories[1])
    run_interrupted_change(runbook, [], *interruption)
    assert f"generation {number + 1} (" in runbook.reconfigure_cluster()
    runbook.wait_for_replicas([0, 1, 2], 3)


@pytest.mark.parametrize(
    "interruption", [(ARCHIVE_GENERATION, False), (ARCHIVE_GENERATION, True), (WRITE_PIN, True)]
)
def test_interrupted_forced_change_is_completed_by_a_repetition(runbook, interruption):
    number = get_generation_number(runbook)
    runbook.kill_replicas(*runbook.directories)
    for directory in runbook.directories:
        shutil.rmtree(directory / "log")
        (directory / "voter.json").unlink()
    runbook.start_replicas(*runbook.directories)
    run_interrupted_change(runbook, ["--force"], *interruption)
    assert f"generation {number + 1} (" in runbook.reconfigure_cluster("--force")
    runbook.wait_for_replicas([0, 1, 2], 3)
