"""Writes release-0.1.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.1.0 89c556e
    PYTHONPATH=../fedauc-0.1.0/src python -m tests.upgrade.write_fixture_0_1_0

Job 1 has a small network, job 2 has the default one, and job 3 is running with an accepted update
that no version holds.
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

SMALL_MODEL = "[model]\nhidden_sizes = [8]\n"
JOB_FILES = [
    f"rounds = 20\n{SMALL_MODEL}",
    "rounds = 2\n",
    f"rounds = 50\nreceipt_delay_seconds = 0.5\nlocal_steps = 2\n{SMALL_MODEL}",
]
LAST_VERSION = 24
MEMBER_SOURCE = "data/members/{name}.parquet"


def main():
    with create_fixture("0.1.0", record_format_version=1) as root:
        paths = [
            *(MEMBER_SOURCE.format(name=name) for name in MEMBER_NAMES),
            "data/holdout.parquet",
        ]
        for seed, path in enumerate(paths):
            row_count = 500 if seed < len(MEMBER_NAMES) else 2000
            write_table(root / path, generate_columns(np.random.default_rng(seed), row_count))
        with run_deployment(root, MEMBER_SOURCE, LAST_VERSION) as cluster:
            for job_id, text in enumerate(JOB_FILES, 1):
                path = root / f"job-{job_id}.toml"
                path.write_text(f'holdout = "data/holdout.parquet"\n{text}')
                cluster.submit_job(path, f"request-{job_id}")
                if job_id < len(JOB_FILES):
                    cluster.wait_for_job(job_id)
            write_outputs(root, cluster, LAST_VERSION)


if __name__ == "__main__":
    main()
