"""Default process counts, from the member count, the cores and the limit on open files."""

import math
import os
import resource

from fedauc.deployment.config import MAX_DEFAULT_WORKER_COUNT

MAX_SINGLE_WORKER_MEMBER_COUNT = 64
MEMBERS_PER_WORKER = 32
CONNECTION_SHARE_OF_OPEN_FILES = 0.6  # The rest is for other files and for uneven shares.


def compute_worker_count(member_count: int) -> int:
    if member_count <= MAX_SINGLE_WORKER_MEMBER_COUNT:
        return 1
    useful_count = min(MAX_DEFAULT_WORKER_COUNT, math.ceil(member_count / MEMBERS_PER_WORKER))
    return max(min(useful_count, _count_cores() * 3 // 8), _count_required_processes(member_count))


def compute_member_process_count(member_count: int, replica_count: int) -> int:
    required_count = _count_required_processes(member_count * replica_count)
    return max(min(member_count, round(_count_cores() * 5 / 4)), required_count)


def _count_cores() -> int:
    return len(os.sched_getaffinity(0))


def _count_required_processes(connection_count: int) -> int:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    return math.ceil(connection_count / (hard_limit * CONNECTION_SHARE_OF_OPEN_FILES))
