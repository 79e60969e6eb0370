import numpy as np
import pytest

from fedauc.algorithms.comparison import Estimate
from fedauc.rounds.member_evidence import estimate_member_auc
from fedauc.rounds.promotion import MAX_AUC_LOSS
from fedauc.training.settings import TrainingSettings
from tests.client.test_table_verdicts import create_models, create_table, list_verdicts
from tests.rounds import test_promotion
from tests.rounds.harness import System, generate_rows
from tests.rounds.test_member_auc import encode_entries
from tests.rounds.test_promotion_alerts import FEATURES, run_job
from tests.training.support import Job, create_consortium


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first job only names the column")
def test_first_model_whose_alerts_need_an_optional_column_is_not_promoted():
    assert not run_job(System([(60, 200)] * 10), optional_columns=("b",)).is_promoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter looks like drift")
def test_table_that_lacks_a_quarter_of_a_columns_range_is_refused(tmp_path):
    models = create_models(create_table(0, 800, 21_000), tmp_path / "first.parquet")
    table = create_table(1, 1600, 42_000)
    table = table.filter(
        table["balance"].to_numpy() > np.quantile(table["balance"].to_numpy(), 0.25)
    )
    assert list_verdicts(models, table, tmp_path) == [True] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the shift is within the tolerance")
def test_false_scores_cannot_tip_a_comparison_of_the_members_auc():
    def estimate_auc(shift):
        shares, generator = np.tile([[0.3]] + [[0.7 / 11]] * 11, 2), np.random.default_rng(0)
        entries = encode_entries(shares, 1, 1.5, lambda s, sign: s - shift * sign, generator)
        return estimate_member_auc(entries)[0]

    assert estimate_auc(0) - min(map(estimate_auc, np.linspace(0, 0.5, 11))) < MAX_AUC_LOSS / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new pattern has such scores")
def test_false_scores_of_a_single_clipped_class_within_the_usual_range_are_named():
    job, named = Job(create_consortium([(200, 0)] + [(200, 200)] * 9), TrainingSettings()), set()
    for _ in range(10):
        updates = job.compute_updates()
        updates[0].score_codes[0][:] = np.median(updates[1].score_codes[1])
        named.update(finding.member_index for finding in job.apply_updates(updates).findings)
    assert named == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a short job has one usable round")
def test_sampling_error_of_one_round_does_not_prevent_a_promotion(monkeypatch):
    test_promotion.run_job(system := System(test_promotion.ROW_COUNTS))
    difference = Estimate(0, 0.001, -0.002, 0.002)
    monkeypatch.setattr("fedauc.rounds.promotion.compare_auc", lambda *scores: difference)
    test_promotion.run_job(system, warm_start_version=4, rounds=3)
    aucs = (0.83,) * 4 + (0.822, 0.822, 0.819)
    assert test_promotion.review_with_member_aucs(system, monkeypatch, aucs, auc=0.7).is_promoted
