"""Random proposals and reads on every replica that considers itself the leader."""

from testing.deterministic.cluster import Cluster
from testing.deterministic.faults import Faults

_STEADY_GAP_SECONDS = 0.25


class LogWorkload:
    def __init__(self, cluster: Cluster) -> None:
        self.faults: Faults = {}
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._mean_gap_seconds = cluster.scheduler.draw_duration(0.02, 1.0)
        self._is_active = True
        self._scheduler.call_later(0, self._send_requests)

    def stop_faults(self) -> None:
        """Add steady requests, because the liveness check would take a long gap for a stall."""
        self._send_requests(_STEADY_GAP_SECONDS)

    def create_entry(self) -> bytes:
        return self._scheduler.random.randbytes(self._scheduler.random.randrange(1, 200))

    def is_progress(self, entry: bytes) -> bool:
        return bool(entry)

    def finish_work(self) -> None:
        checker = self._cluster.checker
        committed_count = len(checker.committed)
        self._scheduler.run_until(lambda: len(checker.committed) > committed_count, "a new commit")
        self.stop_requests()

    def stop_requests(self) -> None:
        self._is_active = False

    def check_results(self) -> None:
        for process in self._cluster.processes.values():
            for index in range(1, process.store.commit_index + 1):
                self._cluster.checker.check_commit(process.node, index, process.log.read_entry)

    def _send_requests(self, gap_seconds: float | None = None) -> None:
        if not self._is_active:
            return
        for replica_id, process in list(self._cluster.processes.items()):
            process.execute_action(self._call_log, replica_id)
        delay_seconds = gap_seconds or self._scheduler.random.expovariate(
            1 / self._mean_gap_seconds
        )
        self._scheduler.call_later(delay_seconds, self._send_requests, gap_seconds)

    def _call_log(self, replica_id: int) -> None:
        node, random = self._cluster.processes[replica_id].log.node, self._scheduler.random
        is_leader = node and node.leader and not node.leader.final_index
        if node and is_leader and self._is_active and not node.state.host_impairment:
            for _ in range(random.choice((0, 1, 1, 1, 4))):
                node.propose_entry(self.create_entry())
            node.confirm_leadership(lambda: self._cluster.counts.update(["confirmed read"]))
