import subprocess
import sys

import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.training.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.interface import TrainingError
from fedauc.training.payload import MAX_BATCH_ROWS, decode_update
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import Job, create_consortium

MODEL = ModelSettings(hidden_sizes=(8, 8))
PARAMETER_COUNT = 137


def compute_updates(job):
    return [decode_update(data, PARAMETER_COUNT) for _, data in job.compute_payloads().values()]


@pytest.mark.parametrize("min_class_rows", [1, 8, 100])
def test_no_gradient_has_fewer_than_min_class_rows(min_class_rows):
    row_counts = [(0, 0), (1, 500), (7, 500), (8, 500), (500, 3), (0, 500), (100, 20_000)]
    settings = TrainingSettings(model=MODEL, positive_batch_rows=1, negative_batch_rows=1)
    job = Job(create_consortium(row_counts), settings, min_class_rows=min_class_rows)
    for counts, update in zip(row_counts, compute_updates(job), strict=True):
        is_withheld = any(0 < count < min_class_rows for count in counts)
        assert update.row_counts == ((0, 0) if is_withheld else counts)
        assert all(size == 0 or size >= min_class_rows for size in update.batch_sizes)


def test_min_class_rows_above_the_largest_batch_is_refused():
    with pytest.raises(TrainingError, match="min_class_rows is 4097"):
        Job(create_consortium(), TrainingSettings(), min_class_rows=MAX_BATCH_ROWS + 1)


def test_batch_follows_the_share_and_covers_the_rounds_that_a_member_missed():
    settings = TrainingSettings(model=MODEL, positive_batch_rows=200)
    job = Job(create_consortium([(3000, 50), (1000, 50)]), settings)
    assert [update.batch_sizes[0] for update in compute_updates(job)] == [150, 50]
    broadcast = encode_broadcast(
        decode_broadcast(job.snapshots[0].broadcast)._replace(round_index=3)
    )
    assert (
        decode_update(job.members[1].compute_update(broadcast, 3), PARAMETER_COUNT).batch_sizes[0]
        == 150
    )


def test_local_steps_change_the_gradients_and_still_learn_with_one_class_members():
    consortium = create_consortium([(300, 0), (200, 0), (0, 900), (0, 500)])
    one_step, four_steps = (
        list(run_rounds(consortium, TrainingSettings(rounds=40, model=MODEL, local_steps=count)))
        for count in (1, 4)
    )
    assert one_step[0].snapshot.aggregate == four_steps[0].snapshot.aggregate
    assert one_step[1].snapshot.aggregate != four_steps[1].snapshot.aggregate
    assert four_steps[-1].metrics.auc > 0.95


def test_shared_scores_are_those_of_the_gradient():
    # The gradient of the output bias is the mean coefficient of the batch's noisy scores.
    job = Job(create_consortium(), TrainingSettings(model=MODEL))
    tables = decode_broadcast(job.run_round().broadcast).tables
    update = compute_updates(job)[3]
    grid = np.linspace(-32, 32, tables.shape[1])
    expected = [np.interp(update.score_codes[c] / 256, grid, tables[c]).mean() for c in (0, 1)]
    np.testing.assert_allclose(update.gradients[:, -1] * (-1, 1), expected, rtol=5e-3)


def test_round_code_imports_no_slow_library():
    code = (
        "import sys, fedauc.training.engine, fedauc.training.local;"
        "print([name for name in ('pyarrow', 'scipy.stats', 'torch') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"
