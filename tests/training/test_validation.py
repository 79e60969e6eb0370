from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.data.rows import MemberRows
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium, draw_rows

SETTINGS = TrainingSettings(rounds=14, screening=ScreeningSettings(enabled=False))
CONSORTIUM = create_consortium([(300, 300)] * 4)
REVERSED = replace(
    CONSORTIUM, members=[MemberRows(rows[1], rows[0], rows[2]) for rows in CONSORTIUM.members]
)


@pytest.mark.parametrize("seed", range(4))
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


def test_warm_start_on_reversed_labels_ends_with_its_best_weights():
    # With fewer held-out rows, the report's sampling error exceeds the limit of 0.002.
    generator = np.random.default_rng(5)
    holdout = {
        "holdout_features": np.vstack([draw_rows(generator, 6000, label) for label in (1, 0)]),
        "holdout_labels": np.arange(12_000) < 6000,
    }
    *_, parent = run_rounds(replace(CONSORTIUM, **holdout), SETTINGS)
    members = [rows._replace(row_counts=(3000, 3000)) for rows in REVERSED.members]
    consortium = replace(REVERSED, members=members, **holdout)
    results = list(run_rounds(consortium, SETTINGS, initial_weights=parent.snapshot.weights))
    weights = [result.snapshot.weights for result in (parent, *results)]
    selected_version = results[-1].snapshot.validation.selected_version
    assert selected_version < len(results) and weights[-1] == weights[selected_version]
    assert results[-1].metrics.auc > parent.metrics.auc - 0.002
