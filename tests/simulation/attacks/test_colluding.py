import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.local import create_local_trainer
from tests.screening.support import SmallConsortium


class HostileMembers:
    """The hostile members' updates on the versions of an honest job."""

    def __init__(self, consortium):
        self.spec, self.plans, self.rows = consortium.spec, [], []

        def record_member(plan, rows):
            if plan.member_index in consortium.hostile:
                self.plans.append(plan)
                self.rows.append(rows)
            return create_local_trainer(plan, rows, noise_seed=0)

        results = consortium.run_job(create_trainer=record_member, rounds=6)
        self.broadcasts = {result.version: result.snapshot.broadcast for result in results}
        plan = self.plans[0]
        self.model = create_model(
            plan.settings.model, plan.input_width, plan.continuous_inputs, plan.lookup_inputs
        )
        ceilings = [compute_row_ceilings(rows.row_counts) for rows in self.rows]
        self.shares = np.divide(ceilings, decode_broadcast(self.broadcasts[5]).class_totals)

    def get_weights(self, version):
        return decode_broadcast(self.broadcasts[version]).weights

    def compute_updates(self, attacks, versions=(5,)):
        """Return each member's payload for the last of `versions`."""
        specs = {str(plan.member_index): HostileSpec(attacks) for plan in self.plans}
        # Any use of the honest members' rows raises AttributeError.
        coalition = Coalition(None, specs, seed=0, sample=object())
        trainers = [
            coalition.create_trainer(name, plan, self.spec, "label", rows, 1)
            for name, plan, rows in zip(specs, self.plans, self.rows, strict=True)
        ]
        for version in versions:
            broadcast = self.broadcasts[version]
            updates = [trainer.compute_update(broadcast, version) for trainer in trainers]
        return updates

    def compute_offsets(self, attack, versions=(5,)):
        """Return the changes of the gradients as [member_count, 2, parameter_count]."""
        hostile, honest = (
            np.array([update.gradients for update in self.compute_updates(attacks, versions)])
            for attacks in ([attack], [])
        )
        return hostile - honest

    def compute_fraud_jacobian(self):
        rows = np.concatenate([rows.positive for rows in self.rows])
        return self.model.compute_jacobian(self.get_weights(5), rows)


@pytest.fixture(scope="module")
def members(tmp_path_factory):
    return HostileMembers(SmallConsortium(tmp_path_factory.mktemp("consortium")))


def compute_cosine(first, second):
    return np.vdot(first, second) / (np.linalg.norm(first) * np.linalg.norm(second))


def test_shared_noise_is_equal_across_members_and_new_in_each_version(members):
    offsets = members.compute_offsets("shared_noise")
    assert all(compute_cosine(offsets[0], offset) > 0.99 for offset in offsets[1:])
    assert abs(compute_cosine(offsets, members.compute_offsets("shared_noise", [4]))) < 0.6


def test_isotropic_noise_changes_scores_less_than_shared_noise_of_the_same_norm(members):
    jacobian = members.compute_fraud_jacobian()
    offsets = [members.compute_offsets(name)[0, 0] for name in ("isotropic_noise", "shared_noise")]
    isotropic, shared = (
        jacobian.multiply_vector(offset).std() / np.linalg.norm(offset) for offset in offsets
    )
    assert isotropic < shared / 10


def test_padding_cancels_in_each_class_sum(members):
    terms = members.shares[..., None] * members.compute_offsets("padding")
    sum_norms = np.linalg.norm(terms.sum(axis=0), axis=1)
    assert (sum_norms < 0.01 * np.linalg.norm(terms, axis=2).sum(axis=0)).all()


def test_damping_inflation_cancels_between_each_members_classes(members):
    terms = members.shares[..., None] * members.compute_offsets("damping_inflation")
    sum_norms = np.linalg.norm(terms.sum(axis=1), axis=1)
    assert (sum_norms < 0.01 * np.linalg.norm(terms[:, 0], axis=1)).all()


def test_step_reversal_raises_the_slope_along_the_previous_step(members):
    step = members.get_weights(5) - members.get_weights(4)
    assert (members.compute_offsets("step_reversal", [4, 5]) @ step > 0).all()


def test_recall_suppression_lowers_the_highest_fraud_scores(members):
    jacobian = members.compute_fraud_jacobian()
    changes = jacobian.multiply_vector(-members.compute_offsets("recall_suppression")[0, 0])
    is_high = jacobian.scores > np.quantile(jacobian.scores, 0.9)
    assert changes[is_high].mean() < min(changes[~is_high].mean(), 0)


def test_mass_shift_changes_only_the_fraud_gradients_mass(members):
    fraud, legitimate = members.compute_offsets("mass_shift")[0]
    assert compute_cosine(fraud, find_shift_direction(members.compute_fraud_jacobian())) > 0.99
    assert not legitimate.any()


def test_score_reversal_ranks_fraud_below_legitimate_rows_with_honest_gradients(members):
    for update in members.compute_updates(["score_reversal"]):
        assert update.score_codes[0].max() < update.score_codes[1].min()
    assert not members.compute_offsets("score_reversal").any()


def test_small_batch_keeps_the_row_counts_and_requires_a_group(members):
    for update, rows in zip(members.compute_updates(["small_batch"]), members.rows, strict=True):
        assert update.row_counts == rows.row_counts
        assert 0 < min(update.batch_sizes) <= max(update.batch_sizes) < MIN_GROUP_ROWS


def test_few_scores_keeps_the_batch_sizes(members):
    hostile, honest = (members.compute_updates(attacks)[0] for attacks in (["few_scores"], []))
    assert hostile.batch_sizes == honest.batch_sizes
    assert list(map(len, hostile.score_codes)) == [2, 2]


def test_alternating_absence_omits_every_second_version(members):
    absent_versions = [
        version
        for version in range(1, 7)
        if np.isnan(
            [
                item.gradients
                for item in members.compute_updates(["alternating_absence@3"], [version])
            ]
        ).all()
    ]
    assert absent_versions == [3, 5]
