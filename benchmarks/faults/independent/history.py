"""The committed log as plain maps, decoded from docs' record formats and not by the product."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

import msgspec

from benchmarks.faults.independent.events import Event, hash_values, read_events
from benchmarks.faults.independent.settings import load_settings
from fedauc.replication.storage.offline import open_log_read_only

Record = dict


@dataclass
class Version:
    record: Record
    digest: bytes
    job: Record
    base: Record  # The snapshot on which its updates were computed.
    base_content: bytes
    increments: tuple[bytes, ...]


@dataclass
class ModelHistory:
    versions: list[Version] = field(default_factory=list)  # Version 1 first.
    # Each snapshot that a member may adopt, by job ID and version.
    contents: dict[tuple[int, int], set[bytes]] = field(default_factory=lambda: defaultdict(set))
    promotions: list[int | None] = field(default_factory=lambda: [None])

    def get_digest(self, version: int) -> bytes | None:
        if version > len(self.versions):
            return None
        return self.versions[version - 1].digest if version else bytes(32)


class History:
    """A campaign's events and final log, and the findings of the checks."""

    def __init__(self, directory: Path) -> None:
        self.settings = load_settings(directory)
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in read_events(directory):
            self.events[event.kind].append(event)
        self.models: dict[str, ModelHistory] = defaultdict(ModelHistory)
        self.jobs: dict[int, Record] = {}
        self.aborted_jobs: dict[int, Record] = {}
        self.evaluations: dict[int, Record] = {}
        self.promoting_job_ids: set[int] = set()
        # The digest of each applied update, by member, job ID and base version.
        self.applied: dict[tuple[str, int, int], bytes] = {}
        self._bases: dict[int, tuple[Record, bytes, tuple[bytes, ...]]] = {}  # By job ID.
        self._promotion_counts: dict[int, int] = {}  # At each job's submission.
        self._attempt_ids: set[str] = set()
        for entry in self._read_entries(directory):
            self._apply_record(msgspec.msgpack.decode(entry), sha256(entry).digest())

    def require(self, condition: object, rule: str, detail: object) -> bool:
        self.counts[f"checks of {rule}"] += 1
        if not condition:
            self.violations[rule].append(str(detail))
        return bool(condition)

    def _read_entries(self, directory: Path) -> list[bytes]:
        logs = []
        for path in sorted(directory.glob("final-*/log")):
            log = open_log_read_only(path)
            logs.append([entry for entry in log if entry[0] <= log.commit_index])
        longest = max(logs, key=len)
        for log in logs:
            self.require(log == longest[: len(log)], "durability", "the replicas' logs differ")
        return [data for _, _, data in longest if data]

    def _apply_record(self, record: Record, digest: bytes) -> None:
        match record["type"]:
            case "JobQueued" | "JobStarted":
                record["model"] = record["spec"]["model_name"]
                record["names"] = {index: name for name, index in record["members"].items()}
                self.jobs[record["job_id"]] = record
                model = self.models[record["model"]]
                self._promotion_counts.setdefault(record["job_id"], len(model.promotions))
                if snapshot := record.get("snapshot"):  # A kept network is the first increment.
                    increments = tuple(snapshot["increments"])
                    self._set_base(record, len(model.versions), snapshot, increments)
            case "VersionCommitted":
                self._add_version(record, digest)
            case "RoundRepeated":
                attempt = record["attempt"]
                job, increments = self.jobs[attempt["job_id"]], self._bases[attempt["job_id"]][2]
                self._set_base(job, attempt["version"] - 1, attempt["snapshot"], increments)
            case "EvaluationCommitted":
                self.evaluations[record["job_id"]] = record
                self._add_updates(record, len(self._get_model(record).versions))
            case "JobAborted":
                self.aborted_jobs[record["job_id"]] = record
            case "VersionPromoted" if record["promotion"]["attempt_id"] not in self._attempt_ids:
                self._attempt_ids.add(record["promotion"]["attempt_id"])
                self.models[record["model_name"]].promotions.append(record["promotion"]["version"])

    def _get_model(self, record: Record) -> ModelHistory:
        return self.models[self.jobs[record["job_id"]]["model"]]

    def _set_base(self, job: Record, version: int, snapshot: Record, increments: tuple) -> None:
        content = hash_values(snapshot["broadcast"], snapshot["gradient_norms"], increments)
        self._bases[job["job_id"]] = snapshot, content, increments
        self.models[job["model"]].contents[job["job_id"], version].add(content)

    def _add_version(self, record: Record, digest: bytes) -> None:
        job_id, snapshot = record["job_id"], record["snapshot"]
        job, model = self.jobs[job_id], self._get_model(record)
        count, label = len(model.versions), f"job {job_id}, version {record['version']}"
        expected = count + 1, model.get_digest(count)
        self.require((record["version"], record["parent_digest"]) == expected, "chain", label)
        base, base_content, increments = self._bases[job_id]
        if snapshot["increment_count"]:
            increments += (snapshot["increments"][-1],)
            is_suffix = increments[-len(snapshot["increments"]) :] == tuple(snapshot["increments"])
            is_counted = len(increments) == snapshot["increment_count"]
            self.require(is_suffix and is_counted, "increments", label)
        model.versions.append(Version(record, digest, job, base, base_content, increments))
        self._set_base(job, record["version"], snapshot, increments)
        self._add_updates(record, record["version"] - 1)
        is_overridden = len(model.promotions) > self._promotion_counts[job_id]
        if record["promotion"] and record["promotion"]["is_promoted"] and not is_overridden:
            model.promotions.append(record["version"])
            self.promoting_job_ids.add(job_id)

    def _add_updates(self, record: Record, expected_base: int) -> None:
        for member_index, job_id, base_version, digest, _ in record["updates"]:
            key = self.jobs[record["job_id"]]["names"][member_index], job_id, base_version
            is_current = (job_id, base_version) == (record["job_id"], expected_base)
            self.require(is_current and key not in self.applied, "at-most-once", key)
            self.applied[key] = digest
