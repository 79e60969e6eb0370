"""`bank_pilot`: a few banks with 13 features, and bursts of nearly equal fraud rows."""

import numpy as np

from fedauc.data.synthetic.window.arrays import (
    Columns,
    build_vocabulary,
    encode_number,
    encode_text,
)
from fedauc.data.synthetic.window.cards import compute_card_amount
from fedauc.data.synthetic.window.rows import RowSampler
from fedauc.data.synthetic.window.workload import (
    CARD_CHANNELS,
    COUNTRY_COUNT,
    ROUND_PRICES,
    SMALL_PRICES,
    CardChannel,
    Family,
    Workload,
)

FAMILIES = (
    Family(
        "card_testing",
        fraud_share=0.045,
        legitimate_share=0.01,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "automation": 1.3,
            "declines": 1.3,
            "mismatch": 1.4,
            "novelty": 1.6,
            "obscurity": 1.0,
            "distance": 1.0,
            "spend": -1.8,
        },
        prices=SMALL_PRICES,
        price_probability=0.8,
        has_bursts=True,
    ),
    Family(
        "stolen_details",
        fraud_share=0.50,
        legitimate_share=0.05,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "novelty": 1.7,
            "spend": 1.3,
            "velocity": 1.3,
            "mismatch": 1.2,
            "distance": 1.3,
            "declines": 1.2,
        },
        prices=ROUND_PRICES,
        price_probability=0.15,
        limits=(100, 250),
        limit_probability=0.15,
    ),
    Family(
        "unauthorized_subscription",
        fraud_share=0.18,
        legitimate_share=0.04,
        channel=CardChannel.RECURRING,
        trait_shifts={"obscurity": 1.6, "novelty": 2.0, "distance": 1.4},
        price_probability=0.8,
    ),
    Family(
        "lost_or_stolen",
        fraud_share=0.19,
        legitimate_share=0.03,
        channel=CardChannel.CONTACTLESS,
        trait_shifts={"velocity": 2.1, "novelty": 1.6, "declines": 1.1},
        limits=(50,),
        limit_probability=0.4,
    ),
    Family(
        "cash_withdrawal",
        fraud_share=0.085,
        legitimate_share=0.01,
        channel=CardChannel.ATM,
        trait_shifts={"spend": 2.0, "velocity": 1.4, "distance": 1.5, "novelty": 1.4},
        limits=(300, 500),
        limit_probability=0.3,
    ),
)
WORKLOAD = Workload(
    seed=265_771,
    member_count=12,
    investigation_unit_count=1,
    fraud_row_count=4_000,
    legitimate_row_count=1_000_000,
    member_days=range(0, 90),
    holdout_days=range(0, 90),
    test_days=range(0, 90),
    traits=(
        "spend",
        "wealth",
        "obscurity",
        "velocity",
        "novelty",
        "distance",
        "declines",
        "mismatch",
        "tenure",
        "automation",
    ),
    families=FAMILIES,
    channel_shares=(33, 21, 15, 10, 15, 5, 0.5, 0.5),
    pattern_count=60,
    segment_count=120,
    counterparty_count=20_000,
    category_count=60,
    median_amount=26,
    profile_deviation=0.8,
    campaign_probability=0.3,
    drift_deviation=0.1,
    false_claim_rate=0.06,
    unreported_rate=0.0002,
    fraud_shift_multiplier=1.25,
    member_size_exponent=2.0,
)


def build_columns(rows: RowSampler) -> Columns:
    """The later rows of a burst copy most values from its first row."""
    traits, burst_index = rows.traits, rows.burst_index
    row_index = np.arange(rows.row_count)
    source_index = np.maximum(row_index - burst_index, 0)
    is_repeat = burst_index > 0
    is_foreign = rows.sample_flag(-2.6 + 1.5 * traits.distance)
    columns = {
        "channel": encode_text(CARD_CHANNELS, rows.channel),
        "merchant_id": encode_text(
            build_vocabulary("m", 20_000), rows.counterparties.identifier[rows.counterparty]
        ),
        "merchant_category": encode_text(
            build_vocabulary("mcc", 60), rows.category, rows.sample_mask(0.01)
        ),
        "merchant_country": encode_text(
            build_vocabulary("c", COUNTRY_COUNT),
            is_foreign
            * rows.apply_preference(
                rows.profiles.country, rows.counterparties.country[rows.counterparty]
            ),
        ),
        "cvv_result": encode_text(
            ("match", "absent", "mismatch"),
            rows.sample_level(traits.mismatch, [1.5, 2.6]),
            rows.channel != CardChannel.ECOMMERCE,
        ),
        "local_hour": encode_number(rows.hour),
        "card_count_24h": encode_number(rows.sample_count(0.2 + 0.7 * traits.velocity)),
        "decline_count_24h": encode_number(
            rows.sample_count(-2.2 + 1.1 * traits.declines), rows.sample_missing(0)
        ),
        "merchant_purchase_count": encode_number(
            rows.sample_count(
                0.4 - 1.3 * traits.novelty + 1.2 * (rows.channel == CardChannel.RECURRING)
            )
        ),
    }
    columns = {name: values.take(source_index) for name, values in columns.items()}
    amount_increment = 0.01 * burst_index * rows.sample_mask(0.3)[source_index]
    merchant_count = rows.sample_count(0.4 * rows.log_volume - 2.5 + 0.5 * traits.automation)
    # 30% of repeated rows use another card, so their card-level columns differ.
    card_index = np.where(is_repeat & rows.sample_mask(0.3), row_index, source_index)
    return columns | {
        "amount": encode_number(
            compute_card_amount(rows)[source_index] + amount_increment, decimals=2
        ),
        "merchant_count_10m": encode_number(merchant_count[source_index] + burst_index),
        "mean_amount_90d": encode_number(
            rows.usual_amount * rows.sample_lognormal(0.3, 0.25), rows.sample_missing(1), 2
        ).take(card_index),
        "account_age_days": encode_number(
            rows.sample_lognormal(7.3 + 0.8 * traits.tenure, 0.3).clip(1, 18_000)
        ).take(card_index),
    }
