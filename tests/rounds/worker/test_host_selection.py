from collections import Counter

import pytest

from fedauc.protocol.member_messages import WorkerHost
from fedauc.rounds.worker.host_selection import select_worker_host

NAMES = [f"member_{index}" for index in range(4000)]
HOSTS = [WorkerHost(f"0.{index}", 1, "h", 1, count) for index, count in enumerate([2, 2, 4, 8])]


def test_shares_are_proportional_to_worker_counts():
    counts = Counter(select_worker_host(name, HOSTS) for name in NAMES)
    for host in HOSTS:
        assert counts[host] == pytest.approx(len(NAMES) * host.worker_count / 16, rel=0.12)


def test_only_the_members_of_a_removed_host_move():
    for name in NAMES:
        previous = select_worker_host(name, HOSTS)
        assert previous in (HOSTS[0], select_worker_host(name, HOSTS[:0:-1]))
