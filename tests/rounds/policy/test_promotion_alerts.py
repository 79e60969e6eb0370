"""A promotion must keep the alerts at the exported thresholds, which the AUC hardly reflects."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.data.encoding.rows import compute_row_hashes
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import Baseline, Promotion, SubmitJob
from fedauc.rounds.policy.model_comparison import NEW_CATEGORY, RECENT_COLUMN, RECENT_VALUE
from fedauc.rounds.state.records import ChunkStored, compute_digest
from fedauc.training.holdout.chunks import encode_holdout_chunks
from fedauc.training.holdout.optional_columns import OptionalColumnEffects
from fedauc.training.holdout.parts import select_probe_rows
from fedauc.trees.columns import NumericColumn
from fedauc.trees.ensemble import Ensemble, encode_ensemble
from fedauc.trees.nodes import Nodes, pack_masks
from testing.job_records import create_start_record
from tests.rounds.harness import FEATURE_SPEC, System, generate_rows
from tests.rounds.promotions import ROW_COUNTS, finish_with_promotion, promote_version

LABELS = np.arange(31_000) < 1000
FEATURES = np.concatenate([generate_rows(7, 1000, 1), generate_rows(8, 30_000, 0)])


def start_job(
    system, baseline_scores=FEATURES[:, 0], features=FEATURES, optional_columns=(), findings=()
):
    coordinator, state = system.coordinator, system.coordinator.get_model().state
    chunks = [*encode_holdout_chunks(features, LABELS), np.float32(baseline_scores).tobytes()]
    for chunk in chunks:
        coordinator.propose_record(ChunkStored(chunk))
    system.run_until_idle()
    *digests, score_digest = map(compute_digest, chunks)
    request = SubmitJob(
        "request",
        JobSpec(model=ModelSettings(hidden_sizes=(4,)), rounds=8),
        msgspec.structs.replace(FEATURE_SPEC, optional_columns=optional_columns),
        select_probe_rows(features.__getitem__, len(features)),
        digests,
        table_findings=list(findings),
        baseline=Baseline(state.promoted_version, [score_digest])
        if state.promoted_version
        else None,
    )
    record = create_start_record(request, coordinator, system.engine, system.now)
    coordinator.propose_record(record)


def run_alert_job(system, **options):
    start_job(system, **options)
    system.run_until_idle()
    return finish_with_promotion(system)


@pytest.fixture
def system():
    system = System(ROW_COUNTS)
    assert run_alert_job(system).is_promoted
    return system


def test_higher_auc_does_not_replace_a_far_higher_recall(system):
    baseline_scores = FEATURES[:, 0] + 10 * (np.arange(len(LABELS)) < 200)
    promotion = run_alert_job(system, baseline_scores=baseline_scores)
    assert promotion.auc_difference.value > 0
    assert not promotion.is_promoted
    assert "the recall at 0.1% false positives falls from 0.2" in promotion.reason


def test_model_whose_alerts_need_an_optional_column_needs_one_manual_promotion(system):
    promotion = run_alert_job(system, optional_columns=("b",))
    assert not promotion.is_promoted
    assert "without the optional 'b'" in promotion.reason
    promote_version(system, system.coordinator.get_model().state.version, "accept")
    assert run_alert_job(system, optional_columns=("b",)).is_promoted


def test_promotion_of_an_overridden_job_accepts_its_optional_column(system):
    start_job(system, optional_columns=("b",))
    system.run_until_idle()
    promote_version(system, 8, "override")
    assert "an operator promoted" in finish_with_promotion(system).reason
    promote_version(system, 16, "accept")
    assert run_alert_job(system, optional_columns=("b",)).is_promoted


def test_optional_column_that_hardly_changes_the_alerts_meets_no_objection(system):
    promotion = run_alert_job(
        system, features=FEATURES * np.float32([1, 0.05]), optional_columns=("b",)
    )
    assert not promotion.column_faults and "optional" not in promotion.reason


def test_first_model_whose_alerts_need_an_optional_column_is_not_promoted():
    promotion = run_alert_job(System(ROW_COUNTS), optional_columns=("b",))
    assert not promotion.is_promoted and "without the optional 'b'" in promotion.reason


@pytest.mark.parametrize("is_accepted", [False, True])
def test_acceptance_of_an_optional_column_outlasts_a_job_that_does_not_need_it(system, is_accepted):
    if is_accepted:
        run_alert_job(system, optional_columns=("b",))
        promote_version(system, system.coordinator.get_model().state.version, "accept")
    features = FEATURES * np.float32([1, 0.05])
    assert not run_alert_job(system, features=features, optional_columns=("b",)).column_faults
    promote_version(system, system.coordinator.get_model().state.version, "lower AUC")
    assert run_alert_job(system, optional_columns=("b",)).is_promoted == is_accepted


def test_optional_column_of_a_model_that_0_3_promoted_needs_one_promotion(system, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(OptionalColumnEffects, "list_needed_columns", lambda _: [])
        assert run_alert_job(system, optional_columns=("b",)).is_promoted
    jobs = system.coordinator.get_model().state.jobs
    jobs[-1] = msgspec.structs.replace(jobs[-1], promotion=Promotion(True, "as 0.3.0 recorded it"))
    assert not run_alert_job(system, optional_columns=("b",)).is_promoted
    promote_version(system, system.coordinator.get_model().state.version, "accept")
    assert run_alert_job(system, optional_columns=("b",)).is_promoted


def test_optional_column_that_no_model_since_0_3_needed_is_checked():
    system, features = System(ROW_COUNTS), FEATURES * np.float32([1, 0.05])
    run_alert_job(system, features=features, optional_columns=("b",))
    jobs = system.coordinator.get_model().state.jobs
    jobs[-1] = msgspec.structs.replace(jobs[-1], promotion=Promotion(True, "as 0.3.0 recorded it"))
    run_alert_job(system, features=features, optional_columns=("b",))
    promote_version(system, system.coordinator.get_model().state.version, "lower AUC")
    assert not run_alert_job(system, optional_columns=("b",)).is_promoted


def test_optional_columns_whose_effects_cancel_are_needed():
    knots, generator = (-5.0, 5.0), np.random.default_rng(0)
    features = tuple(NumericFeature(name, knots, knots) for name in "abc")
    spec = FeatureSpec(features, optional_columns=("b", "c"))
    rows = generator.standard_normal((len(LABELS), 2), np.float32)[:, [0, 1, 1]]
    weights, chunks = np.float32([1, 2, -2, 0]).tobytes(), [*encode_holdout_chunks(rows, LABELS)]
    effects = OptionalColumnEffects(ModelSettings(hidden_sizes=()), spec, weights, chunks)
    assert effects.list_needed_columns()


def test_optional_column_is_measured_on_the_score_with_rules():
    knots, settings = (-5.0, 5.0), ModelSettings(hidden_sizes=())
    features = tuple(NumericFeature(name, knots, knots) for name in "ab")
    spec = FeatureSpec(features, optional_columns=("b",))
    rows = np.random.default_rng(0).standard_normal((len(LABELS), 2), np.float32)
    arguments = np.float32([0, 1, 0]).tobytes(), [*encode_holdout_chunks(rows, LABELS)]
    # The network reads only b, but the ensemble gives it no weight beside one rule on a.
    column = NumericColumn(0, -1, np.float32([np.sort(rows[~LABELS, 0])[-51]]).tobytes())
    nodes = Nodes.from_depths(np.array([1]), np.array([0]), pack_masks(np.arange(256) == 1))
    ensemble = encode_ensemble(Ensemble(0.0, (column,), nodes, np.float32([5])))
    assert OptionalColumnEffects(settings, spec, *arguments).list_needed_columns() == ["b"]
    assert OptionalColumnEffects(settings, spec, *arguments, ensemble).list_needed_columns() == []


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("present_share", [0.02, 1 / 14, 0.5])
@pytest.mark.parametrize("column_count", [1, 20])
@pytest.mark.parametrize("shift", [-0.7, 0, 0.7])
def test_columns_that_few_rows_have_are_found_if_they_change_those_rows_alert_rate(
    seed, present_share, column_count, shift
):
    """A shift of 0.7 changes a normal score's rate of 0.1% by a factor of 8 or more."""
    knots, generator = (-5.0, 5.0), np.random.default_rng(seed)
    names = tuple(f"new_{index}" for index in range(column_count))
    features = [NumericFeature(name, knots, knots, has_missing_indicator=True) for name in names]
    spec = FeatureSpec((NumericFeature("a", knots, knots), *features), optional_columns=names)
    rows = generator.standard_normal((len(LABELS), spec.input_width), np.float32)
    is_missing = generator.random((len(LABELS), 1)) >= present_share
    rows[:, 1::2], rows[:, 2::2] = np.where(is_missing, 0, rows[:, 1::2]), is_missing
    weights = np.float32([1, *[0.2 / column_count, -shift / column_count] * column_count, 0])
    chunks, settings = encode_holdout_chunks(rows, LABELS), ModelSettings(hidden_sizes=())
    effects = OptionalColumnEffects(settings, spec, weights.tobytes(), chunks)
    assert effects.list_shifting_columns() == list(names if shift else ())
    assert not effects.list_unmeasured_columns()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("recent_share", [0.02, 1 / 14, 0.5])
@pytest.mark.parametrize("shift", [-0.7, 0, 0.7])
def test_recent_values_are_found_if_they_change_their_rows_alert_rate(seed, recent_share, shift):
    """The rows with those values also have a lower `a`, which is no effect of the values."""
    knots, generator = (-5.0, 5.0), np.random.default_rng(seed)
    spec = FeatureSpec((NumericFeature("a", knots, knots), CategoricalFeature("b", (*"wxyz",))))
    is_recent = generator.random(len(LABELS)) < recent_share
    indicators = np.eye(4, dtype=np.float32)
    block = indicators[generator.integers(2, size=len(LABELS)) + 2 * is_recent]
    rows = np.float32(np.c_[generator.standard_normal(len(LABELS)) - is_recent, block])
    weights = np.float32([1, -0.1, 0.1, shift, shift, 0]).tobytes()
    effects = OptionalColumnEffects(
        ModelSettings(hidden_sizes=()),
        spec,
        weights,
        encode_holdout_chunks(rows, LABELS),
        recent_values={"b": compute_row_hashes(indicators[2:]).tolist()},
    )
    assert np.sign(effects.measure_value_shifts()["b"]) == np.sign(shift)


@pytest.mark.parametrize("kind", [RECENT_VALUE, NEW_CATEGORY])
def test_higher_alert_rate_of_a_value_counts_only_if_the_newest_days_have_it(system, kind):
    features, hashes = FEATURES.copy(), compute_row_hashes(np.float32([[1.5]])).tolist()
    features[-300:, 1] = 1.5
    finding = DataFinding(kind=kind, column="b", text="", value_hashes=hashes)
    promotion = run_alert_job(system, features=features, findings=[finding])
    assert ("some values of the column 'b'" in promotion.reason) == (kind == RECENT_VALUE)


def test_acceptance_of_a_recent_value_ends_with_its_fault(system):
    features, hashes = FEATURES.copy(), compute_row_hashes(np.float32([[-5]])).tolist()
    features[-300:, 1] = -5
    finding = DataFinding(kind=RECENT_VALUE, column="b", text="", value_hashes=hashes)
    options = {"features": features, "findings": [finding]}
    promotion = run_alert_job(system, **options)
    assert not promotion.is_promoted and "some values of the column 'b'" in promotion.reason
    promote_version(system, 16, "accept")
    assert "'b'" not in run_alert_job(system, **options).reason
    run_alert_job(system)
    promote_version(system, 32, "without the fault")
    assert "some values of the column 'b'" in run_alert_job(system, **options).reason


def keep_column_in_rows(row_count):
    """Return `FEATURES` with `b` in the last `row_count` rows only."""
    return FEATURES * np.c_[np.ones(len(LABELS)), np.arange(len(LABELS))[::-1] < row_count]


@pytest.mark.parametrize(
    "declaration",
    [
        {"optional_columns": ("b",)},
        {"findings": [DataFinding(kind=RECENT_COLUMN, column="b", text="required")]},
    ],
)
def test_column_of_the_newest_rows_must_not_change_their_alert_rate(system, declaration):
    options = {"features": keep_column_in_rows(300)} | declaration
    options["features"][-300:, 1] = -5
    promotion = run_alert_job(system, **options)
    assert "only some held-out rows have the column 'b'" in promotion.reason
    assert not promotion.is_promoted and "at a bank without" not in promotion.reason
    promote_version(system, 16, "accept")
    run_alert_job(system, features=FEATURES * np.float32([1, 0.05]))
    promote_version(system, 24, "lower AUC")
    assert "'b'" not in run_alert_job(system, **options).reason


def test_new_column_that_too_few_rows_have_is_refused_once(system):
    options = {"features": keep_column_in_rows(50), "optional_columns": ("b",)}
    promotion = run_alert_job(system, **options)
    assert not promotion.is_promoted and "'b', so the alert rate of such" in promotion.reason
    promote_version(system, 16, "accept")
    assert "'b'" not in run_alert_job(system, **options).reason
    assert "without the optional 'b'" in run_alert_job(system, optional_columns=("b",)).reason


def test_needed_optional_column_does_not_accept_the_others():
    system, columns = System(ROW_COUNTS), ("a", "b")
    first = run_alert_job(
        system, features=FEATURES * np.float32([1, 0.05]), optional_columns=columns
    )
    assert [key[1] for key in first.column_faults] == ["a"]
    promote_version(system, system.coordinator.get_model().state.version, "accept")
    second = run_alert_job(system, optional_columns=columns)
    assert not second.is_promoted and "without the optional 'b'," in second.reason


def test_optional_column_that_the_model_of_0_3_did_not_need_is_checked():
    system, features = System(ROW_COUNTS), FEATURES * np.float32([1, 0.05])
    run_alert_job(system, features=features, optional_columns=("b",))
    jobs = system.coordinator.get_model().state.jobs
    jobs[-1] = replace(jobs[-1], promotion=Promotion(True, "as 0.3.0 recorded it"))
    assert not run_alert_job(system, optional_columns=("b",)).is_promoted
