"""See journal/bugs/training/recall-guard-rejects-every-step.md."""

from functools import partial
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from threadpoolctl import threadpool_limits

from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.validation import Validator, ValidatorState
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds
from tests.training.score_lookup import ScoreLookup
from tests.training.table_jobs import draw_price_rows

SETTINGS, ROUND_COUNT = TrainingSettings(seed=104, boosting_rounds=0), 40
NOISE_SEEDS = 0, 2, 3  # Of seeds 0 to 4, these show the rejections.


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any step swaps two tied cells")
def test_coarse_table_does_not_end_in_rejected_steps(consortium):
    for noise_seed in NOISE_SEEDS:
        results = run_first_rounds(consortium, noise_seed)
        assert not all(item.snapshot.validation.is_step_rejected for item in results[-6:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it rejects only three steps")
def test_fourth_step_that_halves_the_recall_is_rejected():
    def create_scores(*fraud_scores):
        return np.float32([*np.repeat(fraud_scores, 500), *range(10_000)])

    rows = np.split(np.arange(11_000), [1000])
    validation_rows, step_rows = [item[::50] for item in rows], [item[1::2] for item in rows]
    arguments = validation_rows, create_scores(10_000, 9000), ValidatorState(), step_rows
    validator = Validator(ScoreLookup(), *arguments)
    weights = create_scores(9850, 9200)
    assert not any(validator.validate_step(version, weights, False) for version in (1, 2, 3, 4))
