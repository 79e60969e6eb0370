"""Each layer, with the others switched off, detects the attack that it exists for."""

import msgspec
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.local import create_local_trainer
from tests.screening.support import count_findings

NO_LAYER = ScreeningSettings(
    scores=False,
    gradients=False,
    influence=False,
    collusion=False,
    work_audit=False,
    scaling_audit=False,
)


@pytest.mark.parametrize(
    ("layer", "attack", "action", "reason"),
    [
        ("scores", "score_shift@-20", "excluded", "score_range"),
        ("scores", "label_flip", "excluded", "score_separation"),
        ("gradients", "fixed_direction@0.7", "clipped", "gradient_norm"),
        ("gradients", "sign_flip@1000", "excluded", "gradient_norm"),
        ("gradients", "input_injection", "clipped", "row_work"),
        ("influence", "spread_injection@2", "clipped", "influence"),
        ("collusion", "alie", "clipped", "collusion"),
        ("work_audit", "fixed_direction@3", "excluded", "work_audit"),
        ("scaling_audit", "fixed_direction@0.2", "excluded", "scaling_audit"),
    ],
)
def test_layer_reports_every_hostile_member(consortium, layer, attack, action, reason):
    screening = msgspec.structs.replace(NO_LAYER, **{layer: True})
    results = consortium.run_job([attack], start_version=8, rounds=30, screening=screening)
    assert set(count_findings(results[8:], action, reason)) >= set(consortium.hostile)
    assert not set(count_findings(results[:8], action, reason)) & set(consortium.hostile)


def test_scaled_sign_flip_is_clipped_in_every_version(consortium):
    # It triggers both gradient layers, and the reason names the one with the lower multiplier.
    screening = msgspec.structs.replace(NO_LAYER, gradients=True)
    results = consortium.run_job(["sign_flip@5"], start_version=8, rounds=30, screening=screening)
    before, during = (count_findings(part, "clipped") for part in (results[:8], results[8:]))
    assert [(before[index], during[index]) for index in consortium.hostile] == [(0, 22)] * 3


def test_collusion_is_not_judged_without_full_whitening(consortium):
    screening = msgspec.structs.replace(NO_LAYER, collusion=True)
    model = ModelSettings(hidden_sizes=(129, 129))
    results = consortium.run_job(["alie"], rounds=10, screening=screening, model=model)
    assert not count_findings(results, "clipped")


def test_late_updates_do_not_avoid_the_scaling_audit(consortium):
    lateness = dict.fromkeys(consortium.hostile, 3)
    screening = msgspec.structs.replace(NO_LAYER, scaling_audit=True)
    results = consortium.run_job(["fixed_direction"], lateness=lateness, screening=screening)
    assert set(count_findings(results, "excluded")) == set(consortium.hostile)


def test_excluded_member_returns_with_full_weight_after_its_attack_ends(consortium):
    create_hostile_trainer = consortium.create_trainer_factory(["label_flip", "sign_flip@1000"])

    class RepairedTrainer:
        def __init__(self, plan, rows):
            self.trainers = create_hostile_trainer(plan, rows), create_local_trainer(plan, rows)

        def compute_update(self, broadcast, base_version):
            return self.trainers[base_version >= 20].compute_update(broadcast, base_version)

    results = consortium.run_job(create_trainer=RepairedTrainer, rounds=70)
    assert count_findings(results[10:30], "excluded") == dict.fromkeys(consortium.hostile, 20)
    assert not count_findings(results[62:], "excluded")
    assert not set(count_findings(results[62:], "clipped")) & set(consortium.hostile)
