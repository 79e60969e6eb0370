"""`promote` refuses an unfinished or clearly worse version, but never a rollback."""

import msgspec
import pytest

from fedauc.coordinator.api.promotion_guard import describe_objection
from tests.rounds.harness import System
from tests.rounds.promotions import LABELS, ROW_COUNTS, promote_version, run_job, start_job


@pytest.fixture
def system():
    run_job(system := System(row_counts=ROW_COUNTS))
    assert system.coordinator.get_model().state.promoted_version == 4
    return system


def get_objection(system, version):
    model = system.coordinator.get_model()
    return describe_objection(version, model.state, model.record_reader)


def test_version_before_the_end_of_a_job_is_unfinished(system):
    start_job(system)
    system.send_updates()
    assert "job 1 continued to version 4" in get_objection(system, 3)
    assert "job 2 is running" in get_objection(system, 5)
    system.coordinator.abort_job(2, "cancelled", "")
    system.run_until_idle()
    assert "job 2 is cancelled" in get_objection(system, 5)


@pytest.mark.parametrize("is_baseline_better", [False, True])
def test_trial_is_judged_by_its_comparison_on_the_same_rows(system, is_baseline_better):
    run_job(system, baseline_scores=LABELS * is_baseline_better, promote=False)
    assert ("AUC is lower" in get_objection(system, 8)) == is_baseline_better
    assert bool(get_objection(system, 8)) == is_baseline_better


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, ""),
        ({"auc": 0.895}, ""),
        ({"auc": 0.88}, "AUC is lower by 0.0200"),
        ({"auc": 0.5}, "close to chance"),
        ({"recall_at_0_1_percent": 0.2}, "recall at 0.1%"),
        ({"recall_at_1_percent": 0.2}, "recall at 1%"),
    ],
)
def test_recorded_figures_decide_after_another_promotion(system, monkeypatch, changes, expected):
    run_job(system, promote=False)
    promote_version(system, 2, "other")
    reader = system.coordinator.get_model().record_reader
    record, digest = reader.read_version(8)
    figures = {"auc": 0.9, "recall_at_0_1_percent": 0.6, "recall_at_1_percent": 0.8}
    figures |= {"positive_histogram": [1000], "negative_histogram": [100_000]}

    def read_version(version):
        metrics = msgspec.structs.replace(
            record.metrics, **figures | changes if version == 8 else figures
        )
        return msgspec.structs.replace(record, metrics=metrics), digest

    monkeypatch.setattr(reader, "read_version", read_version)
    assert expected in get_objection(system, 8)
    assert bool(get_objection(system, 8)) == bool(expected)


def test_rollback_has_no_objection(system):
    run_job(system, baseline_scores=LABELS)
    for version in 2, 8, 4:
        promote_version(system, version, str(version))
    assert [bool(get_objection(system, version)) for version in (2, 3, 4, 8)] == [0, 1, 0, 0]
