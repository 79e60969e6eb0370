"""A job with many fraud rows trains more terms at once, and ends its descent earlier."""

from dataclasses import replace

import numpy as np
import pytest

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.hyperparameters import (
    LARGE_JOB,
    LARGE_JOB_FRAUD_CEILING,
    select_hyperparameters,
)
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader import term_selection
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH, Job, create_consortium, draw_rows

SETTINGS = TrainingSettings(
    model=ModelSettings(unit_count=8, head_count=1, head_size=4), boosting_rounds=0
)
MEMBER_COUNT = 10


@pytest.fixture
def count_thirty_terms_as_many(monkeypatch):
    monkeypatch.setattr("fedauc.algorithms.hyperparameters.LARGE_JOB_TERM_COUNTS", range(20, 40))


def create_declared_consortium(fraud_row_count):
    """The members declare `fraud_row_count` rows, and have samples of 1,000 in each class."""
    generator, consortium = np.random.default_rng(5), create_consortium([(1000, 1000)] * 10)
    class_rows = draw_rows(generator, 8000, True), draw_rows(generator, 8000, False)
    row_counts = fraud_row_count // MEMBER_COUNT, 10**6
    return replace(
        consortium,
        members=[rows._replace(row_counts=row_counts) for rows in consortium.members],
        holdout_features=np.concatenate(class_rows),
        holdout_labels=np.arange(16_000) < 8000,
    )


@pytest.mark.parametrize(("term_count", "is_large"), [(384, 0), (385, 1), (768, 1), (769, 0)])
def test_only_a_model_with_many_terms_gets_the_large_values(term_count, is_large):
    model, ceilings = create_model(ModelSettings(), term_count), [(LARGE_JOB_FRAUD_CEILING, 0)]
    assert (select_hyperparameters(model, ceilings) is LARGE_JOB) == is_large


@pytest.mark.usefixtures("count_thirty_terms_as_many")
@pytest.mark.parametrize(
    ("fraud_ceiling", "has_working_set"),
    [(LARGE_JOB_FRAUD_CEILING - MEMBER_COUNT, True), (LARGE_JOB_FRAUD_CEILING, False)],
)
def test_large_job_trains_twice_the_terms_at_once(monkeypatch, fraud_ceiling, has_working_set):
    monkeypatch.setattr(term_selection, "MAX_DENSE_TERM_COUNT", 3 * INPUT_WIDTH)
    job = Job(create_declared_consortium(fraud_ceiling), SETTINGS)
    assert (decode_broadcast(job.snapshots[0].broadcast).terms is not None) == has_working_set


@pytest.mark.usefixtures("count_thirty_terms_as_many")
def test_large_job_needs_fewer_rounds_for_the_same_auc(monkeypatch):
    consortium = create_declared_consortium(LARGE_JOB_FRAUD_CEILING)
    results = list(run_rounds(consortium, SETTINGS))
    monkeypatch.setattr("fedauc.algorithms.hyperparameters.LARGE_JOB_FRAUD_CEILING", 10**9)
    control_results = list(run_rounds(consortium, SETTINGS))
    assert len(results) < len(control_results)
    assert results[-1].metrics.auc > control_results[-1].metrics.auc - 0.001
    tables = (decode_broadcast(result.snapshot.broadcast).tables for result in results[:-1])
    assert sum(has_tail_loss(SETTINGS.objective, item) for item in tables) >= 8 + 2
