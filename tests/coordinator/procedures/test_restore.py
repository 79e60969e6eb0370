"""The procedures of docs/operators/backup.md, on replica processes."""

import shlex
import shutil
from contextlib import suppress
from functools import partial

import pytest

from fedauc.api import Cluster, FedaucError, load_model
from fedauc.client.operator.seen_versions import save_seen_version
from fedauc.client.reconfiguration.change import ChangeRequest, apply_change
from fedauc.client.reconfiguration.forced import ForcedChange
from fedauc.deployment.config import load_operator_config
from fedauc.pki.certificates import Credentials
from fedauc.pki.generation_pin import PIN_FILE
from testing.s3_server import ENVIRONMENT
from tests.coordinator.live_cluster import TIMEOUT_SECONDS
from tests.coordinator.runbook import MANUAL_DIRECTORY, open_runbook
from tests.support import wait_until

MANUAL_URL = "s3://fedauc-archive/production"


def restore_directory(backup, directory):
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


def list_member_files(runbook, pattern):
    return list(runbook.cluster.directory.glob(f"members/*/{pattern}"))


def test_archive_in_s3_restores_every_reported_version_and_revocation(s3_url, tmp_path):
    replacements = {MANUAL_URL: shlex.quote(s3_url.format(prefix="production"))}
    with open_runbook(tmp_path) as runbook:
        run_block, deployment = (
            partial(runbook.run_manual_block, "backup.md"),
            tmp_path / "deployment",
        )
        runbook.run_command("enroll", deployment, "former", "--role", "operator")
        first_digests = runbook.run_job()
        backup = shutil.copytree(deployment / "operator", tmp_path / "operator-backup")
        run_block("Set up the archive", 0, replacements)
        runbook.run_command("revoke", deployment, "former", "--role", "operator")
        runbook.start_endless_job()
        reported_digests = runbook.list_digests()
        runbook.destroy_replicas(*runbook.directories)
        restore_directory(backup, deployment / "operator")

        run_block("Restore from the archive", 0)
        runbook.start_replicas(*tmp_path.glob("restored-?"))
        output = run_block("Restore from the archive", 1, replacements)
        assert "log entries of the archive" in output and "warning" not in output
        runbook.wait_for_replicas([0, 1, 2])
        runbook.cluster.wait_for_versions(2)
        runbook.client.cancel_job(2)
        assert runbook.list_digests(1) == first_digests
        assert runbook.list_digests(2)[: len(reported_digests)] == reported_digests
        assert runbook.cluster.is_revoked(Credentials(deployment / "operators/former"))
    for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
        for variable in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
            assert ENVIRONMENT[variable].encode() not in path.read_bytes()


def test_reconfigure_names_the_version_for_which_the_cluster_has_stopped(tmp_path):
    with open_runbook(tmp_path, replica_count=1) as runbook:
        deployment, (directory,) = runbook.cluster.directory, runbook.directories
        config = load_operator_config(deployment / "operator")
        save_seen_version(config.directory, config.cluster_id, "", "default", 1)
        with Cluster(config.directory, 2) as client:

            def is_stopped():
                with suppress(FedaucError):
                    client.publish_roster()
                return "has stopped" in runbook.cluster.run_command("status").stdout

            wait_until(is_stopped)
        loss = "lacks version 1 of model 'default'"
        assert loss in runbook.run_failing_command("reconfigure", deployment, "--timeout", 2)
        outputs = []
        for _ in range(2):  # The first recovery confirms the loss.
            runbook.kill_replicas(directory)
            runbook.run_command("recover", directory, "--yes")
            runbook.start_replicas(directory)
            outputs.append(runbook.reconfigure_cluster("--force"))
        assert f"warning: The log of replica 0 {loss}" in outputs[0]
        assert "warning" not in outputs[1]


def test_old_machines_that_boot_as_a_quorum_after_a_restore_report_nothing(tmp_path):
    with open_runbook(tmp_path) as runbook:
        deployment = runbook.cluster.directory
        runbook.reconfigure_cluster("--archive", tmp_path / "archive")
        digests = runbook.run_job()
        old_operator = shutil.copytree(deployment / "operator", tmp_path / "old-operator")
        runbook.kill_replicas(*runbook.directories)
        # At new addresses, so that no party of the new generation ever dials an old machine.
        directories = [
            runbook.enroll_replica(index, f"restored-{index}", runbook.reserve_address())
            for index in range(3)
        ]
        runbook.start_replicas(*directories)
        output = runbook.reconfigure_cluster("--force")
        assert runbook.reconfigure_cluster("--force") == output.splitlines(keepends=True)[-1]
        for directory in (deployment / "members").iterdir():
            shutil.copy(deployment / "operator" / PIN_FILE, directory)
        runbook.wait_for_replicas([0, 1, 2])
        runbook.run_job()

        runbook.start_replicas(*runbook.directories)
        with Cluster(old_operator, timeout_seconds=0.5) as old_client:

            def has_sealed_leader():
                for call in (
                    old_client.get_promoted_version,
                    lambda: old_client.promote_version(1, force=True),
                ):
                    with pytest.raises(FedaucError, match="no leader answered"):
                        call()
                statuses = old_client.get_replica_statuses()
                roles = [item.log.role for item in statuses if not isinstance(item, str)]
                return "sealed" in roles

            for _ in range(2):  # The second call is answered by the remaining majority, if at all.
                wait_until(has_sealed_leader)
        runbook.run_job()
        assert runbook.list_digests(1) == digests


def test_idle_old_quorum_answers_no_read_and_its_members_follow_the_restore(tmp_path):
    with open_runbook(tmp_path) as runbook:
        deployment = runbook.cluster.directory
        runbook.run_command("enroll", deployment, "former", "--role", "operator")
        runbook.reconfigure_cluster("--archive", tmp_path / "archive")
        digests, old_directories = runbook.run_job(), list(runbook.directories)
        with runbook.pause_replicas(*old_directories):
            # At new addresses, so that only the archive can tell the old machines and the members.
            directories = [
                runbook.enroll_replica(index, f"restored-{index}", runbook.reserve_address())
                for index in range(3)
            ]
            runbook.start_replicas(*directories)
            runbook.reconfigure_cluster("--force")
            runbook.run_command("revoke", deployment, "former", "--role", "operator")
        client = Cluster(deployment / "operators/former", TIMEOUT_SECONDS)
        with client, pytest.raises(FedaucError, match="is revoked"):
            client.get_promoted_version()
        runbook.run_job()
        assert runbook.list_digests(1) == digests


def test_one_survivor_recovers_the_cluster(tmp_path):
    with open_runbook(tmp_path) as runbook:
        run_block = partial(runbook.run_manual_block, "backup.md", "Recover without a majority")
        run_failing = partial(runbook.run_failing_command, "reconfigure", runbook.cluster.directory)
        runbook.reconfigure_cluster()
        digests, survivor = runbook.run_job(), runbook.directories[2]
        runbook.wait_for_replicas([0, 1, 2], 3)
        runbook.destroy_replicas(*runbook.directories[:2])
        runbook.start_replicas(*(runbook.enroll_replica(index, f"new-{index}") for index in (0, 1)))
        wait_until(lambda: "generation 1 has no leader" in run_failing("--timeout", 3))
        assert "requires sealed replicas, unlike 2" in run_failing("--force", "--yes")

        runbook.kill_replicas(survivor)
        run_block(0, {MANUAL_DIRECTORY: survivor})
        runbook.start_replicas(survivor)
        output = run_block(1)
        assert "log entries of replica" in output and "warning: Replicas [0, 1]" in output
        runbook.run_job()
        runbook.wait_for_replicas([0, 1, 2], 6)
        assert runbook.list_digests(1) == digests


def test_running_members_train_on_the_history_of_a_copy(tmp_path):
    with open_runbook(tmp_path) as runbook:
        run_block, deployment = (
            partial(runbook.run_manual_block, "backup.md"),
            tmp_path / "deployment",
        )
        runbook.run_command("enroll", deployment, "former", "--role", "operator")
        runbook.run_command("enroll", deployment, "alice", "--role", "operator")
        runbook.reconfigure_cluster()
        kept_digests = runbook.run_job(promote=False)
        runbook.wait_for_replicas([0, 1, 2], 3)
        copy = runbook.copy_replica(runbook.directories[0])
        runbook.run_command("revoke", deployment, "former", "--role", "operator")
        options = "--role", "operator", "--output", tmp_path / "alice"
        runbook.run_command("enroll", deployment, "alice", *options)
        runbook.run_command("enroll", deployment, "member_0000", "--model", "mule")
        backup = shutil.copytree(deployment / "operator", tmp_path / "operator-backup")
        runbook.run_command("revoke", deployment, 2, "--role", "replica")
        discarded_digests = runbook.run_job(promote=False)
        runbook.client.promote_version(6, force=True)
        wait_until(lambda: len(list_member_files(runbook, "model.safetensors")) == 8)
        runbook.destroy_replicas(*runbook.directories)
        restore_directory(backup, deployment / "operator")

        run_block("Restore from the archive", 0)
        runbook.install_copy(copy, tmp_path / "restored-0")
        runbook.start_replicas(*tmp_path.glob("restored-?"))
        # Only the members know generation 2, and they tell the new replicas.
        runbook.wait_for_log_line(tmp_path / "restored-0", "in generation 2")
        # An interrupted command: the generation is signed, but no request has reached its leader.
        request = ChangeRequest(None, [], TIMEOUT_SECONDS, (steps := []).append, print)
        apply_change(deployment / "operator", ForcedChange, request)
        for name in "former", "alice":
            assert runbook.cluster.is_revoked(Credentials(deployment / "operators" / name))
        output = "".join(steps) + run_block("Restore from a copy", 2)
        assert "warning: No reachable log is of generation 2" in output
        assert runbook.cluster.is_revoked(Credentials(deployment / "operators/former"))
        assert runbook.cluster.is_revoked(Credentials(deployment / "operators/alice"))
        with Cluster(tmp_path / "alice", TIMEOUT_SECONDS) as client:
            assert len(client.list_jobs()) == 1
            assert client.list_members()[0].models == ["default", "mule"]
        wait_until(lambda: not list_member_files(runbook, "model.safetensors"))
        discarded_paths = list_member_files(runbook, "discarded-*.safetensors")
        assert [load_model(path).version for path in discarded_paths] == [6] * 8

        assert runbook.run_job(2, promote=False)[0] != discarded_digests[0]
        assert runbook.list_digests(1) == kept_digests
        runbook.client.promote_version(5, force=True)
        wait_until(lambda: len(list_member_files(runbook, "model.safetensors")) == 8)
