"""Class weights follow the true volumes, at whatever rates the banks sample."""

from dataclasses import replace

import numpy as np
import pytest

from fedauc.protocol.job import JobSpec
from fedauc.rounds.policy.quorum import Quorum
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from tests.training.sampled_banks import (
    BRANCH_INDEX,
    ROW_COUNTS,
    SETTINGS,
    UNIT_INDEX,
    create_consortium,
    run_job,
)


@pytest.mark.parametrize(
    "rate_factors", [{0: 20}, {0: 5}, {2: 20}, {BRANCH_INDEX: 50}, {0: 20, 1: 20}, {1: 40, 3: 20}]
)
def test_undeclared_exports_get_about_their_true_weight(rate_factors):
    counts, result = run_job(create_consortium(rate_factors), resumes=True)
    assert counts / counts.sum() == pytest.approx(ROW_COUNTS[:, 1] / 2600, abs=0.08)
    assert not result.snapshot.findings


@pytest.mark.parametrize(("rates", "is_harmless"), [(None, True), ({0: 0.05}, False)])
def test_screening_blames_no_other_bank_unless_the_export_has_a_false_rate(rates, is_harmless):
    settings = TrainingSettings(
        rounds=10, boosting_rounds=0, sum_noise=0, legitimate_sampling_rate=0.05
    )
    result = run_job(create_consortium({0: 20}, 0, 4 * ROW_COUNTS), settings, rates)[1]
    fraud_weights = np.frombuffer(result.snapshot.coefficients, np.float32)[::2]
    assert (fraud_weights == pytest.approx(ROW_COUNTS[:, 0] / 800, abs=0.05)) == is_harmless


@pytest.mark.parametrize("seed", range(4))
def test_true_volumes_keep_their_weight_whatever_their_fraud_rates(seed):
    generator = np.random.default_rng(seed)
    row_counts = ROW_COUNTS.copy()
    row_counts[generator.integers(UNIT_INDEX), 1] *= generator.integers(5, 30)
    row_counts[:BRANCH_INDEX, 0] = generator.permutation([10, 40, 200, 500])
    counts, _ = run_job(create_consortium({}, seed, row_counts))
    assert counts.tolist() == row_counts[:, 1].tolist()


def test_member_that_the_held_out_table_lacks_keeps_its_weight():
    consortium = create_consortium({BRANCH_INDEX: 10})
    is_kept = consortium.holdout_features[:, -1] == 0
    is_kept[::100] = True
    features, labels = consortium.holdout_features[is_kept], consortium.holdout_labels[is_kept]
    counts, _ = run_job(replace(consortium, holdout_features=features, holdout_labels=labels))
    assert counts[BRANCH_INDEX] == 3000


@pytest.mark.parametrize("seed", range(3))
def test_declared_rates_give_the_true_volumes(seed):
    rates = dict(enumerate(np.random.default_rng(seed).choice([0.02, 0.05, 0.25, 1], 4).tolist()))
    consortium = create_consortium({index: rate / 0.05 for index, rate in rates.items()})
    settings = TrainingSettings(rounds=2, boosting_rounds=0, legitimate_sampling_rate=0.05)
    assert run_job(consortium, settings, rates)[0].tolist() == ROW_COUNTS[:, 1].tolist()


def test_false_rate_gains_no_weight_beyond_the_ceiling():
    settings = TrainingSettings(rounds=2, boosting_rounds=0, legitimate_sampling_rate=1)
    counts, result = run_job(create_consortium({}), settings, {2: 1e-6})
    weights = np.frombuffer(result.snapshot.coefficients, np.float32)[1::2]
    assert counts[2] == 4e8
    assert 0 < weights[2] < 1.01 * 600 / 2800


def test_full_export_shrinks_no_other_sample():
    def compute_limit(first_ceiling):
        ceilings = [(30_000, first_ceiling), *[(7000, 700_000)] * 10]
        plan = TrainingPlan(SETTINGS, 8, 0, ceilings, b"")
        return TrainingEngine().create_member_plan(plan, 1)

    assert compute_limit(60_000_000).row_limits == compute_limit(3_000_000).row_limits


@pytest.mark.parametrize(("declared_count", "is_quorum"), [(900, True), (100, False)])
def test_lowered_count_is_depleted_only_far_below_the_fraud_share(declared_count, is_quorum):
    ceilings = [(450, 27_000), *[(150, 450)] * 6]
    quorum = Quorum(JobSpec(), ceilings, {str(index): index for index in range(7)}, {})
    quorum.set_members(list(range(7)))
    quorum.declare_row_counts(np.arange(7), np.array([(300, declared_count), *[(100, 300)] * 6]))
    assert (quorum.find_shortfall(np.ones(7, np.bool_)) is None) == is_quorum
