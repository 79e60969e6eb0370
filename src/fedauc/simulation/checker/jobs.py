"""Derives from the log which model each record belongs to, and when each job starts."""

from collections import defaultdict

from fedauc.simulation.checker.records import (
    DEFAULT_MODEL,
    EvaluationCommitted,
    JobAborted,
    JobQueued,
    JobStarted,
    Record,
    RoundRepeated,
    SumAnnounced,
    VersionCommitted,
    VersionPromoted,
)


class JobTable:
    def __init__(self) -> None:
        self.submit_indexes: dict[int, int] = {}  # By job ID, as is the next.
        self._model_names: dict[int, str] = {}
        self._running_job_ids: dict[str, int] = {}  # By model name, as is the next.
        # Whether each queued job is a trial, by job ID.
        self._queues: defaultdict[str, dict[int, bool]] = defaultdict(dict)

    def route_record(self, index: int, record: Record | None) -> str | None:
        """Return the model whose versions or promotion `record` affects, if any."""
        match record:
            case VersionPromoted():
                return record.model_name
            case JobQueued() | JobStarted():
                return self._add_job(index, record)
            case RoundRepeated():
                return self._model_names.get(record.attempt.job_id, DEFAULT_MODEL)
            case SumAnnounced():
                return self._model_names.get(record.job_id, DEFAULT_MODEL)
            case VersionCommitted() | EvaluationCommitted() | JobAborted():
                name = self._model_names.get(record.job_id, DEFAULT_MODEL)
                has_ended = not isinstance(record, VersionCommitted) or record.snapshot.is_final
                if isinstance(record, JobAborted) and record.job_id in self._queues[name]:
                    del self._queues[name][record.job_id]
                    return None
                if has_ended and self._running_job_ids.get(name) == record.job_id:
                    del self._running_job_ids[name]
                return name
        return None

    def _add_job(self, index: int, record: JobQueued | JobStarted) -> str | None:
        name, job_id = record.spec.model_name, record.job_id
        queue, is_new = self._queues[name], job_id == len(self._model_names) + 1
        next_job_id = min(queue, key=lambda id_: (queue[id_], id_), default=None)
        is_started = (
            isinstance(record, JobStarted)
            and name not in self._running_job_ids
            and (job_id == next_job_id if queue else is_new)
        )
        if is_new and (is_started or isinstance(record, JobQueued)):
            self._model_names[job_id], self.submit_indexes[job_id] = name, index
            queue[job_id] = not record.spec.promote
        if not is_started:
            return None
        self._running_job_ids[name] = job_id
        del queue[job_id]
        return name
