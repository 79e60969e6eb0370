from dataclasses import replace

import msgspec
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium

SETTINGS = TrainingSettings(rounds=14, screening=ScreeningSettings(enabled=False))
CONSORTIUM = create_consortium([(300, 300)] * 4)
REVERSED = replace(
    CONSORTIUM, members=[MemberRows(rows[1], rows[0], rows[2]) for rows in CONSORTIUM.members]
)


@pytest.mark.parametrize("seed", range(10))
def test_rejected_step_on_reversed_labels_keeps_its_parents_weights(seed):
    settings = msgspec.structs.replace(SETTINGS, seed=seed)
    job = Job(CONSORTIUM, settings)
    for version in range(10):
        if version == 5:
            job.members = Job(REVERSED, settings).members
        job.run_round()
    snapshots = job.snapshots
    rejected = [key for key in range(6, 11) if snapshots[key].validation.is_step_rejected]
    assert rejected
    assert all(snapshots[key].weights == snapshots[key - 1].weights for key in rejected)


@pytest.mark.parametrize("seed", range(12))
def test_warm_start_on_reversed_labels_ends_with_its_best_weights(seed):
    settings = msgspec.structs.replace(SETTINGS, seed=seed)
    *_, parent = run_rounds(CONSORTIUM, settings)
    results = list(run_rounds(REVERSED, settings, initial_weights=parent.snapshot.weights))
    weights = [result.snapshot.weights for result in (parent, *results)]
    selected_version = results[-1].snapshot.validation.selected_version
    assert selected_version < len(results) and weights[-1] == weights[selected_version]
    assert results[-1].metrics.auc > parent.metrics.auc - 0.002


def test_warm_start_keeps_its_validated_rounds_if_labels_are_reversed_later():
    *_, parent = run_rounds(CONSORTIUM, SETTINGS)
    job = Job(CONSORTIUM, SETTINGS, weights=parent.snapshot.weights)
    for _ in range(5):
        job.run_round()
    job.members = Job(REVERSED, SETTINGS).members
    validations = [job.run_round().validation for _ in range(9)]
    assert any(item.is_step_rejected for item in validations)
    assert validations[-1].selected_version >= 5
