"""`card_window` and `merchant_attacks`: weeks of card payments with 70 features."""

from dataclasses import replace

import numpy as np

from fedauc.data.synthetic.window.arrays import (
    Array,
    Columns,
    build_vocabulary,
    encode_number,
    encode_text,
)
from fedauc.data.synthetic.window.rows import RowSampler
from fedauc.data.synthetic.window.workload import (
    CARD_CHANNELS,
    COUNTRY_COUNT,
    DEVICE_COUNT,
    DOMAIN_COUNT,
    INSTITUTION_COUNT,
    ROUND_PRICES,
    SMALL_PRICES,
    CardChannel,
    Family,
    Workload,
)

FAMILIES = (
    Family(
        "stolen_details",
        fraud_share=0.30,
        legitimate_share=0.05,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "novelty": 1.3,
            "device": 1.3,
            "mismatch": 1.0,
            "exposure": 1.1,
            "proxy": 0.9,
            "spend": 0.7,
            "probing": 0.7,
            "velocity": 0.7,
        },
        limits=(30, 100, 250, 500),
        limit_probability=0.15,
    ),
    Family(
        "card_testing",
        fraud_share=0.11,
        legitimate_share=0.012,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "automation": 1.8,
            "declines": 1.4,
            "probing": 1.3,
            "novelty": 1.3,
            "proxy": 1.2,
            "obscurity": 0.9,
            "spend": -1.5,
        },
        prices=SMALL_PRICES,
        price_probability=0.7,
    ),
    Family(
        "account_takeover",
        fraud_share=0.10,
        legitimate_share=0.015,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "changes": 1.9,
            "device": 1.7,
            "spend": 1.3,
            "novelty": 1.0,
            "authentication": 0.9,
            "wealth": 0.5,
            "velocity": 0.7,
        },
    ),
    Family(
        "passcode_phishing",
        fraud_share=0.09,
        legitimate_share=0.015,
        channel=CardChannel.ECOMMERCE,
        trait_shifts={
            "authentication": 1.6,
            "spend": 1.6,
            "novelty": 1.4,
            "device": 1.2,
            "age": 0.8,
            "online": -0.8,
        },
        prices=ROUND_PRICES,
        price_probability=0.45,
    ),
    Family(
        "lost_or_stolen",
        fraud_share=0.10,
        legitimate_share=0.03,
        channel=CardChannel.CONTACTLESS,
        trait_shifts={
            "velocity": 2.0,
            "novelty": 1.4,
            "declines": 0.8,
            "distance": 0.5,
            "spend": 0.3,
        },
        limits=(50,),
        limit_probability=0.4,
    ),
    Family(
        "wallet_provisioning",
        fraud_share=0.07,
        legitimate_share=0.015,
        channel=CardChannel.WALLET,
        trait_shifts={
            "device": 2.2,
            "spend": 1.3,
            "distance": 1.2,
            "velocity": 1.1,
            "novelty": 1.2,
            "travel": -0.4,
        },
        prices=ROUND_PRICES,
        price_probability=0.2,
    ),
    Family(
        "counterfeit",
        fraud_share=0.03,
        legitimate_share=0.005,
        channel=CardChannel.MAGSTRIPE,
        trait_shifts={
            "distance": 2.0,
            "travel": -0.6,
            "exposure": 1.2,
            "novelty": 1.4,
            "spend": 0.8,
            "declines": 0.7,
        },
    ),
    Family(
        "cash_withdrawal",
        fraud_share=0.04,
        legitimate_share=0.01,
        channel=CardChannel.ATM,
        trait_shifts={"spend": 2.0, "velocity": 1.5, "age": 0.9, "novelty": 1.1, "declines": 0.9},
        limits=(300, 500),
        limit_probability=0.35,
    ),
    Family(
        "unauthorized_subscription",
        fraud_share=0.07,
        legitimate_share=0.04,
        channel=CardChannel.RECURRING,
        trait_shifts={
            "obscurity": 1.6,
            "novelty": 1.3,
            "distance": 1.1,
            "exposure": 0.8,
            "disputes": 0.5,
        },
        price_probability=0.75,
    ),
    Family(
        "merchant_collusion",
        fraud_share=0.05,
        legitimate_share=0.008,
        channel=CardChannel.MAIL_ORDER,
        trait_shifts={
            "obscurity": 1.9,
            "novelty": 1.2,
            "spend": 1.1,
            "automation": 0.9,
            "mismatch": 0.8,
        },
        limits=(250, 1_000),
        limit_probability=0.2,
    ),
    Family(
        "synthetic_identity",
        fraud_share=0.04,
        legitimate_share=0.02,
        channel=CardChannel.CHIP,
        trait_shifts={
            "tenure": -2.0,
            "utilization": 1.8,
            "spend": 1.4,
            "velocity": 0.9,
            "activity": 0.6,
            "disputes": 0.6,
        },
    ),
)
WORKLOAD = Workload(
    seed=730_114,
    member_count=300,
    investigation_unit_count=12,
    fraud_row_count=1_000_000,
    legitimate_row_count=5_000_000,
    member_days=range(0, 30),
    holdout_days=range(0, 30),
    test_days=range(0, 30),
    traits=(
        "spend",
        "wealth",
        "obscurity",
        "velocity",
        "activity",
        "novelty",
        "distance",
        "travel",
        "declines",
        "probing",
        "device",
        "proxy",
        "mismatch",
        "changes",
        "tenure",
        "age",
        "online",
        "utilization",
        "disputes",
        "exposure",
        "automation",
        "authentication",
    ),
    families=FAMILIES,
    channel_shares=(34, 22, 16, 14, 7, 5, 1, 1),
    pattern_count=660,
    segment_count=600,
    counterparty_count=300_000,
    category_count=240,
    median_amount=26,
    profile_deviation=1.0,
    campaign_probability=0.5,
    drift_deviation=0.1,
    false_claim_rate=0.06,
    unreported_rate=0.0003,
)
ATTACK_WORKLOAD = replace(
    WORKLOAD,
    seed=418_207,
    member_count=60,
    investigation_unit_count=3,
    fraud_row_count=300_000,
    legitimate_row_count=2_000_000,
    member_days=range(0, 42),
    holdout_days=range(21, 35),
    test_days=range(42, 43),
    counterparty_count=400_000,
    pattern_width=0.6,
    attack_count=400,
    attack_share=0.25,
    mean_label_delay_days=6,
    sampling_deviation=0.5,
)


def compute_card_amount(rows: RowSampler) -> Array:
    """Return amounts with the merchant's price for recurring rows and multiples of 20 at ATMs."""
    amount = np.where(
        (rows.channel == CardChannel.RECURRING) & ~rows.has_price_point & rows.sample_mask(0.85),
        rows.counterparties.fixed_price[rows.counterparty],
        rows.amount,
    )
    return np.where(rows.channel == CardChannel.ATM, np.ceil(amount / 20).clip(1, 50) * 20, amount)


def build_columns(rows: RowSampler) -> Columns:
    traits, channel, merchants = rows.traits, rows.channel, rows.counterparties
    amount = compute_card_amount(rows)
    is_remote = np.isin(
        channel, (CardChannel.ECOMMERCE, CardChannel.RECURRING, CardChannel.MAIL_ORDER)
    )
    lacks_checkout = channel != CardChannel.ECOMMERCE
    lacks_device = ~np.isin(
        channel, (CardChannel.ECOMMERCE, CardChannel.WALLET)
    ) | rows.sample_missing(0)
    lacks_account, lacks_network = rows.sample_missing(1), rows.sample_missing(2)
    is_foreign = rows.sample_flag(-3 + 1.5 * traits.distance + is_remote)
    country = np.where(
        is_foreign,
        rows.apply_preference(rows.profiles.country, merchants.country[rows.counterparty]),
        rows.region,
    )
    ip_country = np.where(
        rows.sample_flag(-3 + 1.2 * traits.proxy + 0.6 * traits.distance),
        rows.apply_preference(rows.profiles.country, rows.sample_index(COUNTRY_COUNT)),
        rows.region,
    )
    count_10m = rows.sample_count(-2.6 + 1.05 * traits.velocity)
    count_1h = count_10m + rows.sample_count(-1.7 + 0.8 * traits.velocity + 0.3 * traits.activity)
    count_24h = count_1h + rows.sample_count(0.3 + 0.3 * traits.velocity + 0.55 * traits.activity)
    count_7d = count_24h + rows.sample_count(2 + 0.65 * traits.activity)
    count_30d = count_7d + rows.sample_count(3.2 + 0.7 * traits.activity)
    windows = [count_10m > 0, count_1h > 0, count_24h > 0, count_7d > 0, count_30d > 0]
    lower_bound = np.select(windows, [1, 600, 3_600, 86_400, 604_800], 2_592_000)
    upper_bound = np.select(windows, [600, 3_600, 86_400, 604_800, 2_592_000], 20_000_000)
    gap_seconds = lower_bound * (upper_bound / lower_bound) ** rows.generator.random(rows.row_count)
    mean_amount = rows.usual_amount * rows.sample_lognormal(0.3, 0.25)
    spend_1h = count_1h * np.sqrt((amount + 1) * mean_amount) * rows.sample_lognormal(0, 0.5)
    spend_24h = spend_1h + (count_24h - count_1h) * mean_amount * rows.sample_lognormal(
        0.2 * traits.spend, 0.5
    )
    spend_7d = spend_24h + (count_7d - count_24h) * mean_amount * rows.sample_lognormal(0, 0.3)
    declines_1h = rows.sample_count(-3.2 + traits.declines + 0.3 * traits.velocity)
    declines_24h = declines_1h + rows.sample_count(-2.2 + 0.9 * traits.declines)
    account_age = rows.sample_lognormal(7.3 + 0.8 * traits.tenure, 0.3).clip(1, 18_000)
    is_debit = rows.sample_flag(0.5 - 0.6 * traits.wealth)
    prior_purchases = rows.sample_count(
        0.2 - 1.3 * traits.novelty + 1.5 * (channel == CardChannel.RECURRING)
    )
    home_distance = rows.sample_lognormal(2 + traits.distance + 3 * is_foreign, 0.7).clip(0, 19_000)
    previous_distance = (
        home_distance * rows.sample_lognormal(0.6 * traits.novelty - 0.7, 0.9)
    ).clip(0, 19_000)
    exemption_limit = np.array([30, 100, 250, 500])[merchants.institution[rows.counterparty] % 4]
    authentication = np.where(
        rows.sample_flag(-1.5 - 1.3 * traits.authentication + is_foreign),
        0,
        np.where(
            amount <= exemption_limit,
            1,
            2 + rows.sample_flag(traits.authentication + 0.6 * traits.device),
        ),
    )
    rule = np.select(
        [
            count_1h >= 5,
            declines_24h >= 3,
            amount >= 1_000,
            is_foreign & (amount >= 250),
            (channel == CardChannel.CONTACTLESS) & (amount + spend_1h >= 150),
        ],
        [1, 2, 3, 4, 5],
        0,
    )
    bin_index = (
        rows.bank * 16 + 8 * is_debit + rows.sample_level(traits.wealth, np.linspace(-2, 2, 7))
    )
    return {
        "amount": encode_number(amount, decimals=2),
        "channel": encode_text(CARD_CHANNELS, channel),
        "merchant_id": encode_text(
            build_vocabulary("m", len(merchants.identifier)),
            merchants.identifier[rows.counterparty],
        ),
        "merchant_category": encode_text(build_vocabulary("mcc", 240), rows.category),
        "merchant_country": encode_text(build_vocabulary("c", COUNTRY_COUNT), country),
        "acquirer_id": encode_text(
            build_vocabulary("acq", INSTITUTION_COUNT), merchants.institution[rows.counterparty]
        ),
        "currency": encode_text(build_vocabulary("cur", 40), country // 3),
        "card_bin": encode_text(build_vocabulary("bin", 16 * rows.banks.bank_count), bin_index),
        "card_type": encode_text(("credit", "debit"), is_debit),
        "issuer_country": encode_text(build_vocabulary("c", COUNTRY_COUNT), rows.region),
        "is_cross_border": encode_number(country != rows.region),
        "local_hour": encode_number(rows.hour),
        "three_ds_result": encode_text(
            ("none", "exempt", "frictionless", "challenge"), authentication, lacks_checkout
        ),
        "cvv_result": encode_text(
            ("match", "absent", "mismatch"),
            rows.sample_level(0.7 * traits.mismatch + 0.4 * traits.declines, [1.5, 2.7]),
            ~is_remote,
        ),
        "address_result": encode_text(
            ("match", "partial", "mismatch"),
            rows.sample_level(traits.mismatch, [1, 2.1]),
            ~is_remote | rows.sample_mask(0.3),
        ),
        "pin_verified": encode_number(
            np.isin(channel, (CardChannel.CHIP, CardChannel.ATM))
            | (channel == CardChannel.CONTACTLESS) & (amount > 50),
            is_remote,
        ),
        "triggered_rule": encode_text(
            ("none", "velocity", "declines", "amount", "foreign", "contactless"), rule
        ),
        "card_count_10m": encode_number(count_10m),
        "card_count_1h": encode_number(count_1h),
        "card_count_24h": encode_number(count_24h),
        "card_count_7d": encode_number(count_7d),
        "card_count_30d": encode_number(count_30d),
        "card_spend_1h": encode_number(spend_1h, decimals=2),
        "card_spend_24h": encode_number(spend_24h, decimals=2),
        "card_spend_7d": encode_number(spend_7d),
        "mean_amount_90d": encode_number(mean_amount, account_age < 90, 2),
        "max_amount_90d": encode_number(
            mean_amount * (1 + rows.sample_lognormal(1.3, 0.6)), account_age < 90
        ),
        "amount_to_mean_ratio": encode_number(amount / mean_amount, account_age < 90, 2),
        "seconds_since_previous": encode_number(gap_seconds),
        "decline_count_1h": encode_number(declines_1h),
        "decline_count_24h": encode_number(declines_24h),
        "decline_count_30d": encode_number(
            declines_24h + rows.sample_count(-0.5 + 0.7 * traits.utilization)
        ),
        "distinct_merchants_24h": encode_number(
            np.minimum(count_24h, 1 + rows.sample_count(0.3 + 0.6 * traits.novelty))
        ),
        "distinct_countries_7d": encode_number(
            np.minimum(count_7d, 1 + rows.sample_count(-2 + 0.7 * traits.distance))
        ),
        "small_payment_count_24h": encode_number(
            np.minimum(count_24h, rows.sample_count(-2 + 1.1 * traits.probing))
        ),
        "verification_count_7d": encode_number(rows.sample_count(-2.2 + traits.probing)),
        "cash_count_7d": encode_number(
            np.minimum(count_7d, rows.sample_count(-0.8 - 0.6 * traits.online))
        ),
        "remote_share_90d": encode_number(
            1 / (1 + rows.sample_lognormal(0.7 - traits.online, 0.4)), count_30d == 0, 2
        ),
        "foreign_share_90d": encode_number(
            1 / (1 + rows.sample_lognormal(3 - 1.2 * traits.travel, 0.5)), count_30d == 0, 2
        ),
        "night_share_90d": encode_number(
            1 / (1 + rows.sample_lognormal(2.7 + 0.5 * traits.age, 0.7)), count_30d == 0, 2
        ),
        "merchant_purchase_count": encode_number(prior_purchases),
        "days_since_merchant_purchase": encode_number(
            rows.sample_lognormal(2.7 + 0.6 * traits.novelty, 0.8).clip(0, 365),
            prior_purchases == 0,
        ),
        "category_purchase_count": encode_number(
            prior_purchases + rows.sample_count(1 - 0.7 * traits.novelty + 0.5 * traits.activity)
        ),
        "home_distance_km": encode_number(home_distance, is_remote),
        "previous_distance_km": encode_number(
            previous_distance, is_remote | rows.sample_mask(0.15)
        ),
        **_build_account_columns(rows, account_age, is_debit, lacks_account),
        "breach_alert": encode_number(rows.sample_flag(-3 + 1.2 * traits.exposure), lacks_network),
        **_build_device_columns(rows, account_age, ip_country, lacks_device),
        **_build_network_columns(rows, lacks_network),
    }


def _build_account_columns(
    rows: RowSampler, account_age: Array, is_debit: Array, lacks_account: Array
) -> Columns:
    traits = rows.traits
    return {
        "account_age_days": encode_number(account_age),
        "card_age_days": encode_number(
            np.minimum(account_age, rows.generator.uniform(1, 1_460, rows.row_count))
        ),
        "customer_age": encode_number(
            rows.sample_lognormal(3.75 + 0.3 * traits.age, 0.08).clip(18, 95), lacks_account
        ),
        "credit_limit": encode_number(
            np.ceil(rows.sample_lognormal(2 + 0.7 * traits.wealth, 0.4)) * 500, is_debit
        ),
        "credit_utilization": encode_number(
            1.1 / (1 + rows.sample_lognormal(1 - traits.utilization, 0.4)), is_debit, 2
        ),
        "available_balance": encode_number(
            rows.sample_lognormal(7.2 + traits.wealth - 0.6 * traits.utilization, 0.6) - 200,
            ~is_debit | lacks_account,
        ),
        "days_since_contact_change": encode_number(
            rows.sample_lognormal(6 - 1.5 * traits.changes, 0.8).clip(0, 999), lacks_account
        ),
        "password_reset_count_7d": encode_number(
            rows.sample_count(-3.2 + traits.changes), lacks_account
        ),
        "failed_login_count_24h": encode_number(
            rows.sample_count(-2.3 + 0.6 * traits.changes + 0.5 * traits.device), lacks_account
        ),
        "dispute_count_1y": encode_number(rows.sample_count(-2.3 + 0.9 * traits.disputes)),
        "refund_count_90d": encode_number(
            rows.sample_count(-0.5 + 0.5 * traits.disputes + 0.4 * traits.online)
        ),
    }


def _build_device_columns(
    rows: RowSampler, account_age: Array, ip_country: Array, lacks_device: Array
) -> Columns:
    traits, channel = rows.traits, rows.channel
    lacks_checkout = channel != CardChannel.ECOMMERCE
    return {
        "device_model": encode_text(
            build_vocabulary("device", DEVICE_COUNT), rows.device, lacks_device
        ),
        "device_age_days": encode_number(
            np.where(
                rows.sample_flag(-2.5 + 1.5 * traits.device),
                0,
                np.minimum(account_age, rows.sample_lognormal(5 - traits.device, 0.7)),
            ),
            lacks_device,
        ),
        "device_card_count_7d": encode_number(
            1 + rows.sample_count(-2 + 0.6 * traits.device + 0.7 * traits.exposure), lacks_device
        ),
        "token_age_hours": encode_number(
            rows.sample_lognormal(8 - 1.7 * traits.device, 0.8).clip(0, 40_000),
            channel != CardChannel.WALLET,
        ),
        "ip_country": encode_text(build_vocabulary("c", COUNTRY_COUNT), ip_country, lacks_device),
        "ip_type": encode_text(
            ("residential", "mobile", "vpn", "hosting"),
            rows.sample_level(traits.proxy, [0.2, 1.9, 2.9]),
            lacks_device,
        ),
        "email_domain": encode_text(
            build_vocabulary("domain", DOMAIN_COUNT),
            rows.domain,
            lacks_checkout | rows.sample_mask(0.2),
        ),
        "checkout_seconds": encode_number(
            rows.sample_lognormal(4.3 - 0.7 * traits.automation, 0.5), lacks_checkout | lacks_device
        ),
    }


def _build_network_columns(rows: RowSampler, lacks_network: Array) -> Columns:
    traits = rows.traits
    return {
        "merchant_age_days": encode_number(
            np.exp(6 + 0.17 * rows.log_volume + 0.9 * rows.maturity).clip(1, 12_000), lacks_network
        ),
        "merchant_count_1h": encode_number(
            rows.sample_count(0.7 * rows.log_volume - 1 + 0.7 * traits.automation), lacks_network
        ),
        "merchant_decline_rate_24h": encode_number(
            1
            / (
                1
                + rows.sample_lognormal(
                    3 - 0.4 * traits.automation - 0.3 * traits.declines + 0.3 * rows.maturity, 0.5
                )
            ),
            lacks_network,
            3,
        ),
        "merchant_dispute_rate_90d": encode_number(
            rows.sample_lognormal(
                -6.5 + 0.5 * traits.obscurity + 0.4 * traits.exposure - 0.3 * rows.maturity, 0.6
            ).clip(0, 1),
            lacks_network,
            4,
        ),
        "network_score": encode_number(
            rows.sample_score(
                0.3 * (traits.velocity + traits.novelty + traits.exposure + traits.distance)
            ),
            lacks_network,
        ),
    }
