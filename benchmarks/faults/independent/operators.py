"""The operators' recorded load: each model's daily jobs, promotions, reads and erasures."""

import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

import msgspec

from benchmarks.faults.independent.events import EventWriter, hash_values
from benchmarks.faults.independent.settings import Settings
from benchmarks.faults.independent.tables import HOLDOUT_SOURCE, REFERENCE_SOURCE, ModelData
from fedauc.api import Cluster, FedaucError, JobError, JobSpec, Progress, load_model

MAX_WATCHED_FILE_COUNT = 12
MAX_ATTEMPT_COUNT = 8


def get_model_path(settings: Settings, member: str, model_name: str) -> Path:
    directory = settings.consortium_directory / "members" / member
    return (
        directory
        / ("" if model_name == "default" else f"models/{model_name}")
        / "model.safetensors"
    )


class Operator:
    """Each `run_` method needs a thread of its own."""

    def __init__(self, settings: Settings, model: ModelData, writer: EventWriter) -> None:
        self.is_stopping = threading.Event()
        self._settings, self._model, self._writer = settings, model, writer
        self._cluster = Cluster(settings.consortium_directory / "operator")
        self._random = random.Random(model.seed)
        self._newest_version = 0

    def run_days(self) -> None:
        directory = self._settings.data_directory / self._model.name
        self._model.write_table(directory / "reference.parquet", REFERENCE_SOURCE, 0)
        for day in count():
            if self.is_stopping.is_set():
                return
            job = self._train_model(directory, day)
            self._model.write_day(self._settings.data_directory, day + 1)
            if job:
                self._evaluate_version(self._random.choice([0, 0, 7, 31]), job, day + 1)

    def run_requests(self) -> None:
        cluster, name = self._cluster, self._model.name
        while not self.is_stopping.wait(0.5):
            draw, start_time = self._random.random(), time.time()
            with suppress(FedaucError):
                if draw < 0.01 and self._newest_version:
                    version = self._random.randint(1, self._newest_version)
                    cluster.promote_version(version, name, force=True)
                    self._write_event("promoted", version=version, start_time=start_time)
                elif draw < 0.02:
                    cluster.erase_tables(datetime.now(UTC))
                    self._write_event("erasure")
                else:
                    self.read_state()

    def run_file_reads(self) -> None:
        members = self._model.list_members()
        while not self.is_stopping.wait(1):
            self.read_files(members[:: 1 + len(members) // MAX_WATCHED_FILE_COUNT])

    def read_state(self) -> None:
        start_time = time.time()
        for item in self._cluster.list_models():
            if item.name == self._model.name:
                self._newest_version = item.version
                fields = {"version": item.version, "promoted_version": item.promoted_version}
                self._write_event("read", start_time=start_time, **fields)

    def read_files(self, members: list[str], is_final: bool = False) -> None:
        for member in members:
            path, version, content = (
                get_model_path(self._settings, member, self._model.name),
                None,
                None,
            )
            if path.exists():
                model = load_model(path)
                version, content = model.version, hash_values(model.weights, model.ensemble)
            fields = {"version": version, "content": content, "is_final": is_final}
            self._write_event("file", member=member, **fields)

    def stage_table(self) -> None:
        """Upload a table that no earlier erasure covers."""
        path = self._settings.data_directory / self._model.name / "holdout.parquet"
        self._cluster.stage_job(JobSpec(model_name=self._model.name, holdout=str(path)))

    def close(self) -> None:
        self._cluster.close()

    def _write_event(self, kind: str, **fields: object) -> None:
        self._writer.write_event(kind, model=self._model.name, **fields)

    def _repeat_call(self, name: str, call: Callable[[], object]):
        """Return the result, or None if the job failed or no attempt succeeded."""
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                return call()
            except FedaucError as error:
                self._write_event("error", call=name, detail=str(error))
                if isinstance(error, JobError):
                    break
                time.sleep(1)
        return None

    def _train_model(self, directory: Path, day: int):
        """Every second day is attacked. Some tables change between `stage_job` and `submit_job`."""
        settings, cluster, draw = self._settings, self._cluster, self._random.random
        is_attacked = settings.has_attacks and self._model.name == "default" and day % 2 == 1
        spec = JobSpec(
            name=f"day-{day}" + "-attacked" * is_attacked,
            model_name=self._model.name,
            holdout=str(path := directory / "holdout.parquet"),
            reference=str(directory / "reference.parquet"),
            id_column="transaction_id",
            rounds=settings.network_round_count + settings.boosting_round_count,
            boosting_rounds=settings.boosting_round_count,
            warm_start_version="latest" if day > 1 and not is_attacked and draw() < 0.8 else None,
            seed=self._random.randrange(10**6),
        )
        if spec.warm_start_version and draw() < 0.7:  # Only such a job keeps its parent's network.
            spec = msgspec.structs.replace(spec, rounds=None, boosting_rounds=None)
        is_staged = draw() < 0.6
        is_outdated = is_staged and draw() < 0.5
        self._model.write_table(path, HOLDOUT_SOURCE, day + 1000 * is_outdated)
        if is_staged and self._repeat_call("stage", lambda: cluster.stage_job(spec)):
            self._write_event("staged", is_outdated=is_outdated)
        if is_outdated:
            self._model.write_table(path, HOLDOUT_SOURCE, day)
        for _ in range(1 + (draw() < 0.3)):  # A scheduler's retry.
            if job := self._repeat_call("submit", lambda: cluster.submit_job(spec, f"day-{day}")):
                self._write_event("submitted", job_id=job.job_id, request_id=f"day-{day}", day=day)
        if job and (
            job := self._repeat_call(
                "wait", lambda: cluster.wait_for_job(job.job_id, self._record_progress)
            )
        ):
            report = self._repeat_call("report", lambda: cluster.get_job_report(job.job_id))
            fields = {"is_promoted": job.promotion.is_promoted, "margin": report and report.margin}
            self._write_event("finished", job_id=job.job_id, version=job.last_version, **fields)
        return job

    def _record_progress(self, progress: Progress) -> None:
        for item in progress.versions:
            fields = {"digest": bytes.fromhex(item.digest), "auc": item.metrics.auc}
            self._write_event("reported", job_id=item.job_id, version=item.version, **fields)

    def _evaluate_version(self, age: int, job, day: int) -> None:
        cluster, version = self._cluster, max(job.last_version - age, job.start_version + 1)
        evaluation = self._repeat_call(
            "evaluate", lambda: cluster.submit_evaluation(version, self._model.name, by="channel")
        )
        if evaluation and (
            result := self._repeat_call("result", lambda: cluster.get_evaluation(evaluation.job_id))
        ):
            self._write_event("evaluated", day=day, result=msgspec.to_builtins(result))
