"""A member that joins jobs and evaluations in this process, and the leader's list of those jobs."""

import shutil
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import predict_table
from fedauc.data.features.reference_filters import ReferenceFilterBuilder
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, create_layout
from fedauc.member.consent import Consent, save_consent
from fedauc.member.evaluation import count_untrained_rows
from fedauc.member.trained_rows import TrainedRowNotes
from fedauc.protocol.promoted_model import encode_stored_model
from fedauc.protocol.stored_model import StoredModel
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from testing.window_bank import WindowBank, replace_column
from tests.client.support import create_basis_model

CHANNELS = ["chip", "online", "atm", "wallet"]
FEATURE_COLUMNS = ["amount", "risk", "channel", "country", "is_foreign"]


def draw_day(generator, row_count=400, fraud_count=60, channels=CHANNELS):
    labels = generator.permutation(row_count) < fraud_count
    return pa.table(
        {
            "id": [generator.bytes(8).hex() for _ in labels],
            "amount": generator.lognormal(3 + labels, 1.2).round(2),
            "risk": generator.beta(2 + 2 * labels, 5),
            "channel": generator.choice(channels, row_count),
            "country": generator.choice(["DE", "FR", "IT"], row_count),
            "is_foreign": generator.integers(2, size=row_count),
            "label": labels,
        }
    )


def clear_ids(table, step=5):
    ids = table["id"].to_pylist()
    ids[::step] = [None] * len(ids[::step])
    return replace_column(table, "id", ids)


def create_model(directory, id_column="id", ignore=(), channels=CHANNELS, **settings):
    table, path = draw_day(np.random.default_rng(0), 3000, 300, channels), directory / "h.parquet"
    pq.write_table(table, path)
    settings = FeatureSettings(ignore=(*ignore, *["id"] * (not id_column)), **settings)
    spec = read_holdout(path, "label", settings, id_column=id_column).spec
    model = create_basis_model(msgspec.structs.replace(spec, report_filter=None))
    scores, labels = predict_table(model, table), table["label"].to_numpy()
    return msgspec.structs.replace(model, metrics=compute_metrics(scores[labels], scores[~labels]))


def create_task(model, job_ids, **settings):
    layout = create_layout(EvaluationSettings(version=model.version, **settings), model.metrics)
    stored = StoredModel(**{name: getattr(model, name) for name in StoredModel.__struct_fields__})
    (builder := ReferenceFilterBuilder()).add_table(model.feature_spec)
    known = builder.create_filters()
    return EvaluationTask(layout, encode_stored_model(stored), tuple(job_ids), known)


class EvaluatingBank(WindowBank):
    def __init__(self, directory):
        directory.mkdir(exist_ok=True)
        (directory / "data").mkdir()
        super().__init__(directory, day_count=0)
        self.row_limits, self.settings = (10_000, 10_000), TrainingSettings()
        save_consent(directory, Consent(label="label", columns=[*FEATURE_COLUMNS, "id"]))

    def fit_spec(self):
        pass

    def restart(self):
        super().restart()
        self.notes = TrainedRowNotes(self.directory)

    def lose_notes(self):
        shutil.rmtree(self.directory / "trained", ignore_errors=True)
        self.restart()

    def write_file(self, name, table):
        write = pa.csv.write_csv if name.endswith(".csv") else pq.write_table
        write(table, self.directory / "data" / name)

    def join_job(self, model, job_id=1, version=0):
        self.spec = model.feature_spec
        self.run_job(job_id=job_id)
        self.notes.add_rows(job_id, version, self.checked.trained_rows)

    def create_plan(self, required_job_id=1):
        arguments = self.settings, self.spec.input_width, 0, 1, self.row_limits
        return MemberPlan(
            *arguments, row_ceilings=self.row_ceilings, trained_job_id=required_job_id
        )

    def evaluate_task(self, task, required_job_id=1):
        plan, broadcast = self.create_plan(required_job_id), msgspec.msgpack.encode(task)
        return count_untrained_rows(self.config, self.loader, self.notes, plan, broadcast)

    def count_rows(self, model, job_ids=(1,), required_job_id=1):
        task = create_task(model, job_ids)
        return self.evaluate_task(task, required_job_id).update.row_counts


class JobHistory:
    """Acts as the `ModelState` and the `RecordReader`. Each job has two versions."""

    def __init__(self, member_count):
        self.roster, self.jobs, self.accepted = [None] * member_count, [], {}
        self.missed_job_ids = {}

    def add_job(self, parent_version, member_indexes, trained_indexes):
        start = 2 * len(self.jobs)
        job = SimpleNamespace(
            job_id=len(self.jobs) + 1,
            start_version=start,
            last_version=start + 2,
            parent_version=parent_version,
            members={str(index): index for index in member_indexes},
            row_ceilings=self.roster,
        )
        self.jobs.append(job)
        update = SimpleNamespace(job_id=job.job_id, base_version=start + 1)
        self.accepted |= dict.fromkeys(trained_indexes, update)
        for index in set(member_indexes).difference(trained_indexes):
            self.missed_job_ids.setdefault(index, []).append(job.job_id)
        return job

    def read_description(self, job):
        return job
