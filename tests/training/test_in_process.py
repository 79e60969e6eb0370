from dataclasses import asdict, replace

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.masking.quantization import MAX_NORM
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH, Job, create_consortium

MODEL = ModelSettings(hidden_sizes=(16, 16))


@pytest.mark.parametrize("model", [ModelSettings(), MODEL])
@pytest.mark.parametrize("objective", ["pairwise", "partial-auc", "min-max", "cross-entropy"])
def test_objective_learns_a_non_linear_pattern_and_the_job_ends_by_itself(objective, model):
    *_, final = run_rounds(create_consortium(), TrainingSettings(objective=objective, model=model))
    assert final.metrics.auc > 0.95
    assert final.version <= (100 if model.hidden_sizes else 50)


@pytest.mark.parametrize("reference_fraction", [None, 0])
def test_permuting_report_labels_changes_no_snapshot(reference_fraction):
    consortium = create_consortium()
    consortium.holdout_hashes = np.random.PCG64(1).random_raw(len(consortium.holdout_labels))
    settings = TrainingSettings(
        model=ModelSettings(unit_count=8), reference_fraction=reference_fraction
    )
    is_report = np.isin(consortium.holdout_hashes, consortium.split_holdout(settings)[0].row_hashes)
    labels = consortium.holdout_labels.copy()
    labels[is_report] = np.random.default_rng(0).permutation(labels[is_report])
    original = list(run_rounds(consortium, settings))
    permuted = list(run_rounds(replace(consortium, holdout_labels=labels), settings))
    assert [result.snapshot for result in permuted] == [result.snapshot for result in original]
    assert permuted[-1].metrics.auc < 0.6 < original[-1].metrics.auc


@pytest.mark.parametrize(("sum_noise", "seed_count"), [(0, 1), (1, 5)])
def test_pattern_that_only_a_slow_member_holds_is_learned(sum_noise, seed_count):
    consortium = create_consortium([(400, 2000)] * 4 + [(400, 500)])
    pattern = np.random.default_rng(2).standard_normal((460, INPUT_WIDTH), np.float32)
    pattern[:, 4] += 3
    consortium.members[4].positive[:], consortium.holdout_features[:60] = np.split(pattern, [400])
    auc_losses = []
    for seed in range(seed_count):
        settings = TrainingSettings(sum_noise=sum_noise, seed=seed)
        *_, prompt = run_rounds(consortium, settings)
        results = list(run_rounds(consortium, settings, slow_members=[4]))
        assert 4 in results[-1].member_indexes
        assert sum(4 in result.member_indexes for result in results) < len(results) / 2
        auc_losses.append(prompt.metrics.auc - results[-1].metrics.auc)
    assert auc_losses[0] < 0.005 and np.mean(auc_losses) < 0.005


@pytest.mark.parametrize("first_absent_version", [0, 1])
def test_job_fails_if_the_present_members_have_too_few_rows_for_a_sum(first_absent_version):
    consortium = create_consortium([(10, 200)] * 4)
    outages = {3: range(first_absent_version, 200)}
    with pytest.raises(TrainingError, match="rounds took no step"):
        list(run_rounds(consortium, TrainingSettings(model=MODEL), outages=outages))


def test_job_finishes_if_only_its_waiting_rounds_have_enough_rows():
    consortium = create_consortium([(10, 200)] * 4)
    first, *_, final = run_rounds(consortium, TrainingSettings(), slow_members=[3])
    assert final.snapshot.is_final and final.metrics.auc > first.metrics.auc + 0.1


def test_regularization_leaves_a_relu_network_able_to_learn_from_40_fraud_rows():
    *_, final = run_rounds(create_consortium([(10, 200)] * 4), TrainingSettings(model=MODEL))
    assert final.metrics.auc > 0.9


def test_member_does_not_report_during_its_outage():
    settings = TrainingSettings(rounds=7, model=MODEL)
    results = run_rounds(create_consortium(), settings, outages={3: range(2, 5)})
    versions = [result.version for result in results if 3 in result.member_indexes]
    assert versions == [1, 2, 6, 7]


def test_scores_stay_on_the_grid_after_a_start_near_its_edge():
    settings = TrainingSettings(rounds=120, model=MODEL, learning_rate=0.75)  # A warm start.
    weights = create_model(MODEL, INPUT_WIDTH).initialize_weights(0)
    weights[-1] = 20  # The output bias.
    *_, final = run_rounds(create_consortium(), settings, initial_weights=weights.tobytes())
    assert final.metrics.score_range[0] < 8


@pytest.mark.parametrize(("value", "refused_members"), [(2 * int(MAX_NORM), []), (2**30, [3])])
def test_integers_beyond_the_honest_norm_meet_the_range_check(value, refused_members):
    class OffsetUpdate(LocalUpdate):
        def encode_gradients(self, codec, rounding_seed):
            values = super().encode_gradients(codec, rounding_seed)
            values[0, 0] = value
            return values

    job = Job(create_consortium(), TrainingSettings())
    updates = job.compute_updates()
    updates[3] = OffsetUpdate(**asdict(updates[3]))
    job.apply_updates(updates)
    assert job.trace.refused_members == refused_members
    if not refused_members:
        expected = value * job.trace.vectors.get_matrix()[:, 0].astype(int)
        assert np.linalg.norm(job.trace.products[3, 0] - expected) < 0.5 * np.linalg.norm(expected)
