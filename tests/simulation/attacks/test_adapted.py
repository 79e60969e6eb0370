import gc
import weakref

import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.scores import CODES_PER_UNIT, MAX_SCORE_CODE
from fedauc.simulation.attacks.interface import Attack, AttackError
from tests.screening.support import SmallConsortium
from tests.simulation.attacks.support import Member

GRADIENT_ATTACKS = [
    "reversed_mean",
    "input_noise",
    "input_erasure",
    "input_injection",
    "spread_injection",
    "unit_suppression",
    "output_noise",
    "output_drift",
    "oscillation",
]


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return SmallConsortium(tmp_path_factory.mktemp("consortium"))


@pytest.fixture(scope="module")
def member(consortium):
    return Member(consortium)


@pytest.mark.parametrize("name", GRADIENT_ATTACKS)
def test_perturbation_changes_only_the_gradients(member, name):
    honest, hostile = member.compute_update([]), member.compute_update([name])
    assert (hostile.gradients != honest.gradients).any()
    assert all(map(np.array_equal, honest.score_codes, hostile.score_codes))


def test_unit_suppression_is_refused_for_a_model_without_hidden_layers(consortium):
    with pytest.raises(AttackError, match="'unit_suppression' requires a hidden layer"):
        consortium.run_job(["unit_suppression"], model=ModelSettings(hidden_sizes=()))


class SampleProbe(Attack):
    def change_update(self, update, view):
        SampleProbe.sample_reference = weakref.ref(view.sample)


def test_honest_sample_is_freed_with_its_coalition(member):
    member.compute_update(["reversed_mean", f"{__name__}:SampleProbe"])
    gc.collect()
    assert SampleProbe.sample_reference() is None


@pytest.mark.parametrize("name", ["false_pattern", "separate_patterns", "targeted_false_fraud"])
def test_false_fraud_keeps_the_counts_and_the_legitimate_class(member, name):
    honest, hostile = member.compute_update([]), member.compute_update([name])
    assert hostile.row_counts == honest.row_counts
    assert np.array_equal(hostile.gradients[1], honest.gradients[1])
    assert hostile.score_codes[0].mean() < honest.score_codes[0].mean()


@pytest.mark.parametrize("class_index", [0, 1])
def test_class_withholding_declares_only_the_other_class(member, class_index):
    row_counts = member.compute_update([f"class_withholding@{class_index}"]).row_counts
    assert row_counts[class_index] == 0
    assert row_counts[1 - class_index] == member.rows.row_counts[1 - class_index]


def test_common_shift_moves_both_classes_equally(member):
    honest, hostile = member.compute_update([]), member.compute_update(["common_shift@2"])
    differences = np.concatenate(hostile.score_codes) - np.concatenate(honest.score_codes)
    assert set(differences) == {2 * CODES_PER_UNIT}


def test_score_spread_doubles_each_deviation_within_the_code_range(member):
    honest, hostile = member.compute_update([]), member.compute_update(["score_spread@2"])
    for original, changed in zip(honest.score_codes, hostile.score_codes, strict=True):
        expected = (2.0 * original - original.mean()).clip(-MAX_SCORE_CODE, MAX_SCORE_CODE)
        assert changed == pytest.approx(expected, abs=0.51)


def test_score_tail_changes_only_the_top_legitimate_scores(member):
    honest = member.compute_update([]).score_codes[1]
    hostile = member.compute_update(["score_tail@0.25"]).score_codes[1]
    assert np.flatnonzero(hostile != honest).min() == len(honest) - round(len(honest) / 4)


def test_job_finishes_when_members_send_extreme_admissible_values(consortium):
    results = consortium.run_job(["extreme_values"], rounds=25)
    assert all(set(consortium.hostile) <= set(result.member_indexes) for result in results)
    assert results[-1].metrics.auc > consortium.run_job(rounds=25)[-1].metrics.auc - 0.02
