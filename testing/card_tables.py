"""Daily tables whose rows resemble each other, as a real consortium's do."""

import numpy as np
import pyarrow as pa

CARD_COLUMNS = ["balance", "monthly_spend", "income", "yearly_spend"]
ID_COLUMN = "transaction_id"


def create_card_day(
    seed: int, day: int, fraud_count: int, legitimate_count: int, rows_per_card: int = 3
) -> pa.Table:
    """Return the transactions of one day.

    A compromised card has `rows_per_card` fraud rows, and half of these cards recur on the next
    day. Half of the fraud rows have a round amount, a new account and a night hour. A tenth of the
    fraud rows and a third of the others equal one of four subscriptions, without card columns.
    """
    generator, row_count = np.random.default_rng([seed, day, 1]), fraud_count + legitimate_count
    labels, fraud_card_count = np.arange(row_count) < fraud_count, fraud_count // rows_per_card
    legitimate_card_count = 4 * legitimate_count
    first_fraud_card = legitimate_card_count + day * fraud_card_count // 2
    cards = np.r_[
        first_fraud_card + np.arange(fraud_count) // rows_per_card,
        generator.integers(0, legitimate_card_count, legitimate_count),
    ]
    card_values = np.random.default_rng(seed).lognormal(7, 1, (cards.max() + 1, len(CARD_COLUMNS)))
    is_cash_out = labels & (generator.random(row_count) < 0.5)
    amounts = generator.lognormal(3.5 + 0.6 * labels, 1).round(2)
    columns = dict(zip(CARD_COLUMNS, card_values.round(2)[cards].T, strict=True)) | {
        "amount": np.where(is_cash_out, generator.choice([100, 200, 500], row_count), amounts),
        "distance_km": generator.lognormal(2 + 0.6 * labels, 1).round(1),
        "account_age_days": generator.integers(0, np.where(is_cash_out, 30, 5000)),
        "hour": generator.integers(0, np.where(is_cash_out, 6, 24)),
        "merchant": generator.integers(0, 40, row_count),
    }
    is_subscription = generator.random(row_count) < np.where(labels, 0.1, 1 / 3)
    plans = generator.integers(1, 5, row_count)
    for name, values in columns.items():
        plan_values = np.nan if name in CARD_COLUMNS else 5 * plans
        columns[name] = np.where(is_subscription, plan_values, values)
    columns |= {
        "merchant": np.char.add("Shop ", columns["merchant"].astype(str)),
        ID_COLUMN: 10**12 * (seed + 1) + 10**8 * day + np.arange(row_count),
        "label": labels.astype(np.int64),
    }
    return pa.table(columns).take(generator.permutation(row_count))
