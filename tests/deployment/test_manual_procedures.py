"""The manual's procedures one after another, with the commands read from its pages.

A replaced machine keeps running, under another address.
"""

import re
import shutil
from tempfile import mkdtemp

import pytest

from fedauc.deployment.config import load_replica_config
from tests.coordinator.runbook import (
    DOCS_DIRECTORY,
    MANUAL_DIRECTORY,
    open_runbook,
    read_manual_block,
)

pytestmark = pytest.mark.skipif(shutil.which("curl") is None, reason="curl is not on PATH")


def find_inline_code(page, text):
    return re.search(f"`([^`\\n]*{text}[^`\\n]*)`", (DOCS_DIRECTORY / page).read_text())[1]


class Procedures:
    def __init__(self, runbook):
        self.runbook, self.root, self.directories = runbook, runbook.root, runbook.directories
        self.digests = [runbook.run_job()]  # By job.

    def wait_until_ready(self, directory):
        script = read_manual_block("operations.md", "Rolling restart", 0).partition("\n")[2]
        address = f"127.0.0.1:{load_replica_config(directory).own_address.dashboard_port}"
        replacements = {"r0.example.org:7402": address, MANUAL_DIRECTORY: directory}
        assert self.runbook.run_script(script, replacements) == "ready\n"

    def install_directory(self, replica_id, name):
        self.directories[replica_id] = (self.root / name).rename(mkdtemp(dir=self.root))

    def replace_replica(self, replica_id, uses_request=False):
        runbook, section = self.runbook, ("changing-replicas.md", "Replace a lost disk or machine")
        script = read_manual_block(*section, 0).replace(" 1 ", f" {replica_id} ").strip()
        if uses_request:
            runbook.run_script(find_inline_code(section[0], "--create-request"))
            script += " --request new-key/request.pem; mv new-key/key.pem replacement-1"
        runbook.run_script(script)
        runbook.kill_replicas(self.directories[replica_id])
        runbook.start_old_machine(self.directories[replica_id])
        self.install_directory(replica_id, "replacement-1")
        runbook.start_replicas(self.directories[replica_id])
        runbook.run_manual_block(*section, 1)

    def replace_leader(self):
        self.replace_replica(self.runbook.cluster.get_leader().replica_id, uses_request=True)

    def replace_backup_source(self):
        self.replace_replica(0)

    def renew_certificates(self):
        command = read_manual_block("certificates.md", "Renew a certificate", 0)
        self.runbook.run_script(command, {"south-bank": "admin --role operator"})
        for replica_id, directory in enumerate(self.directories):
            local_directory = self.runbook.cluster.directory / "replicas" / str(replica_id)
            output = self.runbook.run_script(
                command, {"south-bank": f"{replica_id} --role replica"}
            )
            assert "fedauc reconfigure" not in output
            shutil.copy(local_directory / "certificate.pem", directory)

    def change_running_key(self):
        directory = self.runbook.enroll_replica(1, "key-1")
        for name in "key.pem", "certificate.pem":
            shutil.copy(directory / name, self.directories[1])
        self.runbook.reconfigure_cluster()

    def restart_replicas(self):
        leader_id = self.runbook.cluster.get_leader().replica_id
        for replica_id in sorted(range(3), key=leader_id.__eq__):
            self.runbook.restart_replica(self.directories[replica_id])
            self.wait_until_ready(self.directories[replica_id])

    def create_backup(self):
        self.backup = self.runbook.copy_replica(self.directories[0])

    def restore_backup(self):
        runbook, lost_directories = self.runbook, list(self.directories)
        runbook.kill_replicas(*lost_directories)
        shutil.rmtree(lost_directories[0])
        runbook.run_manual_block("backup.md", "Restore from the archive", 0)
        for replica_id in range(3):
            self.install_directory(replica_id, f"restored-{replica_id}")
        runbook.install_copy(self.backup, self.directories[0])
        runbook.start_replicas(*self.directories)
        runbook.run_manual_block("backup.md", "Restore from a copy", 2)
        for directory in map(runbook.start_old_machine, lost_directories[1:]):
            runbook.wait_for_log_line(directory, '"role": "sealed"')

    def run_next_job(self):
        self.digests.append(self.runbook.run_job())

    def check_cluster(self):
        for directory in self.directories:
            self.wait_until_ready(directory)
        for job_id, digests in enumerate(self.digests, 1):
            assert self.runbook.list_digests(job_id) == digests


def test_each_procedure_twice_keeps_the_versions_and_the_revocations(tmp_path):
    with open_runbook(tmp_path) as runbook:
        procedures = Procedures(runbook)
        procedures.check_cluster()
        for run_procedure in (
            procedures.create_backup,
            procedures.replace_backup_source,
            procedures.restore_backup,
            procedures.renew_certificates,
            procedures.restart_replicas,
            procedures.run_next_job,
            procedures.change_running_key,
            procedures.renew_certificates,
            procedures.replace_leader,
            procedures.restart_replicas,
            procedures.create_backup,
            procedures.restore_backup,
            procedures.run_next_job,
        ):
            run_procedure()
            procedures.check_cluster()
