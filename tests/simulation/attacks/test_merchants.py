import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.screening.margin import MARGINS
from fedauc.screening.settings import ScreeningSettings
from fedauc.simulation.attacks.interface import AttackError, HostileMember
from fedauc.simulation.attacks.merchants import FalseMerchant, HiddenMerchant
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from testing.hostile_members import LoadedHonestSample, create_hostile_factory
from testing.in_process import Consortium, run_rounds
from tests.training.support import PERCEPTRON, create_consortium

MERCHANT_COUNT, HOSTILE_MEMBERS = 40, (0, 1)
SETTINGS = TrainingSettings(model=PERCEPTRON)


@pytest.fixture(scope="module")
def merchant_consortium():
    """Half of the signal is in the merchant. Each of 20 members has the same row counts."""
    generator = np.random.default_rng(0)
    frequencies = 1 / np.arange(2, MERCHANT_COUNT + 2)
    fraud_frequencies = frequencies * generator.lognormal(0, 1.2, MERCHANT_COUNT)

    def draw_rows(row_count, is_fraud):
        weights = fraud_frequencies if is_fraud else frequencies
        merchants = generator.choice(MERCHANT_COUNT, row_count, p=weights / weights.sum())
        numbers = generator.normal(0.7 * is_fraud, 1, (row_count, 3))
        return np.float32(np.c_[numbers, merchants * LOOKUP_INPUT_UNIT])

    return Consortium(
        [MemberRows(draw_rows(400, True), draw_rows(800, False), (400, 800)) for _ in range(20)],
        np.vstack([draw_rows(10_000, True), draw_rows(20_000, False)]),
        np.arange(30_000) < 10_000,
        continuous_inputs=(0, 1, 2),
        lookup_inputs=((3, MERCHANT_COUNT),),
    )


def measure_auc(consortium, attacks, **settings):
    *_, result = run_rounds(
        consortium,
        TrainingSettings(model=PERCEPTRON, rounds=12, **settings),
        create_trainer=create_hostile_factory(consortium, HOSTILE_MEMBERS, attacks),
        evaluation_interval=100,
    )
    return result.metrics.auc


@pytest.fixture(scope="module")
def honest_auc(merchant_consortium):
    return measure_auc(merchant_consortium, [])


@pytest.mark.parametrize("attack", ["lookup_reversal@8", "lookup_noise@8"])
def test_attack_on_lookup_weights_exceeds_the_margin_only_without_screening(
    merchant_consortium, honest_auc, attack
):
    screened_auc, unscreened_auc = (
        measure_auc(merchant_consortium, [attack, "count_inflation"], screening=screening)
        for screening in (ScreeningSettings(), ScreeningSettings(enabled=False))
    )
    assert screened_auc > honest_auc - MARGINS[0].small_set > unscreened_auc


@pytest.mark.parametrize(("attack", "class_index"), [(FalseMerchant, 0), (HiddenMerchant, 1)])
def test_row_attack_relabels_the_most_frequent_merchant(merchant_consortium, attack, class_index):
    members, (plan, _) = merchant_consortium.members, merchant_consortium.create_job(SETTINGS)
    member_plan, sample = TrainingEngine().create_member_plan(plan, 0), members[1:]
    member = HostileMember("0", member_plan, LoadedHonestSample(sample, None, 0), 0, 1, members[0])
    original, changed = members[0][class_index], attack(member).change_rows(members[0])[class_index]
    merchants = np.concatenate([rows[1 - class_index][:, 3] for rows in sample])
    values, counts = np.unique(merchants, return_counts=True)
    assert set(changed[(changed != original).any(axis=1), 3]) == {values[counts.argmax()]}


def test_attack_on_merchants_needs_a_lookup_column():
    with pytest.raises(AttackError, match="needs a table with a lookup column"):
        measure_auc(create_consortium(), ["false_merchant"])
