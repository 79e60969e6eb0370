"""`LogWorkload` with erasable entries, which must finally be absent from every disk and archive."""

from testing.deterministic.cluster import Cluster
from testing.deterministic.log_workload import LogWorkload
from testing.deterministic.scheduler import ViolationError

TABLE_PREFIX = b"table"
_REQUEST_INTERVAL_SECONDS = 0.1
_LATER_ENTRY_COUNT = 12


def is_table(head: bytes) -> bool | None:
    return head.startswith(TABLE_PREFIX) or None


def get_remainder(data: bytes) -> bytes:
    """Half of the tables keep some of their bytes."""
    return data[24 : len(data) // 2] if len(data) >= 128 and data[len(TABLE_PREFIX)] % 2 else b""


def select_table_data(data: bytes) -> bool | bytes | None:
    return is_table(data) and (get_remainder(data) or True)


class ErasureWorkload(LogWorkload):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self._last_index, self._later_indexes = 0, frozenset[int]()
        self._is_request_final = False
        cluster.checker.may_be_erased = self._is_requested
        cluster.checker.get_remainder = get_remainder
        self._request_erasure()

    def create_entry(self) -> bytes:
        random = self._scheduler.random
        if self._scheduler.draw_boolean(0.5):
            return TABLE_PREFIX + random.randbytes(random.randrange(64, 1500))
        return super().create_entry()

    def check_results(self) -> None:
        cluster = self._cluster
        self._extend_request()
        self._is_request_final = True

        def is_erased() -> bool:
            statuses = [process.log.get_status() for process in cluster.processes.values()]
            is_archive_erased = not cluster.archives or any(
                item.role == "leader"
                and item.archive_erased_index >= self._last_index
                and not item.archive_unerased_count
                for item in statuses
            )
            return is_archive_erased and all(
                item.erased_index >= self._last_index and not item.unerased_count
                for item in statuses
            )

        self._send_request()
        self._scheduler.run_until(is_erased, "the erasure")
        files = [item for disk in cluster.disks for item in disk.copy_durable_contents().values()]
        files += [
            item for archive in cluster.archives.values() for item in archive.objects.values()
        ]
        content = b"".join(files)
        for index, entry in enumerate(cluster.checker.committed, 1):
            if self._is_requested(index, entry.data):
                cluster.counts["erased entry"] += 1
                if any(part in content for part in (entry.data[:24], entry.data[-24:])):
                    raise ViolationError(f"entry {index} is not erased everywhere")
        super().check_results()

    def _is_requested(self, index: int, data: bytes) -> bool:
        return (index <= self._last_index or index in self._later_indexes) and bool(is_table(data))

    def _extend_request(self) -> None:
        """Request all but the newest entries, and two thirds of those."""
        entry_count = len(self._cluster.checker.committed)
        self._last_index = max(self._last_index, entry_count - _LATER_ENTRY_COUNT, 1)
        indexes = range(self._last_index + 1, entry_count + 1)
        self._later_indexes = frozenset(index for index in indexes if index % 3)

    def _send_request(self) -> None:
        for process in self._cluster.processes.values():
            if self._last_index:
                process.log.erase_entries(self._last_index, select_table_data, self._later_indexes)

    def _request_erasure(self) -> None:
        """A restarted process gets the request again, as it does from its replicated state."""
        if self._scheduler.draw_boolean(0.2) and not self._is_request_final:
            self._extend_request()
        self._send_request()
        self._scheduler.call_later(_REQUEST_INTERVAL_SECONDS, self._request_erasure)
