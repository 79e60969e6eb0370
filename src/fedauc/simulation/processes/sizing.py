"""Default process counts, from the member count, the cores and the limit on open files."""

import math
import os
import resource

from fedauc.deployment.config import MAX_DEFAULT_WORKER_COUNT

MAX_SINGLE_WORKER_MEMBER_COUNT = 64
MEMBERS_PER_WORKER = 32
CONNECTION_SHARE_OF_OPEN_FILES = 0.6  # The rest is for other files and for uneven shares.


def compute_worker_count(member_count: int, worker_host_count: int = 0) -> int:
    """Return the count of each replica and each worker host, which all share this machine."""
    if member_count <= MAX_SINGLE_WORKER_MEMBER_COUNT:
        return 1
    useful_count = min(MAX_DEFAULT_WORKER_COUNT, math.ceil(member_count / MEMBERS_PER_WORKER))
    count = math.ceil(min(useful_count, _count_cores() * 3 // 8) / max(1, worker_host_count))
    return max(count, _count_required_processes(member_count))


def compute_member_process_count(member_count: int, replica_count: int) -> int:
    # A member connects to each replica, and to one worker host of each.
    required_count = _count_required_processes(2 * member_count * replica_count)
    return max(min(member_count, round(_count_cores() * 5 / 4)), required_count)


def _count_cores() -> int:
    return len(os.sched_getaffinity(0))


def _count_required_processes(connection_count: int) -> int:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    return math.ceil(connection_count / (hard_limit * CONNECTION_SHARE_OF_OPEN_FILES))
