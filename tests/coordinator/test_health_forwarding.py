"""Health reports and handovers under partial partitions.

See journal/bugs/replication/unelectable-successor.md.
"""

from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from fedauc.coordinator.monitoring.health import Health, MemberBits
from fedauc.coordinator.peers.connections import Topic
from fedauc.coordinator.replica import Replica
from fedauc.timeouts import TIMEOUTS
from tests.replication.support import ScriptedCluster
from tests.replication.test_handover_partitions import (
    count_commits,
    cut_links,
    draw_partition,
    get_highest_term,
    list_electable_replicas,
)

ROSTER_BITS, MINORITY_BITS = 0b111111, 0b11


def start_health_monitors(cluster, cuts, preferred_id):
    """Run `Replica`'s report handlers. Most members reach only `preferred_id`."""
    replicas = {}

    def send_report(sender_id, receiver_id, data, topic):
        if (sender_id, receiver_id) not in cuts:
            is_direct = topic == Topic.HEALTH
            handler = (
                Replica._handle_health_report
                if is_direct
                else Replica._handle_forwarded_health_report
            )
            handler(replicas[receiver_id], sender_id, data)

    def run_interval():
        for replica_id, replica in replicas.items():
            bits = ROSTER_BITS if replica_id == preferred_id else MINORITY_BITS
            replica._health.handle_interval(MemberBits(bits, bits), ROSTER_BITS)
            reason = replica._health.describe_unreachability()
            cluster.processes[replica_id].node.set_impairment(reason)
        cluster.scheduler.call_later(TIMEOUTS.health_interval_seconds, run_interval)

    for replica_id, process in cluster.processes.items():
        peers = SimpleNamespace(
            peer_ids=process.node.state.peer_ids, send=partial(send_report, replica_id)
        )
        replica = replicas[replica_id] = SimpleNamespace(
            _peers=peers, log=process.node.connectivity
        )
        replica._health = Health(partial(Replica._broadcast_health, replica), lambda bits: False)
    run_interval()


@pytest.mark.parametrize("replica_count", [3, 5])
def test_only_an_electable_replica_impairs_replicas_that_do_not_hear_it(replica_count):
    for seed in range(30):
        random, cluster = Random(seed), ScriptedCluster(replica_count, seed)
        cuts, preferred_id = draw_partition(random, replica_count), random.randrange(replica_count)
        cut_links(cluster, cuts)
        if not count_commits(cluster, 10) or not count_commits(cluster, 1):
            continue  # Only outdated replicas are electable.
        term = get_highest_term(cluster)
        start_health_monitors(cluster, cuts, preferred_id)
        count_commits(cluster, 10)
        assert count_commits(cluster, 8) == 8, seed
        assert get_highest_term(cluster) - term <= replica_count, seed
        if preferred_id in list_electable_replicas(replica_count, cuts):
            assert cluster.find_leader().replica_id == preferred_id, seed
        else:
            for replica_id in range(replica_count):
                if (preferred_id, replica_id) in cuts:
                    assert not cluster.get_status(replica_id).impairment, seed
