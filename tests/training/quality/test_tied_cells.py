"""See journal/bugs/training/recall-guard-rejects-every-step.md."""

from functools import partial
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from threadpoolctl import threadpool_limits

from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds
from tests.training.table_jobs import draw_price_rows

SETTINGS, ROUND_COUNT = TrainingSettings(seed=104, boosting_rounds=0), 40
NOISE_SEEDS = 0, 2, 3  # Of seeds 0 to 4, these had rejections for the recall.


def write_price_table(path, source_index, fraud_count, legitimate_count):
    generator = np.random.default_rng([SETTINGS.seed, source_index])
    fraud_rows = draw_price_rows(generator, fraud_count, True)
    rows = np.vstack([fraud_rows, draw_price_rows(generator, legitimate_count, False)])
    table = pa.table(
        {"x0": rows[:, 0], "x1": rows[:, 1], "label": np.arange(len(rows)) < fraud_count}
    )
    pq.write_table(table.take(generator.permutation(len(rows))), path)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prices")
    (directory / "members").mkdir()
    for index in range(4):
        write_price_table(directory / "members" / f"m{index}.parquet", index, 1375, 3750)
    write_price_table(directory / "holdout.parquet", 9, 2000, 10_000)
    return load_consortium(directory, SETTINGS)


def run_first_rounds(consortium, noise_seed):
    create_trainer = partial(create_local_trainer, noise_seed=noise_seed)
    with threadpool_limits(1):
        results = run_rounds(consortium, SETTINGS, create_trainer=create_trainer)
        return list(islice(results, ROUND_COUNT))


def test_coarse_table_does_not_end_in_rejected_steps(consortium):
    for noise_seed in NOISE_SEEDS:
        results = run_first_rounds(consortium, noise_seed)
        assert not all(item.snapshot.validation.is_step_rejected for item in results[-6:])
