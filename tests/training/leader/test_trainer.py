import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.pool import decode_segment
from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.masking.quantization import TYPICAL_NORM, compute_batch_scales
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.payload import MAX_GRADIENT_VALUE
from fedauc.training.contract.settings import TrainingSettings
from tests.training.support import Job, create_consortium

MODEL = ModelSettings(hidden_sizes=(8, 8))
PARAMETER_COUNT = 137
OBJECTIVES = ["pairwise-tail", "pairwise", "partial-auc", "min-max", "cross-entropy"]
UNSCREENED = ScreeningSettings(enabled=False)


def get_coefficients(snapshot):
    return np.frombuffer(snapshot.coefficients, np.float32).reshape(-1, 2)


@pytest.mark.parametrize("objective", OBJECTIVES)
def test_restored_trainer_continues_bit_identically(objective):
    job_settings = TrainingSettings(
        objective=objective, rounds=14, model=MODEL, pool_capacity=9000, max_score_age=4
    )
    running, restored = (Job(create_consortium(), job_settings, start_version=70) for _ in range(2))
    for index in range(14):
        restored.restore_trainer()
        snapshot = running.run_round()
        assert restored.run_round() == snapshot
        assert snapshot.is_final == (index == 13)


@pytest.mark.parametrize(("capacity", "max_score_age"), [(7000, 30), (10**6, 3)])
def test_aggregate_and_pool_follow_the_documented_rules(capacity, max_score_age):
    job_settings = TrainingSettings(
        model=MODEL, pool_capacity=capacity, max_score_age=max_score_age
    )
    row_counts = [(300, 0), (0, 900), (0, 0), (40, 500), (90, 60), (32, 250), (60, 300)]
    job = Job(create_consortium(row_counts), job_settings)
    pool = []  # (adding version, scoring version), newest first.
    for version in range(1, 9):
        updates = job.compute_updates()
        snapshot = job.apply_updates(updates)
        coefficients = get_coefficients(snapshot)
        expected = np.einsum(
            "ic,icp->cp", coefficients, [update.gradients for update in updates.values()]
        )
        actual = np.frombuffer(snapshot.aggregate, np.float32).reshape(2, -1)
        # A member's rounding is below one unit, and the helper's noise is at most half of one.
        units = np.array(job.snapshots[version - 1].gradient_norms)[:, None] / TYPICAL_NORM
        unit_counts = coefficients / compute_batch_scales(job.trace.plan.batch_sizes.clip(1))
        assert (np.abs(actual - expected) < (unit_counts.sum(axis=0) * 1.5)[:, None] * units).all()

        expected_entries = [
            (version - 1, index, class_index, code)
            for index, class_index in np.argwhere(coefficients > 0)
            for code in updates[index].score_codes[class_index]
        ]
        segment = decode_segment(snapshot.pool_entries)
        rows = segment.groups.repeat(segment.groups["score_count"])
        columns = [rows[name] for name in ("scoring_version", "member_index", "class_index")]
        assert list(zip(*columns, segment.codes, strict=True)) == expected_entries

        pool = [(version, entry[0]) for entry in expected_entries] + pool
        live = [entry for entry in pool if version - entry[1] <= max_score_age][:capacity]
        assert snapshot.pool_size == len(live)
        assert snapshot.pool_versions == sorted({added for added, _ in live})
        assert snapshot.pool_mean_age == pytest.approx(version - np.mean(live, axis=0)[1])
        pool = [entry for entry in pool if entry[0] in snapshot.pool_versions]


@settings(derandomize=True, deadline=None, max_examples=24)
@given(
    objective=st.sampled_from(OBJECTIVES),
    is_screened=st.booleans(),
    hostile_count=st.sampled_from([1, 8]),
    scales=st.lists(
        st.sampled_from([0, 1e-38, 1e-20, 1, -MAX_GRADIENT_VALUE]), min_size=6, max_size=6
    ),
    codes=st.tuples(*[st.sampled_from([-MAX_SCORE_CODE, 0, MAX_SCORE_CODE])] * 2),
)
def test_no_admitted_payload_makes_a_snapshot_non_finite(
    objective, is_screened, hostile_count, scales, codes
):
    screening = ScreeningSettings(enabled=is_screened)
    job = Job(
        create_consortium(), TrainingSettings(objective=objective, model=MODEL, screening=screening)
    )
    for scale in scales:
        updates = job.compute_updates()
        for index in range(hostile_count):
            update = updates[index]
            update.gradients = np.sign(update.gradients) * np.float32(scale)
            update.score_codes = tuple(map(np.full_like, update.score_codes, codes))
            update.row_counts = tuple(2**32 - 1 if count else 0 for count in update.row_counts)
        snapshot = job.apply_updates(updates)
        assert np.isfinite(decode_broadcast(snapshot.broadcast).tables).all()
        for data in (snapshot.weights, snapshot.aggregate, snapshot.coefficients):
            assert np.isfinite(np.frombuffer(data, np.float32)).all()


def test_round_with_one_class_keeps_the_weights():
    job = Job(create_consortium(), TrainingSettings(model=MODEL))
    previous = job.run_round()
    snapshot = job.apply_updates({1: job.compute_updates()[1]})
    assert snapshot.weights == previous.weights


def test_consortium_without_fraud_fails_with_the_cause():
    job = Job(create_consortium([(0, 50), (0, 80)]), TrainingSettings(model=MODEL))
    with pytest.raises(TrainingError, match="0 fraud rows"):
        job.run_round()


def test_warm_start_from_another_model_is_refused():
    with pytest.raises(TrainingError, match="has 2 parameters"):
        Job(create_consortium(), TrainingSettings(model=MODEL), weights=bytes(8))
