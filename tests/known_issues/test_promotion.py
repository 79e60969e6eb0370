import numpy as np
import pytest

from tests.client.test_table_verdicts import create_models, create_table, list_verdicts
from tests.rounds.harness import System, generate_rows
from tests.rounds.test_promotion_alerts import FEATURES, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first table has no baseline")
def test_first_table_whose_legitimate_rows_include_fraud_is_not_promoted():
    features = FEATURES.copy()
    features[-1500:] = generate_rows(9, 1500, 1)
    assert not run_job(System([(60, 4000)] * 10), features=features).is_promoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few alerts to be significant")
def test_small_table_with_unreported_fraud_is_refused(tmp_path):
    models = create_models(create_table(0, 800, 21_000), tmp_path / "first.parquet")
    table = create_table(1, 800, 21_000)
    labels = table["label"].to_numpy() & (np.random.default_rng(0).random(len(table)) > 0.45)
    table = table.drop("label").append_column("label", [labels])
    assert list_verdicts(models, table, tmp_path) == [True] * 3
