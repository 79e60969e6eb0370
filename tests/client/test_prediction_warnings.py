import pytest

from fedauc.client.prediction import predict_table
from testing.window_bank import WindowBank
from tests.client.support import create_basis_model


@pytest.mark.parametrize(
    ("expected_columns", "change"),
    [
        ([], lambda c: {"weekday": 0 * c["weekday"], "amount": 1.5 * c["amount"]}),
        (["amount"], lambda c: {"amount": -c["amount"]}),
        (["amount"], lambda c: {"amount": 0 * c["amount"] - 999}),
        (["velocity"], lambda c: {"velocity": 0 * c["velocity"] - 999}),
        (["amount", "velocity"], lambda c: {"amount": c["velocity"], "velocity": c["amount"]}),
    ],
)
def test_prediction_warns_of_exactly_the_corrupted_columns(
    tmp_path, caplog, expected_columns, change
):
    bank = WindowBank(tmp_path, day_count=0)
    predict_table(create_basis_model(bank.spec), bank.draw_table(change))
    assert sorted(message.split("'")[1] for message in caplog.messages) == expected_columns
