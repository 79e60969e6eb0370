import numpy as np
import pytest

from fedauc.masking.codec import UpdateCodec
from fedauc.simulation.attacks.coalition import ATTACKS, validate_attack_names
from fedauc.simulation.attacks.interface import Attack, AttackError
from fedauc.simulation.attacks.unmasked_payload import decode_update
from fedauc.training.contract.payload import MalformedUpdateError
from tests.screening.support import SmallConsortium
from tests.simulation.attacks.support import Member


class DoubledCounts(Attack):
    def change_rows(self, rows):
        return rows._replace(row_counts=tuple(2 * count for count in rows.row_counts))


@pytest.fixture(scope="module")
def member(tmp_path_factory):
    return Member(SmallConsortium(tmp_path_factory.mktemp("consortium")))


@pytest.mark.parametrize(
    "name",
    [
        "sign_flip",
        "label_flip",
        "false_fraud",
        "hidden_fraud",
        "alie",
        "ipm_offset",
        "fixed_direction",
        "mimic",
        "count_inflation",
        "score_extreme",
        "score_shift",
        "score_flood",
    ],
)
def test_attack_changes_the_payload_and_passes_admission(member, name):
    payload = member.compute_payload([name])
    assert payload != member.compute_payload([])
    assert any(decode_update(payload, member.model.parameter_count).batch_sizes)


def test_ipm_opposes_the_true_honest_mean(member):
    gradients = member.compute_update(["ipm@1"]).gradients.ravel()
    error = np.linalg.norm(gradients + member.next_aggregate)
    assert error < 0.3 * np.linalg.norm(member.next_aggregate)


@pytest.mark.parametrize("base_version", range(5))
def test_every_malformed_variant_fails_admission(member, base_version):
    update = member.compute_update(["malformed"], base_version)
    with pytest.raises(MalformedUpdateError):
        update.encode_gradients(UpdateCodec(update.gradients.shape[1], (1, 1)), 0)


def test_member_is_honest_before_its_start_and_between_intermittent_attacks(member):
    attacks, honest = ["sign_flip", "intermittent@3"], member.compute_payload([])
    is_hostile = [member.compute_payload(attacks, version, 2) != honest for version in range(7)]
    assert np.flatnonzero(is_hostile).tolist() == [3, 6]


def test_user_attack_is_named_by_module_and_callable(member):
    update = member.compute_update([f"{__name__}:DoubledCounts"])
    assert update.row_counts == tuple(2 * count for count in member.rows.row_counts)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("sign_flop", "is unknown"),
        ("ipm@large", "finite number"),
        ("ipm@inf", "finite number"),
        ("no_such_module:attack", "cannot be imported"),
        ("math:pi", "not callable"),
    ],
)
def test_unusable_attack_name_is_refused(name, message):
    with pytest.raises(AttackError, match=message):
        validate_attack_names([*ATTACKS, name])
