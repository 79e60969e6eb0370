"""Warm starts that keep their parent's rules."""

import zlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.client.jobs import counted_values
from fedauc.simulation.checker.increments import IncrementChecker, summarize_weights
from fedauc.simulation.checker.violations import Violations
from fedauc.training.boosting import warm_start
from fedauc.training.boosting.schedule import create_schedule
from fedauc.training.engine import TrainingEngine
from fedauc.trees import kept_rules
from fedauc.trees.columns import FOLD_COUNT
from fedauc.trees.ensemble import decode_ensemble
from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.hostile_members import create_hostile_factory
from testing.in_process import load_consortium, run_rounds
from tests.training.merchant_days import write_day

MEMBER_COUNT, ROW_COUNTS = 6, (6000, 8000)
COLD_SETTINGS, SETTINGS = create_settings(rounds=40, boosting_rounds=32), create_settings()
SHORT_SETTINGS = create_settings(boosting_rounds=FOLD_COUNT + 3)


@pytest.fixture(scope="module", autouse=True)
def treat_jobs_as_large():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(counted_values, "MIN_FRAUD_CEILING", 0)
        patch.setattr(warm_start, "LARGE_JOB_FRAUD_CEILING", 0)
        yield


@pytest.fixture(scope="module")
def load_day(tmp_path_factory):
    specs = [None]

    def load_day(day, **options):
        write_day(
            directory := tmp_path_factory.mktemp("day"), day, MEMBER_COUNT, ROW_COUNTS, **options
        )
        consortium = load_consortium(directory, SETTINGS, parent_spec=specs[0], id_column="id")
        specs[0] = specs[0] or consortium.spec
        return consortium

    return load_day


@pytest.fixture(scope="module")
def parent(load_day):
    return run_job(load_day(0), None, COLD_SETTINGS)[-1]


@pytest.fixture(scope="module")
def next_day(load_day, parent):
    return load_day(1)


def run_job(consortium, parent, settings=SETTINGS, **options):
    return list(run_rounds(consortium, settings, parent=parent and parent.snapshot, **options))


def measure_auc(consortium, result):
    report = consortium.split_holdout(SETTINGS)[0]
    scores = result.compute_scores(
        create_spec_model(SETTINGS.model, consortium.spec), report.features
    )
    return compute_metrics(scores[report.labels], scores[~report.labels]).auc


def test_job_keeps_the_network_and_has_its_parents_quality_after_the_counts(next_day, parent):
    results = run_job(next_day, parent)
    assert len(results) <= 20 and results[-1].snapshot.weights == parent.snapshot.weights
    rule_counts = [result.snapshot.rule_count for result in results]
    assert rule_counts[:FOLD_COUNT] == [0, 0, parent.snapshot.rule_count]
    parent_auc = measure_auc(next_day, parent)
    assert results[0].metrics.auc < parent_auc - 0.05
    assert min(result.metrics.auc for result in results[FOLD_COUNT - 1 :]) > parent_auc - 0.005
    for result in results[FOLD_COUNT - 2 :][:3]:
        assert measure_auc(next_day, result) == pytest.approx(result.metrics.auc, abs=1e-6)


def test_scam_on_new_merchants_is_learned_as_well_as_by_a_cold_start(load_day, parent):
    consortium = load_day(2, scam_share=0.15)
    warm, cold = run_job(consortium, parent)[-1], run_job(consortium, None, COLD_SETTINGS)[-1]
    assert measure_auc(consortium, parent) < cold.metrics.auc - 0.03
    assert warm.metrics.auc > cold.metrics.auc - 0.003


def test_chain_stays_bounded_and_keeps_its_columns_edges(next_day, parent, monkeypatch):
    monkeypatch.setattr(kept_rules, "MAX_KEPT_RULE_COUNT", limit := parent.snapshot.rule_count // 2)
    result, first = parent, decode_ensemble(parent.snapshot.ensemble)
    for seed in range(4):
        results = run_job(next_day, result, replace(SHORT_SETTINGS, seed=seed))
        assert results[FOLD_COUNT - 1].snapshot.rule_count == limit
        result = results[-1]
    last = decode_ensemble(result.snapshot.ensemble)
    assert last.columns[:2] == first.columns[:2] and len(last.columns) == len(first.columns)
    assert result.metrics.auc > measure_auc(next_day, parent) - 0.005


def test_new_leader_in_each_round_gives_the_same_versions(next_day, parent):
    expected, actual = (run_job(next_day, parent, SHORT_SETTINGS, resumes=r) for r in (False, True))
    assert [item.snapshot for item in actual] == [item.snapshot for item in expected]


@pytest.mark.parametrize("fault", ["ends during the counts", "false labels"])
def test_job_ends_with_its_parent_if_nothing_validates_as_well(next_day, parent, fault):
    settings, options = create_settings(boosting_rounds=FOLD_COUNT - 1), {}
    if fault == "false labels":
        settings = replace(SHORT_SETTINGS, screening=replace(SETTINGS.screening, enabled=False))
        options["create_trainer"] = create_hostile_factory(next_day, range(4), ["label_flip"])
    last = run_job(next_day, parent, settings, **options)[-1]
    assert last.metrics.auc > measure_auc(next_day, parent) - 0.003
    if not options:
        assert last.get_model() == parent.get_model()
        assert last.snapshot.level_edges == parent.snapshot.level_edges


@pytest.mark.parametrize(("gain", "min_rounds", "expected"), [(0, 0, 10), (1, 0, 36), (0, 60, 60)])
def test_only_a_large_gain_extends_the_stage_up_to_its_limit(gain, min_rounds, expected):
    """Four of the 40 rounds run only for slow members."""
    schedule = create_schedule(min_rounds, 300, keeps_network=True)
    assert expected == next(n for n in range(1, 301) if schedule.record_round(gain * n, 0))


def test_absent_member_does_not_postpone_the_kept_rules(next_day, parent):
    results = run_job(next_day, parent, outages={0: range(100)}, slow_members=[1])
    assert results[FOLD_COUNT].snapshot.rule_count >= parent.snapshot.rule_count
    assert results[-1].metrics.auc > measure_auc(next_day, parent) - 0.005


def test_parent_without_level_edges_passes_on_only_its_network(next_day, parent):
    """Releases up to 0.6.0 did not store them."""
    old_parent = parent._replace(snapshot=replace(parent.snapshot, level_edges=b""))
    results = run_job(next_day, old_parent, replace(COLD_SETTINGS, rounds=None))
    rule_counts = [result.snapshot.rule_count for result in results]
    assert rule_counts[0] is None and next(filter(None, rule_counts)) < 300
    assert results[-1].metrics.auc > measure_auc(next_day, parent) - 0.01


@pytest.mark.parametrize(
    "changes",
    [
        {"optional_inputs": ("column",)},
        {"lookup_inputs": ((3, 9),)},
        {"parent_ensemble": b""},
        {"previous_row_counts": {}},
    ],
)
def test_network_is_trained_unless_rules_can_replace_it(next_day, parent, changes):
    plan, _ = next_day.create_job(SETTINGS, parent.snapshot)
    assert warm_start.can_keep_network(plan)
    assert not warm_start.can_keep_network(replace(plan, **changes))


def test_job_that_trains_its_network_also_keeps_the_rules():
    consortium, settings = create_rule_consortium(), create_settings(rounds=26, boosting_rounds=20)
    parent = run_job(consortium, None, settings)[-1]
    results = run_job(consortium, parent, create_settings(rounds=12, boosting_rounds=6))
    assert results[5].snapshot.rule_count is None
    assert results[FOLD_COUNT + 5].snapshot.rule_count == parent.snapshot.rule_count
    assert results[-1].metrics.auc > parent.metrics.auc - 0.005


@pytest.mark.parametrize("parent_version", [1, 2])
def test_history_checker_computes_the_same_models(next_day, parent, parent_version):
    plan, chunks = next_day.create_job(SHORT_SETTINGS, parent.snapshot)
    initial = TrainingEngine().create_initial_snapshot(plan, parent.snapshot.weights, chunks)
    checker = IncrementChecker(violations := Violations())
    checker._ensemble_crc32s[1] = zlib.crc32(parent.snapshot.ensemble)
    spec = SimpleNamespace(warm_start_version=parent_version)
    checker.start_job(SimpleNamespace(job_id=2, spec=spec, snapshot=initial), 0)
    for result in run_job(next_day, parent, SHORT_SETTINGS):
        record = SimpleNamespace(job_id=2, version=10 + result.version, snapshot=result.snapshot)
        crc32 = checker.check_version(record)
        if parent_version == 1:
            assert crc32 == summarize_weights(*result.get_model()).compute_crc32()
    assert ("not those of its job's parent" in repr(vars(violations))) == (parent_version == 2)
