"""`LogWorkload` with erasable entries, which must finally be absent from every disk and archive."""

from testing.deterministic.cluster import Cluster
from testing.deterministic.log_workload import LogWorkload
from testing.deterministic.scheduler import ViolationError

TABLE_PREFIX = b"table"
_REQUEST_INTERVAL_SECONDS = 0.1


def is_table(head: bytes) -> bool:
    return head.startswith(TABLE_PREFIX)


class ErasureWorkload(LogWorkload):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._last_index = 0
        cluster.checker.may_be_erased = lambda index, data: (
            index <= self._last_index and is_table(data)
        )
        self._request_erasure()

    def create_entry(self) -> bytes:
        random = self._scheduler.random
        if self._scheduler.draw_boolean(0.5):
            return TABLE_PREFIX + random.randbytes(random.randrange(64, 1500))
        return super().create_entry()

    def check_results(self) -> None:
        cluster = self._cluster
        self._last_index = len(cluster.checker.committed)

        def is_erased() -> bool:
            statuses = [process.log.get_status() for process in cluster.processes.values()]
            indexes = [status.erased_index for status in statuses]
            if cluster.archives:
                indexes.append(max(status.archive_erased_index for status in statuses))
            return min(indexes) >= self._last_index

        self._scheduler.run_until(is_erased, "the erasure")
        files = [item for disk in cluster.disks for item in disk.copy_durable_contents().values()]
        files += [
            item for archive in cluster.archives.values() for item in archive.objects.values()
        ]
        content = b"".join(files)
        for index, entry in enumerate(cluster.checker.committed[: self._last_index], 1):
            if is_table(entry.data):
                cluster.counts["erased entry"] += 1
                if any(part in content for part in (entry.data[:24], entry.data[-24:])):
                    raise ViolationError(f"entry {index} is not erased everywhere")
        super().check_results()

    def _request_erasure(self) -> None:
        """A restarted process gets the request again, as it does from its replicated state."""
        if self._scheduler.draw_boolean(0.2):
            self._last_index = max(self._last_index, len(self._cluster.checker.committed))
        for process in self._cluster.processes.values():
            if self._last_index:
                process.log.erase_entries(self._last_index, is_table)
        self._scheduler.call_later(_REQUEST_INTERVAL_SECONDS, self._request_erasure)
