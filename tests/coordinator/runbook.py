"""An operator's actions on a `LiveCluster`, including the commands that the manual shows."""

import re
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path
from tempfile import mkdtemp

from fedauc.deployment.arguments import parse_replica_address
from fedauc.deployment.config import load_replica_config, save_config
from fedauc.simulation.cluster.local_cluster import reserve_port
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs" / "operators"
SMALL_JOB = {"positive_batch_rows": 200, "negative_batch_rows": 400}
ENDLESS_ROUND_COUNT = 1_000_000
MANUAL_DIRECTORY = "/var/lib/fedauc/replica"
FEDAUC = [sys.executable, "-m", "fedauc"]


def read_manual_block(page, heading, block_index):
    section = (DOCS_DIRECTORY / page).read_text().split(f"\n## {heading}\n")[1]
    return re.findall(r"```sh\n(.*?)```", section.split("\n## ")[0], re.DOTALL)[block_index]


def run_manual_script(script, directory, replacements):
    """Run `script` with local hosts and paths in place of the manual's. Confirm any question."""
    replacements = (
        dict.fromkeys(["sudo -u fedauc ", "sudo ", "/opt/fedauc/bin/"], "") | replacements
    )
    pattern = "|".join(map(re.escape, replacements))
    assert not re.search("example.org|s3://|/var/|/backup/", re.sub(pattern, "", script))
    script = re.sub(pattern, lambda match: str(replacements[match[0]]), script)
    script = f'export no_proxy=127.0.0.1; fedauc() {{ {" ".join(FEDAUC)} "$@"; }}\n{script}'
    result = subprocess.run(
        ["sh", "-ec", script], cwd=directory, input="y\n", capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


class Runbook:
    def __init__(self, cluster, stack):
        self.cluster, self.client, self.stack = cluster, cluster.client, stack
        self.root = cluster.directory.parent
        self.directories = sorted((cluster.directory / "replicas").iterdir())  # By replica ID.
        self.processes = dict(zip(self.directories, cluster.processes, strict=True))

    def run_command(self, *arguments):
        result = self.cluster.run_command(*arguments)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def run_failing_command(self, *arguments):
        result = self.cluster.run_command(*arguments)
        assert result.returncode == 1 and "Traceback" not in result.stderr, result
        return result.stderr

    def read_status(self, *options):
        """Return the output of `fedauc status`, once it finds a leader."""

        def run_status():
            result = self.cluster.run_command("status", *options)
            return result.returncode == 0 and result.stdout

        return wait_until(run_status)

    def reconfigure_cluster(self, *options):
        options = *options, "--yes", "--timeout", TIMEOUT_SECONDS
        return self.run_command("reconfigure", self.cluster.directory, *options)

    def run_manual_block(self, page, heading, block_index, replacements=None):
        return self.run_script(read_manual_block(page, heading, block_index), replacements)

    def run_script(self, script, replacements=None):
        replacements = {"consortium": self.cluster.directory} | (replacements or {})
        return run_manual_script(script, self.root, replacements)

    def copy_replica(self, directory):
        """Return the copy that the manual's commands have made."""
        script = read_manual_block("backup.md", "Restore from a copy", 0) + 'echo "$backup"'
        output = self.run_script(script, {MANUAL_DIRECTORY: directory, "/backup/": "./copy-"})
        return self.root / output.splitlines()[-1]

    def install_copy(self, copy, directory):
        replacements = {MANUAL_DIRECTORY: directory, "$backup": copy}
        self.run_manual_block("backup.md", "Restore from a copy", 1, replacements)

    def reserve_address(self):
        return "127.0.0.1:" + ":".join(str(reserve_port(self.stack)) for _ in range(3))

    def enroll_replica(self, replica_id, name, address=None):
        options = "--role", "replica", "--output", self.root / name
        options += ("--address", address) if address else ()
        self.run_command("enroll", self.cluster.directory, replica_id, *options)
        return self.root / name

    def start_process(self, command, directory):
        log_file = self.stack.enter_context(self.get_log_path(directory).open("w"))
        process = subprocess.Popen([*FEDAUC, command, directory], stderr=log_file)
        self.stack.callback(self.stack.enter_context(process).kill)
        self.processes[directory] = process

    def get_log_path(self, directory):
        return self.root / f"replica_{directory.name}.log"

    def start_replicas(self, *directories):
        for directory in directories:
            config = load_replica_config(directory)
            config.worker_count = 1
            save_config(config)
            self.start_process("coordinator", directory)
        for directory in directories:
            self.wait_for_log_line(directory, "changed role")

    def restart_replica(self, directory):
        self.processes[directory].terminate()
        assert self.processes[directory].wait() == 0
        self.start_replicas(directory)

    def start_old_machine(self, directory):
        """Run a replaced directory under another address and name. Return its new path."""
        config = load_replica_config(directory)
        config.address = parse_replica_address(self.reserve_address())
        config.directory = directory.rename(mkdtemp(dir=self.root))
        save_config(config)
        self.start_replicas(config.directory)
        return config.directory

    def wait_for_log_line(self, directory, text):
        wait_until(lambda: text in self.get_log_path(directory).read_text())

    def kill_replicas(self, *directories):
        for directory in directories:
            self.processes[directory].kill()
        for directory in directories:
            self.processes[directory].wait()

    @contextmanager
    def pause_replicas(self, *directories):
        for directory in directories:
            self.processes[directory].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for directory in directories:
                self.processes[directory].send_signal(signal.SIGCONT)

    def destroy_replicas(self, *directories):
        self.kill_replicas(*directories)
        for directory in directories:
            shutil.rmtree(directory)

    def start_endless_job(self):
        job = self.cluster.submit_job(rounds=ENDLESS_ROUND_COUNT, **SMALL_JOB)
        self.cluster.wait_for_versions(2)
        return job

    def run_job(self, round_count=3, **settings):
        job = self.cluster.submit_job(rounds=round_count, **SMALL_JOB, **settings)
        self.client.wait_for_job(job.job_id)
        digests = self.list_digests(job.job_id)
        assert len(digests) == round_count
        return digests

    def list_digests(self, job_id=None):
        return [summary.digest for summary in self.client.list_versions(job_id)]

    def wait_for_replicas(self, replica_ids, version=0):
        """Wait until exactly `replica_ids` vote, have `version`, and serve every member."""

        def list_ready_ids():
            return [
                status.replica_id
                for status in self.client.get_replica_statuses()
                if not isinstance(status, str)
                and status.log.role in ("leader", "follower")
                and status.has_listening_workers
                and status.version >= version
            ]

        wait_until(lambda: list_ready_ids() == list(replica_ids))
        member_count = len(list((self.root / "data/members").iterdir()))
        wait_until(lambda: self.cluster.get_leader().connected_member_count == member_count)


@contextmanager
def open_runbook(root, **options):
    with run_cluster(root, **options) as cluster, ExitStack() as stack:
        yield Runbook(cluster, stack)
