"""Writes release-0.2.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.2.0 aceec95
    PYTHONPATH=../fedauc-0.2.0/src python -m tests.upgrade.write_fixture_0_2_0

Members hold daily partitions with categorical and lookup columns. Job 1 is a cold start, and job 2
a warm start on the next day. An operator then rolls back to job 1, and job 3 is running. Each
member's directory holds its consent, data history, sent record and promoted model.
"""

import numpy as np

from tests.upgrade.fixture_writing import (
    MEMBER_NAMES,
    create_fixture,
    generate_columns,
    run_deployment,
    write_outputs,
    write_table,
)

JOB_FILE = """\
name = "daily"
holdout = "data/holdout.parquet"
warm_start_version = "latest"
rounds = {round_count}

[model]
hidden_sizes = [8]
"""
ROUND_COUNTS = 12, 4, 50
ROLLBACK_VERSION, LAST_VERSION = 12, 18
MERCHANT_COUNT = 160


def write_day(root, day):
    tables = [(f"data/members/{name}/day-{day}.parquet", 600) for name in MEMBER_NAMES]
    for index, (path, row_count) in enumerate([*tables, ("data/holdout.parquet", 8000)]):
        generator = np.random.default_rng([day, index])
        columns = generate_columns(generator, row_count)
        # Low indexes are frequent, and every fourth merchant has more fraud.
        merchants = (MERCHANT_COUNT * generator.random(row_count) ** 2).astype(int)
        is_targeted = generator.random(row_count) < 0.4 * columns["label"]
        merchants[is_targeted] -= merchants[is_targeted] % 4
        write_table(root / path, columns | {"merchant": [f"shop {i}" for i in merchants]})


def run_job(root, cluster, job_id, prepare_last_job=lambda root: None):
    write_day(root, job_id)
    path = root / f"job-{job_id}.toml"
    path.write_text(JOB_FILE.format(round_count=ROUND_COUNTS[job_id - 1]))
    if job_id == len(ROUND_COUNTS):
        cluster.promote_version(ROLLBACK_VERSION)
        prepare_last_job(root)
    cluster.submit_job(path, f"request-{job_id}")
    if job_id < len(ROUND_COUNTS):
        assert cluster.wait_for_job(job_id).promotion.is_promoted


def write_fixture(release, record_format_version, prepare_last_job=lambda root: None):
    with create_fixture(release, record_format_version) as root:
        write_day(root, 1)
        with run_deployment(root, "data/members/{name}", LAST_VERSION) as cluster:
            for job_id in range(1, len(ROUND_COUNTS) + 1):
                run_job(root, cluster, job_id, prepare_last_job)
            write_outputs(root, cluster, LAST_VERSION)


if __name__ == "__main__":
    write_fixture("0.2.0", record_format_version=2)
