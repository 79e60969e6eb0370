"""The commands of docs/operations.md and docs/deployment.md, read from those files.

A replaced machine keeps running, under another address.
"""

import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from tempfile import mkdtemp

import pytest

from fedauc.deployment.config import ReplicaAddress, load_replica_config, save_config
from fedauc.simulation.local_cluster import reserve_port
from tests.coordinator.live_cluster import run_cluster
from tests.coordinator.test_runbook import Runbook

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"

pytestmark = pytest.mark.skipif(shutil.which("curl") is None, reason="curl is not on PATH")


def find_command(file_name, text):
    """Return the first code block or inline code of the page that contains `text`."""
    page = (DOCS_DIRECTORY / file_name).read_text()
    matches = re.findall(r"```\w*\n(.*?)```|`([^`]+)`", page, re.DOTALL)
    commands = [block or span for block, span in matches if text in block + span]
    assert commands, f"{file_name} has no command with {text!r}"
    return commands[0]


class Procedures(Runbook):
    def __init__(self, cluster, stack):
        super().__init__(cluster, stack)
        self.root = cluster.directory.parent
        self.digests = [self.run_job()]  # By job.

    def run_script(self, script, replica_id=0, **placeholders):
        directory = self.directories[replica_id]
        port = load_replica_config(directory).replicas[replica_id].dashboard_port
        for documented, local in {
            "sudo -u fedauc ": "",
            "sudo ": "",
            "-o fedauc": f"-o {os.getuid()}",
            "/opt/fedauc/bin/": "",
            "r0.example.org:7402": f"127.0.0.1:{port}",
            **placeholders,
            "/backup/": "./",
            "consortium": self.cluster.directory.name,
            "/var/lib/fedauc/replica": directory,
        }.items():
            script = script.replace(documented, str(local))
        script = (
            f'export no_proxy=127.0.0.1; fedauc() {{ {sys.executable} -m fedauc "$@"; }}\n{script}'
        )
        result = subprocess.run(
            ["sh", "-ec", script], cwd=self.root, input="y\n", capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def wait_until_ready(self, replica_ids=range(3)):
        script = find_command("operations.md", "systemctl restart").partition("\n")[2]
        for replica_id in replica_ids:
            assert self.run_script(script, replica_id) == "ready\n"

    def install_directory(self, replica_id):
        directory = (self.root / "replacement").rename(mkdtemp(dir=self.root))
        config = load_replica_config(directory)
        config.worker_count = 1
        save_config(config)
        self.directories[replica_id] = directory

    def replace_replica(self, replica_id):
        script = find_command("operations.md", "--output replacement")
        self.run_script(script.replace(" 1 ", f" {replica_id} "))
        self.kill_replica(replica_id)
        self.start_old_machine(replica_id, self.directories[replica_id])
        self.install_directory(replica_id)
        self.start_replica(replica_id)

    def start_old_machine(self, replica_id, directory):
        config = load_replica_config(directory)
        ports = [reserve_port(self.stack) for _ in range(3)]
        config.replicas[replica_id] = ReplicaAddress("127.0.0.1", *ports)
        config.directory = config.directory.rename(mkdtemp(dir=self.root))
        save_config(config)
        self.start_process(config.directory)

    def replace_leader(self):
        self.replace_replica(self.cluster.get_leader().replica_id)

    def replace_backup_source(self):
        self.replace_replica(0)

    def renew_certificates(self):
        command = find_command("deployment.md", "fedauc enroll consortium NAME")
        self.run_script(command, NAME="admin --role operator")
        for replica_id, directory in enumerate(self.directories):
            local_directory = self.cluster.directory / "replicas" / str(replica_id)
            self.run_script(command, NAME=f"{replica_id} --role replica")
            if local_directory != directory:
                shutil.copy(local_directory / "certificate.pem", directory)

    def restart_replicas(self):
        leader_id = self.cluster.get_leader().replica_id
        for replica_id in sorted(range(3), key=leader_id.__eq__):
            self.cluster.processes[replica_id].terminate()
            assert self.cluster.processes[replica_id].wait() == 0
            self.start_replica(replica_id)
            self.wait_until_ready([replica_id])

    def create_backup(self):
        output = self.run_script(find_command("operations.md", "backup=") + 'echo "$backup"')
        self.backup = self.root / output.splitlines()[-1]

    def restore_backup(self):
        for replica_id in range(3):
            self.kill_replica(replica_id)
        lost_directories = list(self.directories)
        for replica_id in range(3):
            command = find_command("operations.md", "--output DIRECTORY")
            self.run_script(command, ID=replica_id, DIRECTORY="replacement")
            self.install_directory(replica_id)
        shutil.rmtree(lost_directories[0])
        command = find_command("operations.md", "DIRECTORY/revocations.json")
        new_directory, self.directories[0] = self.directories[0], self.backup
        (self.backup / "dashboard-password").write_text("an outdated password")
        self.run_script(command, DIRECTORY=new_directory.name)
        assert len({(item / "dashboard-password").read_text() for item in self.directories}) == 1
        for replica_id in (0, 1):
            self.run_script(find_command("operations.md", "fedauc recover /var"), replica_id)
            self.start_replica(replica_id)
        self.wait_for_version([0, 1], sum(map(len, self.digests)))
        self.start_replica(2)
        self.check_cluster()
        for replica_id in (1, 2):
            self.start_old_machine(replica_id, lost_directories[replica_id])

    def run_next_job(self):
        self.digests.append(self.run_job())

    def check_cluster(self):
        self.wait_until_ready()
        for job_id, digests in enumerate(self.digests, 1):
            assert [summary.digest for summary in self.client.list_versions(job_id)] == digests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no command revokes a replica")
def test_each_procedure_twice_keeps_the_versions_and_the_revocations(tmp_path):
    with run_cluster(tmp_path) as cluster, ExitStack() as stack:
        procedures = Procedures(cluster, stack)
        procedures.check_cluster()
        for run_procedure in (
            procedures.create_backup,
            procedures.replace_backup_source,
            procedures.restore_backup,
            procedures.renew_certificates,
            procedures.restart_replicas,
            procedures.run_next_job,
            procedures.renew_certificates,
            procedures.replace_leader,
            procedures.restart_replicas,
            procedures.create_backup,
            procedures.restore_backup,
            procedures.run_next_job,
        ):
            run_procedure()
            procedures.check_cluster()
