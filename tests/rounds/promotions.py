"""Jobs on a `System` that end with a decision on their promotion."""

import msgspec
import numpy as np

from fedauc.algorithms.model import ModelSettings
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Baseline, ManualPromotion, SubmitJob
from fedauc.rounds.policy.promotion import review_promotion
from fedauc.rounds.state.records import ChunkStored, VersionPromoted, compute_digest
from fedauc.training.holdout.chunks import encode_holdout_chunks
from fedauc.training.holdout.parts import select_probe_rows
from testing.job_records import create_start_record
from tests.rounds.harness import FEATURE_SPEC, generate_rows
from tests.rounds.job_steps import finish_job

ROW_COUNTS = [(200, 200)] + [(60, 200)] * 8 + [(19, 200)]  # Only member 9 is no large holder.
LABELS = np.arange(250) < 50
RANDOM_SCORES = np.zeros(len(LABELS))  # Their AUC is 0.5.


def start_job(system, baseline_scores=RANDOM_SCORES, table_digest="", **settings):
    coordinator, state = system.coordinator, system.coordinator.get_model().state
    features = np.concatenate([generate_rows(7, 50, 1), generate_rows(8, 200, 0)])
    chunks = [*encode_holdout_chunks(features, LABELS), np.float32(baseline_scores).tobytes()]
    for chunk in chunks:
        coordinator.propose_record(ChunkStored(chunk))
    system.run_until_idle()
    *digests, score_digest = map(compute_digest, chunks)
    request = SubmitJob(
        "request",
        JobSpec(model=ModelSettings(hidden_sizes=(4,)), **{"rounds": 4} | settings),
        FEATURE_SPEC,
        select_probe_rows(features.__getitem__, len(features)),
        digests,
        table_digests={"holdout": table_digest, "reference": str(len(state.jobs))},
        baseline=Baseline(state.promoted_version, [score_digest])
        if state.promoted_version
        else None,
    )
    record = create_start_record(request, coordinator, system.engine, system.now)
    coordinator.propose_record(record)
    system.run_until_idle()


def finish_with_promotion(system, member_indexes=range(10)):
    finish_job(system, member_indexes)
    return system.get_status().job.promotion


def run_job(system, member_indexes=range(10), **options):
    start_job(system, **options)
    return finish_with_promotion(system, member_indexes)


def review_with_member_aucs(system, monkeypatch, member_aucs, **metrics):
    """Review the last version again. `member_aucs` has one value for each version."""
    records, coordinator = system.list_records(), system.coordinator
    aucs = dict(zip((item.snapshot.pool_entries for item in records), member_aucs, strict=True))
    monkeypatch.setattr(
        "fedauc.rounds.policy.member_agreement.estimate_member_auc",
        lambda entries, paired=None: (aucs[entries], 2000),
    )
    metrics = msgspec.structs.replace(records[-1].metrics, **metrics)
    record = msgspec.structs.replace(records[-1], metrics=metrics)
    return review_promotion(
        record, coordinator.get_model().state, coordinator.get_model().record_reader, []
    ).promotion


def promote_version(system, version, attempt_id):
    promotion = ManualPromotion(version, "admin", 0.0, attempt_id)
    system.coordinator.propose_record(VersionPromoted(promotion))
    system.run_until_idle()
