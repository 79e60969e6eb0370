"""Writes release-0.4.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.4.0 fc9131d
    PYTHONPATH=../fedauc-0.4.0/src python -m tests.upgrade.write_fixture_0_4_0

The jobs and the members' directories are those of write_fixture_0_3_0.py. In addition:

- Before job 1, `bank_3` is revoked and enrolled with a new key, and replica 2 is replaced.
- After job 1, `admin` revokes the member `former_bank`. The operator `alice` revokes the operator
  `former_operator` through the API, so `roster.json` lacks that revocation.
- Before job 2, all replicas stop, and `fedauc recover` runs on replicas 0 and 1.

`revoked/` holds the four revoked directories. `pending-recover/` is a final copy of replica 0 on
which `fedauc recover` ran, and which has not started since.
"""

import shutil
import subprocess
import sys
import time
from contextlib import ExitStack

from fedauc.api import Cluster
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from tests.upgrade import fixture_writing
from tests.upgrade.write_fixture_0_2_0 import LAST_VERSION, run_job, write_day
from tests.upgrade.write_fixture_0_3_0 import wait_for_caches


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "fedauc", *arguments], check=True)


def replace_key(root, role, name, row_ceilings=None):
    directory = root / "deployment"
    run_command("revoke", directory, name, "--role", role)
    output_directory = directory / f"{role}s" / name
    output_directory.rename(root / "revoked" / f"{role}-{name}")
    applicant = Applicant(role, name, row_ceilings, output_directory=output_directory)
    enroll_applicants(directory, [applicant], fixture_writing.CENTURY)


def revoke_former_parties(root):
    directory = root / "deployment"
    run_command("revoke", directory, "former_bank")
    with Cluster(directory / "operators/alice") as cluster:
        cluster.revoke(cluster.list_serials("operator", "former_operator"))
    for role, name in ("member", "former_bank"), ("operator", "former_operator"):
        (directory / f"{role}s" / name).rename(root / "revoked" / f"{role}-{name}")


def wait_for_replicas(cluster):
    while not all(
        not isinstance(status, str) and status.log.role in ("leader", "follower")
        for status in cluster.get_replica_statuses()
    ):
        time.sleep(0.1)


def write_fixture():
    with fixture_writing.create_fixture("0.4.0", 3) as root, ExitStack() as stack:
        directory = root / "deployment"
        (root / "revoked").mkdir()
        write_day(root, 1)
        fixture_writing.create_deployment(directory, stack)
        applicants = [Applicant("operator", name) for name in ("alice", "former_operator")]
        applicants.append(Applicant("member", "former_bank", (1, 1)))
        enroll_applicants(directory, applicants, fixture_writing.CENTURY)
        with fixture_writing.run_replicas(root) as cluster:
            wait_for_replicas(cluster)
            replace_key(root, "member", "bank_3", (150, 600))
            replace_key(root, "replica", "2")
        fixture_writing.start_members(root, "data/members/{name}", LAST_VERSION)
        with fixture_writing.run_replicas(root) as cluster:
            wait_for_replicas(cluster)
            run_job(root, cluster, 1)
            revoke_former_parties(root)
        for replica_id in "01":
            run_command("recover", directory / "replicas" / replica_id, "--yes")
        with fixture_writing.run_replicas(root) as cluster:
            wait_for_replicas(cluster)
            for job_id in 2, 3:
                run_job(root, cluster, job_id, wait_for_caches)
            fixture_writing.write_outputs(root, cluster, LAST_VERSION)
        shutil.copytree(directory / "replicas/0", root / "pending-recover")
        run_command("recover", root / "pending-recover", "--yes")


if __name__ == "__main__":
    write_fixture()
