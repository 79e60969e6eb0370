"""Writes release-0.5.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.5.0 932c7495
    PYTHONPATH=../fedauc-0.5.0/src python -m tests.upgrade.write_fixture_0_5_0

The jobs are those of write_fixture_0_2_0.py, with an `id_column` and a boosting stage. In addition:

- Job 1 runs in generation 1, whose archive is `archive/`. Generation 2 has none, because a signed
  archive URL cannot move with the fixture.
- After job 2, job 1's table is erased, and `former_bank` is revoked.
"""

from contextlib import ExitStack
from datetime import UTC, datetime

import pyarrow.parquet as pq

from fedauc.deployment.provisioning import Applicant, enroll_applicants
from tests.upgrade import fixture_writing
from tests.upgrade import write_fixture_0_2_0 as daily
from tests.upgrade.write_fixture_0_4_0 import run_command

JOB_KEYS = 'id_column = "transaction_id"\nboosting_rounds = {count}\n'
BOOSTING_ROUND_COUNTS = 4, 2, 49  # Job 3 stalls in its boosting stage.


def write_day(root, day):
    daily.write_day(root, day)
    for path in [*root.glob(f"data/members/*/day-{day}.parquet"), root / "data/holdout.parquet"]:
        table = pq.read_table(path)
        ids = [f"{path.parent.name}-{day}-{index}" for index in range(len(table))]
        pq.write_table(table.append_column("transaction_id", [ids]), path)


def submit_job(root, cluster, job_id):
    write_day(root, job_id)
    path = root / f"job-{job_id}.toml"
    keys = JOB_KEYS.format(count=BOOSTING_ROUND_COUNTS[job_id - 1])
    path.write_text(keys + daily.JOB_FILE.format(round_count=daily.ROUND_COUNTS[job_id - 1]))
    return cluster.submit_job(path, f"request-{job_id}")


def write_fixture(release, record_format_version, prepare_last_job=lambda root, cluster: None):
    fixture = fixture_writing.create_fixture(release, record_format_version)
    with fixture as root, ExitStack() as stack:
        directory = root / "deployment"
        write_day(root, 1)
        fixture_writing.create_deployment(directory, stack)
        applicants = [Applicant("member", "former_bank", (1, 1)), Applicant("auditor", "carol")]
        enroll_applicants(directory, applicants, fixture_writing.CENTURY)
        fixture_writing.start_members(root, "data/members/{name}", daily.LAST_VERSION)
        cluster = stack.enter_context(fixture_writing.run_replicas(root))
        run_command("reconfigure", directory, "--archive", root / "archive")
        cluster.wait_for_job(submit_job(root, cluster, 1).job_id)
        run_command("reconfigure", directory, "--archive", "none", "--yes")
        erasure_time = datetime.now(UTC)
        cluster.wait_for_job(submit_job(root, cluster, 2).job_id)
        cluster.erase_tables(erasure_time)
        run_command("revoke", directory, "former_bank")
        cluster.promote_version(daily.ROLLBACK_VERSION)
        prepare_last_job(root, cluster)
        submit_job(root, cluster, 3)
        fixture_writing.write_outputs(root, cluster, daily.LAST_VERSION)


if __name__ == "__main__":
    write_fixture("0.5.0", record_format_version=4)
