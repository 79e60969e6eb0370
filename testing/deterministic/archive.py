"""An `ArchiveStore` in memory, whose requests can fail before or after their effect."""

from testing.deterministic.scheduler import Scheduler


class SimulatedArchive:
    def __init__(self, scheduler: Scheduler) -> None:
        self.objects: dict[int, bytes] = {}
        self.outage_end_time = 0.0
        self.failure_probability = 0.0
        self.request_seconds = 0.0
        self.request_count = 0
        self.answer_time = 0.0  # When every task that has begun has its outcome.
        self.excluded_machines: set[int] = set()  # They cannot reach it.
        self.is_read_only = False
        self._scheduler = scheduler

    def create_object(self, index: int, content: bytes) -> bool:
        if self.is_read_only:
            raise OSError("simulated refusal of a write")
        is_absent = not self.has_object(index)
        self.objects.setdefault(index, content)
        self._draw_failure()
        return is_absent

    def read_object(self, index: int) -> bytes | None:
        self.request_count += 1
        self._draw_failure()
        return self.objects.get(index)

    def has_object(self, index: int) -> bool:
        return self.read_object(index) is not None

    def replace_objects(self, contents: dict[int, bytes]) -> None:
        for index, content in contents.items():
            self._draw_failure()
            self.objects[index] = content
        self._draw_failure()

    def _draw_failure(self) -> None:
        scheduler = self._scheduler
        if scheduler.now < self.outage_end_time or scheduler.draw_boolean(self.failure_probability):
            raise OSError("simulated archive failure")
