"""Whole jobs with a boosting stage, under the real masks, noise and screening."""

import dataclasses
from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.boosting.protection import BoostingPlanner
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from fedauc.training.leader.planner import MAX_SUM_NORM_RATIO
from fedauc.training.local import create_local_trainer
from fedauc.trees.ensemble import Ensemble, decode_ensemble
from fedauc.trees.grower import apply_sums
from testing.aggregation import InProcessEpoch
from testing.boosted_jobs import (
    ROW_COUNTS,
    compute_model_scores,
    create_rule_consortium,
    create_settings,
)
from testing.boosting import draw_rule_rows
from testing.in_process import run_rounds
from tests.training.linear_consortium import create_linear_consortium

NETWORK_ROUND_COUNT, BOOSTING_ROUND_COUNT = 10, 21
SETTINGS = create_settings(
    rounds=NETWORK_ROUND_COUNT + BOOSTING_ROUND_COUNT, boosting_rounds=BOOSTING_ROUND_COUNT
)


@pytest.fixture(scope="module")
def consortium():
    return create_rule_consortium()


@pytest.fixture(scope="module")
def results(consortium):
    return list(run_rounds(consortium, SETTINGS))


def create_members(consortium, plan):
    return [
        create_local_trainer(TrainingEngine().create_member_plan(plan, index), rows, noise_seed=0)
        for index, rows in enumerate(consortium.members)
    ]


def test_rules_raise_the_auc_in_exactly_the_given_rounds(results):
    assert [result.version for result in results] == list(range(1, SETTINGS.rounds + 1))
    assert results[-1].metrics.auc > results[NETWORK_ROUND_COUNT - 1].metrics.auc + 0.02
    assert not any(result.snapshot.findings for result in results[NETWORK_ROUND_COUNT:])


def test_job_keeps_the_network_alone_if_the_final_rules_lose_auc(consortium, results, monkeypatch):
    def reverse_ensemble(ensemble, *_):
        return Ensemble(0.0, ensemble.columns, ensemble.nodes, -ensemble.values)

    monkeypatch.setattr("fedauc.training.boosting.trainer.finish_ensemble", reverse_ensemble)
    *_, last = run_rounds(consortium, SETTINGS)
    assert last.metrics == results[NETWORK_ROUND_COUNT - 1].metrics


def test_job_whose_columns_are_all_optional_gets_no_rules(consortium):
    names = tuple("abcdefgh")
    features = tuple(NumericFeature(name, (0, 1), (0, 1)) for name in names)
    optional = dataclasses.replace(consortium, spec=FeatureSpec(features, optional_columns=names))
    # A stage without columns has a count of 0, and its screen removes honest members' weights.
    rule_counts = [result.snapshot.rule_count for result in run_rounds(optional, SETTINGS)]
    assert rule_counts == [None] * SETTINGS.rounds


def test_network_stage_equals_a_job_without_boosting(consortium, results):
    settings = replace(SETTINGS, rounds=NETWORK_ROUND_COUNT, boosting_rounds=0)
    expected = [result.snapshot.weights for result in run_rounds(consortium, settings)]
    assert [result.snapshot.weights for result in results[:NETWORK_ROUND_COUNT]] == expected
    assert {result.get_model()[0] for result in results[NETWORK_ROUND_COUNT:]} == {expected[-1]}


def test_each_version_records_the_metrics_of_its_whole_model(consortium, results):
    report, _ = consortium.split_holdout(SETTINGS)
    for result in results[NETWORK_ROUND_COUNT - 1 :]:
        scores = compute_model_scores(*result.get_model(), report.features)
        expected = compute_metrics(scores[report.labels], scores[~report.labels])
        assert result.metrics.auc == pytest.approx(expected.auc, abs=1e-6)
        assert [item.score for item in result.metrics.thresholds] == pytest.approx(
            [item.score for item in expected.thresholds], abs=1e-4
        )


def test_only_the_last_version_holds_the_whole_ensemble(results):
    *snapshots, final = (result.snapshot for result in results[NETWORK_ROUND_COUNT:])
    assert not any(snapshot.weights or snapshot.ensemble for snapshot in snapshots)
    assert all(len(item.increments) == 1 for item in snapshots if item.increment_count % 2)
    assert final.weights and len(decode_ensemble(final.ensemble).values) and not final.increments


def test_member_that_missed_rounds_sends_the_same_update(consortium, results):
    plan, _ = consortium.create_job(SETTINGS)
    steady, late = create_members(consortium, plan)[3], create_members(consortium, plan)[3]
    for result in results[NETWORK_ROUND_COUNT - 1 : -1]:
        arguments = result.get_broadcast(), result.version
        expected = steady.compute_update(*arguments)
        if result.version % 7 == 0:
            for member in (late, create_members(consortium, plan)[3]):
                actual = member.compute_update(*arguments)
                assert actual.gradients == pytest.approx(expected.gradients, abs=1e-6)
                assert list(map(list, actual.score_codes)) == list(map(list, expected.score_codes))


def test_large_member_computes_the_same_means_in_parts(consortium, results, monkeypatch):
    """Each part samples its rows with small coefficients anew."""
    plan, _ = consortium.create_job(SETTINGS)
    arguments = results[-3].get_broadcast(), results[-3].version
    monkeypatch.setattr(
        "fedauc.training.contract.histogram_noise.HistogramNoise.add_noise", lambda *_: None
    )
    expected_updates = [
        item.compute_update(*arguments) for item in create_members(consortium, plan)
    ]
    monkeypatch.setattr("fedauc.training.member.boosting.PART_ROW_COUNT", 300)
    for index in (0, 2, 3):
        expected = expected_updates[index]
        actual = create_members(consortium, plan)[index].compute_update(*arguments)
        errors = np.linalg.norm(actual.gradients - expected.gradients, axis=1)
        assert (errors <= 0.1 * np.linalg.norm(expected.gradients, axis=1)).all()
        assert list(map(len, actual.score_codes)) == list(map(len, expected.score_codes))


def test_trainer_that_resumes_in_every_round_computes_the_same_versions(consortium, results):
    engine, (plan, chunks) = TrainingEngine(), consortium.create_job(SETTINGS)
    members = create_members(consortium, plan)

    def run_from(start, is_resumed):
        base, trainer, snapshots = results[start - 1], None, []
        pool = {result.version: result.snapshot.pool_entries for result in results[:start]}
        while not base.snapshot.is_final:
            version, snapshot = base.version, base.snapshot
            if is_resumed or trainer is None:
                arguments = version, snapshot, pool, chunks, base.increments
                trainer = engine.create_trainer(plan, *arguments)
            broadcast = base.get_broadcast()
            updates = {i: item.compute_update(broadcast, version) for i, item in enumerate(members)}
            arguments = version, snapshot, updates, np.random.default_rng(version)
            InProcessEpoch(plan, version).run_round(trainer, *arguments)
            snapshot, trainer = trainer.finish_round()
            snapshots.append(snapshot)
            pool[version + 1], increments = snapshot.pool_entries, snapshot.increments[-1:]
            base = base._replace(
                version=version + 1, snapshot=snapshot, increments=base.increments + increments
            )
        return snapshots

    assert run_from(NETWORK_ROUND_COUNT - 2, True) == run_from(NETWORK_ROUND_COUNT - 2, False)


def test_stage_below_the_network_ends_although_its_sums_report_a_gain(consortium, monkeypatch):
    def apply_harmful_sums(*arguments):
        growth = apply_sums(*arguments)
        rules = growth.increment
        reversed_rules = Ensemble(rules.network_weight, rules.columns, rules.nodes, -rules.values)
        return growth._replace(increment=reversed_rules)

    monkeypatch.setattr("fedauc.training.boosting.trainer.apply_sums", apply_harmful_sums)
    results = run_rounds(consortium, create_settings(), evaluation_interval=1000)
    boosting_results = (result for result in results if result.snapshot.increment_count)
    assert len(list(islice(boosting_results, 30))) < 30


def test_stage_continues_while_the_sums_gain_and_the_validation_auc_does_not(
    consortium, monkeypatch
):
    def omit_rules(*arguments):
        growth = apply_sums(*arguments)
        rules = dataclasses.replace(
            growth.increment, network_weight=0.0, values=0 * growth.increment.values
        )
        return growth._replace(increment=rules)

    monkeypatch.setattr("fedauc.training.boosting.trainer.apply_sums", omit_rules)
    results = run_rounds(consortium, create_settings(), evaluation_interval=999)
    assert any(result.snapshot.increment_count > 30 for result in results)


def test_stage_without_sums_ends(consortium, monkeypatch):
    def close_sum(planner, *arguments):
        return plan_sum(planner, *arguments[:-1], True)

    plan_sum = BoostingPlanner.plan_sum
    monkeypatch.setattr(BoostingPlanner, "plan_sum", close_sum)
    results = run_rounds(consortium, create_settings(), evaluation_interval=999)
    assert max(result.snapshot.increment_count for result in results) < 15


def test_harmful_last_round_does_not_cost_the_earlier_rules(consortium, results, monkeypatch):
    def apply_harmful_last_sums(*arguments):
        growth = apply_sums(*arguments)
        if len(versions) < len(results) - 1:
            return growth
        rules = growth.increment
        values = np.resize(np.float32([20, -20]), len(rules.values))
        return growth._replace(increment=Ensemble(0.0, rules.columns, rules.nodes, values))

    versions = []
    monkeypatch.setattr("fedauc.training.boosting.trainer.apply_sums", apply_harmful_last_sums)
    for result in run_rounds(consortium, SETTINGS, evaluation_interval=1000):
        versions.append(result)
    assert versions[-1].metrics.auc > results[-1].metrics.auc - 0.005


def test_job_keeps_the_network_alone_if_the_rules_do_harm(consortium):
    """After the network stage, every member swaps its classes, which no screen can outvote."""

    def create_trainer(plan, rows):
        swapped = rows._replace(positive=np.resize(rows.negative, rows.positive.shape))
        swapped = swapped._replace(negative=np.resize(rows.positive, rows.negative.shape))
        trainers = [create_local_trainer(plan, item, noise_seed=0) for item in (rows, swapped)]

        class Trainer:
            def compute_update(self, broadcast, version):
                trainer = trainers[version >= NETWORK_ROUND_COUNT]
                return trainer.compute_update(broadcast, version)

        return Trainer()

    consortium = create_rule_consortium([(10_000, 12_000)] * 4)
    results = list(run_rounds(consortium, SETTINGS, create_trainer=create_trainer))
    network, final = results[NETWORK_ROUND_COUNT - 1], results[-1]
    assert final.get_model() == network.get_model() == (network.snapshot.weights, b"")
    assert final.metrics == network.metrics
    assert final.snapshot.validation.selected_version <= NETWORK_ROUND_COUNT


def test_only_an_implausible_norm_makes_all_members_suspects(consortium, results):
    """The history checker cannot recompute that limit, so it accepts either outcome."""

    def create_trainer(plan, rows):
        trainer = create_local_trainer(plan, rows, noise_seed=0)

        class Trainer:
            def compute_update(self, broadcast, version):
                update = trainer.compute_update(broadcast, version)
                if version == NETWORK_ROUND_COUNT:
                    update.gradients[:] *= 2 * MAX_SUM_NORM_RATIO
                return update

        return Trainer()

    assert not any(result.snapshot.suspects for result in results)
    settings = replace(SETTINGS, screening=ScreeningSettings(enabled=False))
    rounds = run_rounds(consortium, settings, create_trainer=create_trainer)
    *_, snapshot = (result.snapshot for result in islice(rounds, NETWORK_ROUND_COUNT + 1))
    assert any(snapshot.coefficients)  # A sum that wraps around also makes suspects.
    assert snapshot.suspects == list(range(len(consortium.members)))


def test_warm_start_from_a_network_alone_grows_its_own_rules(consortium, results):
    weights, ensemble = results[-1].get_model()
    *_, final = run_rounds(consortium, SETTINGS, initial_weights=weights)
    rule_counts = [len(decode_ensemble(item).values) for item in (ensemble, final.get_model()[1])]
    assert rule_counts[1] < 1.3 * rule_counts[0]
    assert final.metrics.auc > results[-1].metrics.auc - 0.005


def test_rules_learn_a_pattern_that_only_a_slow_member_holds():
    """The reference lacks the pattern, so screening would also decide about it."""

    def draw_pattern_rows(row_count, seed):
        rows = draw_rule_rows(row_count, False, seed)
        rows[:, [0, 3]] = np.random.default_rng(seed).uniform(1, 1.4, (row_count, 2)) * [-1, 1]
        return rows

    consortium = create_rule_consortium((8 * np.array([*ROW_COUNTS, *[(150, 800)] * 3])).tolist())
    slow_members = range(len(ROW_COUNTS), len(consortium.members))
    for index in slow_members:
        consortium.members[index].positive[:] = draw_pattern_rows(1200, index)
    settings = replace(SETTINGS, rounds=NETWORK_ROUND_COUNT + 72, boosting_rounds=72)
    settings = replace(settings, screening=ScreeningSettings(enabled=False))
    results = list(
        run_rounds(consortium, settings, slow_members=slow_members, evaluation_interval=100)
    )
    assert [set(slow_members) <= set(item.member_indexes) for item in results[-13:]] == [
        False,
        *[True] * 12,
    ]
    class_rows = draw_pattern_rows(1000, 100), draw_rule_rows(5000, False, 101)
    before, after = (
        compute_metrics(*(compute_model_scores(*item.get_model(), rows) for rows in class_rows)).auc
        for item in (results[-13], results[-1])
    )
    assert after > max(before, 0.9)


@pytest.mark.parametrize("seed", [4, 7])
def test_chance_rules_do_not_lower_the_auc_of_a_smooth_signal(seed):
    """Of seeds 0 to 7, the sums of one show a gain by chance, and the other's validation rows."""
    results = list(run_rounds(create_linear_consortium(seed), TrainingSettings(seed=seed)))
    network = next(result for result in results if result.snapshot.increment_count)
    assert results[-1].metrics.auc > network.metrics.auc - 0.002
