"""An honest member regains its weight after an outage, a late start or a repair."""

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.scores import GRID
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.screening import gradients, statistics
from fedauc.screening.context import Context, encode_initial_context
from fedauc.screening.interface import Step
from fedauc.screening.peers import Cohort
from fedauc.screening.screen import Screen
from fedauc.screening.settings import ScreeningSettings
from fedauc.screening.whitening import Whitening
from fedauc.screening.work_audit import WorkAudit
from fedauc.training.local import create_local_trainer
from fedauc.training.payload import decode_update, encode_update
from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds
from tests.screening.support import count_findings

MEMBER_COUNT = 12
SETTINGS = TrainingSettings(rounds=110, positive_batch_rows=6000, negative_batch_rows=6000)
AUC_TOLERANCE = 0.005


@pytest.fixture(scope="module")
def regional_consortium(tmp_path_factory):
    """Some inputs identify a member, so no other member's gradient constrains their weights."""
    directory = tmp_path_factory.mktemp("regional")
    settings = SyntheticSettings(
        preset="regional",
        member_count=MEMBER_COUNT,
        row_count=150_000,
        fraud_rate=0.2,
        holdout_row_counts=(4000, 8000),
    )
    write_consortium(directory, settings)
    return load_consortium(directory, SETTINGS)


@pytest.fixture(scope="module")
def reference_auc(regional_consortium):
    return run_job(regional_consortium)[-1].metrics.auc


def run_job(consortium, **options):
    return list(run_rounds(consortium, SETTINGS, evaluation_interval=SETTINGS.rounds, **options))


@pytest.mark.parametrize(("member_index", "outage"), [(5, range(40)), (6, range(10, 60))])
def test_member_returns_after_an_outage(regional_consortium, reference_auc, member_index, outage):
    results = run_job(regional_consortium, outages={member_index: outage})
    assert member_index not in count_findings(results[-10:], "excluded")
    assert results[-1].metrics.auc > reference_auc - AUC_TOLERANCE


def test_member_returns_after_its_sign_error_is_repaired(regional_consortium, reference_auc):
    member_index, repair_version = 5, 40

    class RepairedTrainer:
        def __init__(self, plan, rows):
            self.trainer = create_local_trainer(plan, rows)
            self.is_defective = plan.member_index == member_index
            self.model = create_model(plan.settings.model, plan.input_width)

        def compute_update(self, broadcast, base_version):
            payload = self.trainer.compute_update(broadcast, base_version)
            if not self.is_defective or base_version >= repair_version:
                return payload
            update = decode_update(payload, self.model.parameter_count)
            update.gradients *= -4
            return encode_update(update)

    results = run_job(regional_consortium, create_trainer=RepairedTrainer)
    assert count_findings(results[30:repair_version], "excluded")[member_index] == 10
    assert member_index not in count_findings(results[-10:], "excluded")
    assert results[-1].metrics.auc > reference_auc - AUC_TOLERANCE


def test_only_a_recently_excluded_member_has_the_relaxed_norm_limit():
    rows = np.ones((MEMBER_COUNT, 2, statistics.CLASS_WIDTH), np.float32)
    rows[:3, :, statistics.RESIDUAL_NORM] = [[500], [5000], [500]]
    indexes = np.arange(MEMBER_COUNT)
    cohort = Cohort(indexes, np.zeros_like(indexes), np.ones((MEMBER_COUNT, 2)), rows)
    typical_norms = gradients.compute_typical_norms(cohort)
    multipliers = gradients.compute_norm_multipliers(cohort, typical_norms, indexes < 2)
    expected_multiplier = gradients.RETURN_FACTOR * gradients.CLIPPED_RATIO / 500
    assert multipliers[:3].tolist() == pytest.approx([expected_multiplier, 0, 0])


def test_work_balance_from_before_an_outage_does_not_exclude():
    model = create_model(ModelSettings(hidden_sizes=()), 4)
    context_data = encode_initial_context(model, MEMBER_COUNT)
    context = Context(Whitening(model.matrix_shapes), model.parameter_count, context_data)
    audit, outage = WorkAudit(MEMBER_COUNT), range(20, 120)
    for round_index in range(130):
        indexes = np.arange(1 if round_index in outage else 0, MEMBER_COUNT)
        rows = np.zeros((len(indexes), 2, statistics.CLASS_WIDTH), np.float32)
        # Member 0 has the lowest of evenly spaced errors, which shrink during its outage.
        error_scale = 100 if round_index < outage.start else 1
        rows[..., statistics.STEP_WORK] = error_scale * indexes[:, None]
        cohort = Cohort(indexes, np.zeros_like(indexes), np.ones((len(indexes), 2)), rows)
        slopes, is_measurable = np.zeros_like(cohort.block_means), np.ones(len(indexes), bool)
        multipliers = audit.compute_multipliers(cohort, slopes, is_measurable, round_index)
        audit.record_step(cohort, context, np.zeros(model.parameter_count, np.float32))
        assert (multipliers == 1).all(), round_index


@pytest.mark.parametrize(("norm", "expected_multiplier"), [(8, 0), (30, 2.5 / 30)])
def test_work_error_of_a_very_large_update_clips_and_does_not_exclude(norm, expected_multiplier):
    model = create_model(ModelSettings(hidden_sizes=()), 4)
    settings = ScreeningSettings(
        scores=False, influence=False, collusion=False, scaling_audit=False
    )
    screen = Screen(settings, model, np.ones((8, 4), np.float32), MEMBER_COUNT)
    indexes, weights = np.arange(MEMBER_COUNT), model.initialize_weights(0)
    aggregate = np.zeros((2, model.parameter_count), np.float32)
    step = Step(weights, weights, aggregate, [], np.zeros((2, len(GRID)), np.float32))
    generator = np.random.default_rng(0)
    for _ in range(30):
        rows = np.ones((MEMBER_COUNT, 2, statistics.CLASS_WIDTH), np.float32)
        rows[..., statistics.STEP_WORK] = generator.standard_normal((MEMBER_COUNT, 2))
        rows[0, :, [statistics.RESIDUAL_NORM, statistics.STEP_WORK]] = [[norm], [-norm]]
        decision = screen.screen_updates(indexes, 0 * indexes, np.ones((MEMBER_COUNT, 2)), rows)
        screen.record_step(step)
    assert decision.multipliers[0] == pytest.approx(expected_multiplier)
