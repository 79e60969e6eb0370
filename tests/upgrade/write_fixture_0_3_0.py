"""Writes release-0.3.0.tar.xz: a stopped deployment of that release, its tables and its outputs.

    git worktree add ../fedauc-0.3.0 baf836b
    PYTHONPATH=../fedauc-0.3.0/src python -m tests.upgrade.write_fixture_0_3_0

The jobs are those of write_fixture_0_2_0.py. Each member's directory also holds its cache.
"""

import time

from tests.upgrade.fixture_writing import MEMBER_NAMES
from tests.upgrade.write_fixture_0_2_0 import ROUND_COUNTS, write_fixture


def wait_for_caches(root):
    """Between jobs, a member stores one file for the job and one for each partition."""
    file_count = len(MEMBER_NAMES) * (1 + len(ROUND_COUNTS))
    while len(list(root.glob("deployment/members/*/cache/[!.]*"))) < file_count:
        time.sleep(0.1)


if __name__ == "__main__":
    write_fixture("0.3.0", record_format_version=3, prepare_last_job=wait_for_caches)
