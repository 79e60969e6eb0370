"""A replica that cannot write its log stops. benchmarks/faults/full_disk.py fills a real disk."""

import errno
import os
import resource

from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster


def test_leader_that_cannot_extend_its_log_stops_with_the_cause_and_the_job_continues(tmp_path):
    with run_cluster(tmp_path) as cluster:
        cluster.submit_job(rounds=100_000)
        cluster.wait_for_versions(2)
        leader_id = cluster.get_leader().replica_id
        process = cluster.processes[leader_id]
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1 << 18, 1 << 18))

        assert process.wait(TIMEOUT_SECONDS) == 1
        message = (tmp_path / f"replica_{leader_id}.log").read_text().splitlines()[-1]
        assert message.startswith(f"error: {cluster.directory}/replicas/{leader_id}/log: ")
        assert os.strerror(errno.EFBIG) in message
        cluster.wait_for_versions(5)
