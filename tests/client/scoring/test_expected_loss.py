import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import FedaucError, Predictor, adapt_model, evaluate_model, export_onnx
from tests.client.bank import draw_rows, get_labels
from tests.client.support import run_onnx_outputs
from tests.data.support import replace_column

ROWS = draw_rows(2, 40_000)


def find_outcome(outcomes):
    return next(item for item in outcomes if item.stated_false_positive_rate == 0.02)


def test_alerts_by_money_catch_more_of_it_at_the_stated_rate(adapted_model):
    predictor = Predictor(adapted_model, false_positive_rate=0.02, amount_column="amount")
    alerts, labels = predictor.score_table(ROWS)["alert"].to_numpy(), get_labels(ROWS)
    evaluation = evaluate_model(adapted_model, ROWS, amount_column="amount", all_rows=True)
    outcome, amounts = (
        find_outcome(evaluation.loss_thresholds),
        ROWS["amount"].fill_null(0).to_numpy(),
    )
    assert outcome.false_positive_rate == alerts[~labels].mean() == pytest.approx(0.02, rel=0.2)
    assert outcome.weighted_recall == pytest.approx(
        amounts[alerts & labels].sum() / amounts[labels].sum()
    )
    assert outcome.weighted_recall > find_outcome(evaluation.thresholds).weighted_recall + 0.05


def test_evaluation_fits_the_thresholds_that_a_shared_model_lacks(shared_model):
    evaluation = evaluate_model(shared_model, ROWS, amount_column="amount", fraud_rate=0.002)
    assert find_outcome(evaluation.loss_thresholds).false_positive_rate == pytest.approx(
        0.02, abs=1e-4
    )


@pytest.mark.parametrize("column", ["amount", "Amount", "euros", "score"])
@pytest.mark.parametrize("row_count", [5, 500])
def test_loss_is_probability_times_amount_everywhere(tmp_path, shared_model, column, row_count):
    amounts = pa.array([12.5, None, -3.0, 0.0, float("nan")] * (row_count // 5))
    table = replace_column(ROWS[:row_count], column.lower(), amounts)
    options = {"amount_column": column, "fraud_rate": 0.002}
    columns = Predictor(shared_model, **options).score_table(table)
    expected = columns["probability"].to_numpy() * ([12.5, 0, 0, 0, 0] * (row_count // 5))
    np.testing.assert_allclose(columns["expected_loss"], expected, rtol=1e-6)
    export_onnx(shared_model, tmp_path / "model.onnx", **options)
    outputs = run_onnx_outputs(tmp_path / "model.onnx", table)
    np.testing.assert_allclose(outputs["expected_loss"], expected, rtol=1e-4)


def test_threshold_of_another_fraud_rate_or_of_the_score_is_never_used(shared_model, adapted_model):
    for model, options, message in [
        (shared_model, {"amount_column": "amount"}, "needs --fraud-rate"),
        (shared_model, {"amount_column": "amount", "fraud_rate": 0.002}, "fedauc adapt --amount"),
        (adapted_model, {"amount_column": "amount", "fraud_rate": 0.003}, "fedauc adapt --amount"),
        (adapted_model, {"amount_column": "velocity"}, "fedauc adapt --amount-column velocity"),
    ]:
        with pytest.raises(FedaucError, match=message):
            Predictor(model, false_positive_rate=0.02, **options).score_table(ROWS[:5])
    for column, message in ("absent", "lacks this column"), ("channel", "expected a number"):
        with pytest.raises(FedaucError, match=message):
            Predictor(adapted_model, amount_column=column).score_table(ROWS[:5])


def test_refund_counts_as_no_amount_in_both_classes(shared_model):
    def fit_thresholds(values):
        table = ROWS.append_column("euros", [values])
        options = {"amount_column": "euros", "fraud_rate": 0.002}
        model = adapt_model(shared_model, table, thresholds_only=True, **options)
        return evaluate_model(model, table, all_rows=True, **options).loss_thresholds

    amounts = np.random.default_rng(0).normal(50, 50, len(ROWS))
    assert fit_thresholds(amounts) == fit_thresholds(amounts.clip(0)) != []
    with pytest.raises(FedaucError, match="most amounts are missing, 0 or negative"):
        fit_thresholds(-amounts)
