"""No products are opened for fewer distinct rows than a group's documented minimum."""

import numpy as np
import pytest

from fedauc.masking.helper import RefusedOpeningError
from fedauc.masking.plan import create_plan
from fedauc.training.contract.settings import TrainingSettings
from tests.training.support import Job, create_consortium

ROW_COUNTS = [(10, 500), (10, 500), (600, 500)]


def run_round_without_the_large_member():
    job = Job(create_consortium(ROW_COUNTS), TrainingSettings())
    updates = job.compute_updates()
    del updates[2]
    return job, job.apply_updates(updates)


def test_class_with_too_few_rows_in_a_round_is_not_screened():
    job, snapshot = run_round_without_the_large_member()
    assert (job.trace.plan.group_indexes >= 0).tolist() == [[False, True]] * 2
    assert snapshot.findings == [] and snapshot.weights == job.snapshots[0].weights


def test_screener_refuses_a_small_group(monkeypatch):
    monkeypatch.setattr(
        "fedauc.training.leader.sum_planner.create_plan",
        lambda *arguments, **_: create_plan(*arguments[:-1]),
    )
    with pytest.raises(RefusedOpeningError, match="fewer than 32 rows"):
        run_round_without_the_large_member()


def test_copies_of_a_row_count_once_in_a_group():
    consortium = create_consortium([(512, 500), (600, 500)])
    rows = consortium.members[0]
    consortium.members[0] = rows._replace(positive=np.tile(rows.positive[:32], (16, 1)))
    job = Job(consortium, TrainingSettings())
    job.run_round()
    assert job.trace.plan.row_counts[:, 0].tolist() == [32, 600]
