"""A class of under 64 rows is one group, so only leaving terms out can exclude a hostile one."""

import numpy as np
import pytest

from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.screening.support import SETTINGS
from tests.training.support import Job, create_consortium


def list_fraud_coefficients(hostile_index, factor, round_count):
    settings = TrainingSettings(model=SETTINGS["model"])
    job, coefficients = Job(create_consortium([(3, 300)] * 20), settings, min_class_rows=1), []
    for _ in range(round_count):
        updates = job.compute_updates()
        updates[hostile_index].gradients[0] *= factor
        job.apply_updates(updates)
        coefficients.append(job.trace.opened.aggregate.coefficients[:, 0])
        job.restore_trainer()
    return np.array(coefficients)


def test_false_gradient_does_not_void_the_only_group_of_its_class():
    coefficients = list_fraud_coefficients(0, -100, 4)[-1]
    assert coefficients.any() and not coefficients[0]


@pytest.mark.parametrize(("hostile_index", "factor"), [(5, -100), (13, 1000), (19, 1000)])
def test_most_sums_of_one_group_lack_the_hostile_member(hostile_index, factor):
    coefficients = list_fraud_coefficients(hostile_index, factor, 16)
    assert np.count_nonzero(coefficients.any(axis=1) & (coefficients[:, hostile_index] == 0)) >= 10


def test_honest_members_of_one_group_are_in_every_sum():
    assert list_fraud_coefficients(0, 1, 16).all()


@pytest.mark.parametrize("row_counts", [[(3, 300)] * 20, [(5, 300)] * 8], ids=["60", "40"])
def test_honest_members_of_one_group_are_in_every_boosting_sum(row_counts):
    """Privacy noise gives such a group a negative mass in some rounds."""
    settings = TrainingSettings(model=SETTINGS["model"], rounds=16, boosting_rounds=12)
    for result in run_rounds(create_consortium(row_counts), settings, evaluation_interval=100):
        assert not result.snapshot.suspects
        assert result.trace.opened.aggregate.coefficients.all()
