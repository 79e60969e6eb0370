"""The tolerated losses of warm starts on changing tables have a bounded total."""

from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.comparison import estimate_auc
from fedauc.protocol.operator_messages import Baseline, ChainBaseline
from fedauc.rounds.policy.model_comparison import MAX_AUC_LOSS, decide_promotion
from tests.rounds.harness import FEATURE_SPEC, System
from tests.rounds.promotions import ROW_COUNTS, promote_version, run_job

FRAUD_COUNT, ROW_COUNT, DAY_COUNT = 2500, 22_500, 30


def run_chain(seed, compute_scores, is_warm=True):
    """Return each day's promoted version. Version N is N warm starts away from the cold start.

    `compute_scores(values, version)` gets the independent normal values of a new table each day.
    """
    generator, version, chain_baseline_version, versions = np.random.default_rng(seed), 1, None, []
    for _ in range(DAY_COUNT):
        values = generator.standard_normal((3, ROW_COUNT))
        values[0, :FRAUD_COUNT] += 2
        old, new, chain_baseline = (
            np.float32(compute_scores(values, item))
            for item in (version, version + 1, chain_baseline_version or 1)
        )
        baseline = Baseline(
            version,
            [b"old"],
            chain_baseline=chain_baseline_version and ChainBaseline(chain_baseline_version, [b"a"]),
        )
        job = Mock(baseline=baseline, feature_spec=FEATURE_SPEC, chunk_digests=[b""])
        job.table_findings = []
        job.spec.warm_start_version = version if is_warm else None
        classes = np.split(new, [FRAUD_COUNT])
        shard = msgspec.msgpack.encode([[0, *(item.tobytes() for item in classes)]])
        chunks, auc = (
            {b"old": old.tobytes(), b"a": chain_baseline.tobytes()},
            estimate_auc(*classes).value,
        )
        if (promotion := decide_promotion(job, chunks, True, Mock(), [shard], auc)).is_promoted:
            version, chain_baseline_version = version + 1, promotion.chain_baseline_version
        versions.append(version)
    return versions


def add_noise(values, version):
    """Each version loses about 0.001 AUC."""
    return values[0] + np.sqrt(0.01 * version) * values[1]


@pytest.mark.parametrize("seed", range(5))
def test_total_loss_of_auc_is_bounded(seed):
    values = np.random.default_rng(100).standard_normal((2, 400_000))
    values[0, :200_000] += 2
    first, last = (
        estimate_auc(*np.split(add_noise(values, version), 2)).value
        for version in (1, run_chain(seed, add_noise)[-1])
    )
    assert 0.005 < first - last < MAX_AUC_LOSS + 0.005


def test_total_loss_of_recall_is_bounded():
    def raise_legitimate_rows(values, version):
        """Each version gives a few more legitimate rows a high score."""
        is_raised = (np.arange(ROW_COUNT) >= FRAUD_COUNT) & (values[1] > 2.6)
        return np.where(is_raised, 2.8 + 0.03 * version + 0.01 * values[2], values[0])

    assert 5 < run_chain(0, raise_legitimate_rows)[-1] < DAY_COUNT


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_warm", [False, True])
def test_equally_good_versions_are_promoted(seed, is_warm):
    def rotate_noise(values, version):
        return values[0] + 0.2 * (np.cos(version / 4) * values[1] + np.sin(version / 4) * values[2])

    assert run_chain(seed, rotate_noise, is_warm)[-1] == DAY_COUNT + 1


def test_chain_baseline_is_the_last_cold_start_clear_gain_or_operators_promotion(monkeypatch):
    system = System(ROW_COUNTS)

    def get_chain_baseline():
        return system.coordinator.get_model().state.create_summary().chain_baseline_version

    run_job(system)
    assert (
        run_job(system, warm_start_version=4).auc_difference.low > 0
        and get_chain_baseline() is None
    )
    difference = msgspec.structs.replace(system.get_status().job.promotion.auc_difference, low=0)
    monkeypatch.setattr("fedauc.rounds.policy.model_comparison.compare_auc", lambda *_: difference)
    assert run_job(system, warm_start_version=8).is_promoted and get_chain_baseline() == 8
    assert run_job(system).is_promoted and get_chain_baseline() is None
    assert run_job(system, warm_start_version=16).is_promoted and get_chain_baseline() == 16
    promote_version(system, 20, "accept")
    assert get_chain_baseline() is None
