"""`instant_scams`: 90 days of drifting credit transfers, with later held-out and test tables."""

import numpy as np
import pyarrow.compute as pc

from fedauc.data.synthetic.window.arrays import (
    Columns,
    build_vocabulary,
    encode_number,
    encode_text,
)
from fedauc.data.synthetic.window.rows import RowSampler
from fedauc.data.synthetic.window.workload import (
    COUNTRY_COUNT,
    DEVICE_COUNT,
    DOMAIN_COUNT,
    INSTITUTION_COUNT,
    LARGE_PRICES,
    ROUND_PRICES,
    TRANSFER_CHANNELS,
    Family,
    TransferChannel,
    Workload,
)

FAMILIES = (
    Family(
        "purchase",
        fraud_share=0.40,
        legitimate_share=0.09,
        channel=TransferChannel.MOBILE,
        trait_shifts={
            "novelty": 1.7,
            "fan_in": 1.1,
            "obscurity": 1.3,
            "outflow": 1.3,
            "age": -0.4,
            "mismatch": 0.6,
        },
        prices=ROUND_PRICES,
        price_probability=0.35,
    ),
    Family(
        "investment",
        fraud_share=0.12,
        legitimate_share=0.02,
        channel=TransferChannel.WEB,
        trait_shifts={
            "spend": 1.8,
            "depletion": 1.3,
            "fan_in": 1.2,
            "outflow": 1.2,
            "distance": 1.0,
            "wealth": 0.6,
            "novelty": 0.7,
            "obscurity": 0.8,
        },
        prices=LARGE_PRICES,
        price_probability=0.45,
    ),
    Family(
        "impersonation",
        fraud_share=0.12,
        legitimate_share=0.015,
        channel=TransferChannel.MOBILE,
        trait_shifts={
            "coaching": 2.0,
            "depletion": 1.8,
            "novelty": 1.7,
            "spend": 1.8,
            "mismatch": 1.1,
            "age": 0.9,
            "velocity": 1.0,
            "obscurity": 1.0,
        },
        limits=(1_000, 2_000, 5_000),
        limit_probability=0.3,
    ),
    Family(
        "romance",
        fraud_share=0.07,
        legitimate_share=0.03,
        channel=TransferChannel.MOBILE,
        trait_shifts={"age": 1.1, "distance": 1.3, "outflow": 1.4, "depletion": 0.9, "fan_in": 0.6},
        prices=ROUND_PRICES,
        price_probability=0.55,
    ),
    Family(
        "advance_fee",
        fraud_share=0.11,
        legitimate_share=0.025,
        channel=TransferChannel.MOBILE,
        trait_shifts={
            "velocity": 1.4,
            "novelty": 1.1,
            "fan_in": 1.5,
            "outflow": 1.3,
            "wealth": -0.7,
            "obscurity": 1.1,
        },
        prices=ROUND_PRICES,
        price_probability=0.3,
        limits=(100,),
        limit_probability=0.15,
    ),
    Family(
        "invoice_redirection",
        fraud_share=0.04,
        legitimate_share=0.03,
        channel=TransferChannel.WEB,
        trait_shifts={
            "business": 2.0,
            "spend": 2.2,
            "mismatch": 1.6,
            "novelty": 1.6,
            "obscurity": 1.4,
            "wealth": 1.0,
        },
    ),
    Family(
        "account_takeover",
        fraud_share=0.09,
        legitimate_share=0.015,
        channel=TransferChannel.WEB,
        trait_shifts={
            "device": 2.1,
            "changes": 1.7,
            "depletion": 1.6,
            "velocity": 1.4,
            "novelty": 1.6,
            "coaching": -0.7,
            "outflow": 1.0,
        },
        limits=(1_000, 2_000),
        limit_probability=0.3,
    ),
    Family(
        "family_emergency",
        fraud_share=0.05,
        legitimate_share=0.015,
        channel=TransferChannel.MOBILE,
        trait_shifts={
            "age": 1.3,
            "novelty": 1.8,
            "mismatch": 1.4,
            "spend": 1.5,
            "obscurity": 1.3,
            "outflow": 1.0,
        },
        limits=(1_000, 2_000),
        limit_probability=0.25,
    ),
)
WORKLOAD = Workload(
    seed=418_903,
    member_count=1_000,
    investigation_unit_count=25,
    fraud_row_count=150_000,
    legitimate_row_count=3_000_000,
    member_days=range(0, 90),
    holdout_days=range(90, 97),
    test_days=range(104, 125),
    traits=(
        "spend",
        "wealth",
        "obscurity",
        "velocity",
        "activity",
        "novelty",
        "distance",
        "device",
        "mismatch",
        "changes",
        "tenure",
        "age",
        "depletion",
        "fan_in",
        "outflow",
        "coaching",
        "business",
    ),
    families=FAMILIES,
    channel_shares=(68, 22, 6, 2.5, 1.5),
    pattern_count=240,
    segment_count=300,
    counterparty_count=500_000,
    category_count=40,
    median_amount=85,
    profile_deviation=0.9,
    campaign_probability=0.7,
    drift_deviation=0.5,
    false_claim_rate=0.04,
    unreported_rate=0.0002,
    counterparty_lifetime_days=10,
    fraud_shift_multiplier=1.35,
)


def build_columns(rows: RowSampler) -> Columns:
    traits, amount, payees = rows.traits, rows.amount, rows.counterparties
    lacks_session = (rows.channel >= TransferChannel.OPEN_BANKING) | rows.sample_missing(0)
    lacks_account, lacks_network = rows.sample_missing(1), rows.sample_missing(2)
    prior_payments = rows.sample_count(0.9 - 1.5 * traits.novelty).clip(0, 999)
    balance = amount + rows.sample_lognormal(
        6.8 + 0.9 * traits.wealth - 1.1 * traits.depletion, 0.5
    )
    count_1h = rows.sample_count(-2.4 + traits.velocity)
    count_24h = count_1h + rows.sample_count(-1 + 0.5 * traits.velocity + 0.5 * traits.activity)
    inbound_24h = rows.sample_count(-1 + 0.3 * rows.log_volume + 0.9 * traits.fan_in)
    mean_amount = rows.usual_amount * rows.sample_lognormal(0.3, 0.3)
    # Covariate drift: banks enable the name check on different days, and app versions are replaced.
    lacks_name_check = (rows.day < rows.bank * 37 % 200 - 90) | rows.sample_mask(0.05)
    app_version = (
        rows.day + 100 - rows.sample_lognormal(2.3 + 0.3 * traits.age, 0.8).clip(0, 100)
    ) // 21
    # A payee_id is the pair of an institution and an account number.
    payee_bank = encode_text(
        build_vocabulary("bank", INSTITUTION_COUNT),
        rows.apply_preference(rows.profiles.institution, payees.institution[rows.counterparty]),
    )
    payee_account = encode_text(build_vocabulary("", 500_000), payees.identifier[rows.counterparty])
    return {
        "amount": encode_number(amount, decimals=2),
        "channel": encode_text(TRANSFER_CHANNELS, rows.channel),
        "purpose_code": encode_text(
            build_vocabulary("purpose", 40), rows.category, rows.sample_mask(0.25)
        ),
        "reference_keyword": encode_text(
            build_vocabulary("word", DOMAIN_COUNT), rows.domain, rows.sample_mask(0.3)
        ),
        "payee_id": pc.binary_join_element_wise(payee_bank, payee_account, "-"),
        "payee_bank": payee_bank,
        "payee_country": encode_text(
            build_vocabulary("c", COUNTRY_COUNT),
            np.where(
                rows.sample_flag(-3.3 + 1.3 * traits.distance),
                rows.apply_preference(rows.profiles.country, payees.country[rows.counterparty]),
                rows.region,
            ),
        ),
        "payer_country": encode_text(build_vocabulary("c", COUNTRY_COUNT), rows.region),
        "payer_type": encode_text(
            ("personal", "sole_trader", "company"), rows.sample_level(traits.business, [1.3, 2])
        ),
        "name_check": encode_text(
            ("match", "close_match", "mismatch"),
            rows.sample_level(traits.mismatch, [1.2, 2.1]),
            lacks_name_check,
        ),
        "local_hour": encode_number(rows.hour),
        "customer_age": encode_number(
            rows.sample_lognormal(3.75 + 0.3 * traits.age, 0.08).clip(18, 95), lacks_account
        ),
        "account_age_days": encode_number(
            rows.sample_lognormal(7.4 + 0.8 * traits.tenure, 0.3).clip(1, 18_000)
        ),
        "balance_before": encode_number(balance, lacks_account, 2),
        "balance_share": encode_number(amount / balance, lacks_account, 3),
        "mean_amount_90d": encode_number(mean_amount, rows.sample_mask(0.04), 2),
        "payment_count_1h": encode_number(count_1h),
        "payment_count_24h": encode_number(count_24h),
        "payment_count_30d": encode_number(
            count_24h + rows.sample_count(2 + 0.7 * traits.activity + 0.4 * traits.business)
        ),
        "payment_sum_24h": encode_number(
            count_24h * np.sqrt(amount * mean_amount) * rows.sample_lognormal(0, 0.5)
        ),
        "new_payee_count_7d": encode_number(
            rows.sample_count(-1.2 + 0.5 * traits.novelty + 0.4 * traits.velocity)
        ),
        "payee_payment_count": encode_number(prior_payments),
        "minutes_since_payee_added": encode_number(
            rows.sample_lognormal(
                np.where(prior_payments > 0, 11, 3) - 0.8 * traits.novelty, 1.2
            ).clip(0, 5e6)
        ),
        "savings_transfer_24h": encode_number(
            rows.sample_flag(-2.6 + 1.2 * traits.depletion)
            * amount
            * rows.sample_lognormal(0, 0.4),
            lacks_account,
        ),
        "loan_in_30d": encode_number(
            rows.sample_flag(-4.2 + 0.9 * traits.depletion), lacks_account
        ),
        "limit_raised_24h": encode_number(
            rows.sample_flag(-5 + traits.changes + 2.5 * (amount > 2_000)), lacks_account
        ),
        "days_since_contact_change": encode_number(
            rows.sample_lognormal(6 - 1.5 * traits.changes, 0.8).clip(0, 999), lacks_account
        ),
        "warning_type": encode_text(
            ("none", "generic", "tailored", "manual_review"),
            (prior_payments == 0) * np.digitize(amount, [100, 1_000, 5_000]),
        ),
        "device_model": encode_text(
            build_vocabulary("device", DEVICE_COUNT), rows.device, lacks_session
        ),
        "app_version": encode_text(
            build_vocabulary("v", 20), app_version, rows.channel != TransferChannel.MOBILE
        ),
        "device_age_days": encode_number(
            rows.sample_lognormal(5.3 - 1.5 * traits.device, 0.7).clip(0, 3_000), lacks_session
        ),
        "failed_login_count_24h": encode_number(
            rows.sample_count(-2.3 + 0.6 * traits.changes + 0.5 * traits.device), lacks_session
        ),
        "session_seconds": encode_number(
            rows.sample_lognormal(4.8 + 0.7 * traits.coaching, 0.5), lacks_session
        ),
        "typing_pause_ms": encode_number(
            rows.sample_lognormal(5.7 + 0.3 * traits.coaching + 0.3 * traits.age, 0.3),
            lacks_session,
        ),
        "call_in_progress": encode_number(
            rows.sample_flag(-3.5 + 1.6 * traits.coaching),
            lacks_session | (rows.channel != TransferChannel.MOBILE),
        ),
        "remote_access_active": encode_number(
            rows.sample_flag(-5.5 + traits.coaching + 0.9 * traits.device), lacks_session
        ),
        "payee_account_age_days": encode_number(
            rows.sample_lognormal(7 - 1.1 * traits.obscurity + 0.4 * rows.maturity, 0.4).clip(
                0, 18_000
            ),
            lacks_network,
        ),
        "payee_inbound_count_24h": encode_number(inbound_24h, lacks_network),
        "payee_inbound_count_30d": encode_number(
            inbound_24h
            + rows.sample_count(
                2.3
                + 0.3 * rows.log_volume
                + 0.3 * traits.fan_in
                - 0.4 * traits.obscurity
                + rows.sample_noise(0.4)
            ),
            lacks_network,
        ),
        "payee_outflow_share_24h": encode_number(
            1 / (1 + rows.sample_lognormal(1 - 1.1 * traits.outflow, 0.7)), lacks_network, 2
        ),
        "payee_report_count": encode_number(
            rows.sample_count(-4.3 + 0.6 * traits.fan_in + 0.6 * traits.outflow), lacks_network
        ),
        "vendor_score": encode_number(
            rows.sample_score(0.35 * (traits.novelty + traits.spend + traits.device)),
            rows.sample_missing(0),
        ),
    }
