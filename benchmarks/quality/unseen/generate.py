"""Generate synthetic consortia that share no code or design with `fedauc synth`.

    python -m benchmarks.quality.unseen.generate NAME OUTPUT_DIR

A population returns feature columns and the log-odds of fraud, up to an intercept. It draws its
parameters from `model`, which restarts from the same seed for each chunk, and its rows from `rows`.
The held-out table has the distribution of the members' rows within each class.
"""

import argparse
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
from numpy.random import Generator
from scipy.optimize import brentq
from scipy.special import expit, logsumexp

from benchmarks.quality.unseen.layout import write_consortium

CHUNK_ROW_COUNT = 200_000
HOLDOUT_POSITIVE_COUNT = 8_000
HOLDOUT_NEGATIVE_COUNT = 80_000
MAX_MEMBER_COUNT = 1000

Sample = tuple[pd.DataFrame, np.ndarray]


def draw_correlated(
    model: Generator, rows: Generator, members: np.ndarray, width: int, shift: float
) -> np.ndarray:
    """Return unit-variance columns with 6 common factors; members' means differ by `shift`."""
    loadings = model.normal(size=(6, width)) * 0.35
    values = rows.standard_normal((len(members), width), np.float32)
    values += rows.standard_normal((len(members), 6), np.float32) @ loadings
    values += shift * model.normal(size=(MAX_MEMBER_COUNT, width)).astype(np.float32)[members]
    return values / np.sqrt(1 + shift**2 + (loadings**2).sum(axis=0)).astype(np.float32)


def draw_categories(rows: Generator, row_count: int, cardinality: int) -> np.ndarray:
    """Return category indexes with Zipf frequencies."""
    frequencies = 1 / np.arange(2, cardinality + 2)
    return rows.choice(cardinality, row_count, p=frequencies / frequencies.sum())


def format_categories(indexes: np.ndarray) -> np.ndarray:
    return np.array([f"c{index}" for index in range(indexes.max() + 1)], object)[indexes]


def create_frame(values: np.ndarray) -> pd.DataFrame:
    return pd.DataFrame(values.astype(np.float32)).add_prefix("x")


def sample_linear(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Weak linear effects in all of 40 columns, and one small interaction."""
    values = draw_correlated(model, rows, members, 40, shift=0.2)
    log_odds = values @ model.normal(size=40) * 0.18 + 0.15 * values[:, 0] * values[:, 1]
    return create_frame(values), log_odds


def sample_trees(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Threshold rules on 12 of 70 columns, three large categories, and strong member shift."""
    values = draw_correlated(model, rows, members, 70, shift=1.0)
    frame, log_odds, groups = create_frame(values), np.zeros(len(members)), []
    for name, cardinality in (("merchant", 2000), ("city", 300), ("product", 40)):
        indexes = draw_categories(rows, len(members), cardinality)
        frame[name] = format_categories(indexes)
        log_odds += model.normal(size=cardinality)[indexes] * 0.5
        groups.append((model.random(cardinality) < 0.4)[indexes])
    for index in range(24):
        columns, signs = model.choice(12, 3, replace=False), model.choice((-1, 1), 3)
        matches = values[:, columns] * signs > model.uniform(-0.2, 1.0, 3)
        if index % 2:
            matches[:, 2] = groups[index % 3]
        log_odds += model.uniform(0.8, 2.2) * model.choice((-1, 1, 1)) * matches.all(axis=1)
    return frame, log_odds


def sample_additive(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Smooth effects of 10 of 24 skewed columns; a tenth of the cells are missing."""
    values = draw_correlated(model, rows, members, 24, shift=0.6)
    log_odds = np.sin(values[:, :10] * model.uniform(0.6, 1.8, 10) + model.uniform(0, 6, 10))
    log_odds = 0.8 * log_odds.sum(axis=1) + np.tanh(values[:, 0] * values[:, 1])
    return create_frame(np.exp(values)).mask(rows.random(values.shape) < 0.1), log_odds


def sample_ledger(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """The signal is the ratio of strongly correlated amounts, such as balance before and after."""
    values = draw_correlated(model, rows, members, 20, shift=0.5)
    frame, changes = create_frame(values), rows.normal(size=(len(members), 3))
    for index, deviation in enumerate((0.05, 0.1, 0.2)):
        frame[f"before{index}"] = np.exp(6 + 1.5 * values[:, index])
        frame[f"after{index}"] = np.exp(
            6 + 1.5 * (values[:, index] + deviation * changes[:, index])
        )
    log_odds = changes[:, 0] * 0.7 - changes[:, 1] * 0.7 + np.abs(changes[:, 2])
    log_odds += values[:, 3:9] @ model.normal(size=6) * 0.4 + np.tanh(values[:, 9] * values[:, 10])
    return frame.drop(columns=["x0", "x1", "x2"]), log_odds


def sample_network(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """A dense random tanh network of 30 columns, ten of which are observed as counts."""
    values = draw_correlated(model, rows, members, 30, shift=0.5)
    hidden = np.tanh(values @ model.normal(size=(30, 16)) * 0.35 + model.normal(size=16))
    log_odds = np.tanh(hidden @ model.normal(size=(16, 8)) * 0.5) @ model.normal(size=8) * 1.3
    values[:, :10] = np.floor(np.exp(1 + values[:, :10]))
    return create_frame(values), log_odds


def sample_clusters(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Fraud concentrates around 12 centers in 8 of 32 columns; members' fraud rates differ."""
    values = draw_correlated(model, rows, members, 32, shift=0.7)
    distances = [np.square(values[:, :8] - center).sum(1) for center in model.normal(size=(12, 8))]
    channels = draw_categories(rows, len(members), 15)
    log_odds = 7 * np.exp(-np.min(distances, axis=0) / 6) + 0.5 * model.normal(size=15)[channels]
    log_odds += 0.7 * model.normal(size=MAX_MEMBER_COUNT)[members]
    return create_frame(values).assign(channel=format_categories(channels)), log_odds


def sample_cards(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Card payments with five fraud typologies, to which each member has its own exposure.

    The typologies' odds add up. Members also differ in amounts, channels and missing columns.
    """
    row_count = len(members)
    traits = model.normal(size=(MAX_MEMBER_COUNT, 10))[members]
    values = draw_correlated(model, rows, members, 20, shift=0.4)
    merchant_types = draw_categories(rows, row_count, 60)
    countries = draw_categories(rows, row_count, 30)
    countries[rows.random(row_count) > expit(-2 + 0.6 * traits[:, 5])] = 0
    is_online = rows.random(row_count) < expit(
        -0.5 + 0.6 * traits[:, 6] + model.normal(size=60)[merchant_types]
    )
    has_chip = ~is_online & (rows.random(row_count) < 0.9)
    is_authenticated = is_online & (rows.random(row_count) < expit(traits[:, 7]))
    is_new_device = is_online & (rows.random(row_count) < 0.12)
    usual_log_amount = 3.5 + 0.3 * traits[:, 8] + 0.7 * values[:, 0]
    log_ratio = 0.5 * model.normal(size=60)[merchant_types] + 0.9 * values[:, 1]
    amount = np.exp(usual_log_amount + log_ratio).round(2)
    hour = rows.normal(14.5, 5, row_count) % 24
    hourly_count = rows.poisson(np.exp(-0.7 + 0.9 * values[:, 2]))
    decline_count = rows.poisson(0.05 + 0.08 * hourly_count)
    account_days = np.exp(6.5 + 1.1 * values[:, 3]).round()
    credential_days = np.exp(4.5 + 1.5 * values[:, 4]).round()
    log_distance = 2 + 1.2 * values[:, 5] + 4 * (countries > 0)
    utilization = expit(-1 + 1.2 * values[:, 6])
    is_resalable = (model.random(60) < 0.2)[merchant_types]
    night = np.exp(2 * (np.cos((hour - 3) * np.pi / 12) - 1))

    card_testing = 3 * is_online * expit(4 - amount / 3) + 1.2 * np.log1p(hourly_count)
    card_testing += 0.8 * np.minimum(decline_count, 3) - 2 * is_authenticated
    takeover = is_new_device * (2 + 2.5 * np.exp(-credential_days / 20)) + 1.2 * night
    takeover += 0.8 * np.clip(log_ratio, 0, 3) + 0.5 * values[:, 7]
    counterfeit = (~is_online & ~has_chip) * (1.5 + 2.5 * expit(log_distance - 4.5))
    counterfeit += is_resalable + 0.6 * model.normal(size=30)[countries]
    bust_out = 7 * utilization * expit((400 - account_days) / 100) + 0.7 * is_resalable
    scam = 1.5 * np.tanh(values[:, 8] * values[:, 9]) + 2 * expit((amount - 300) / 60)
    scam += 0.5 * values[:, 10]
    typologies = np.stack([card_testing - 0.5, takeover, counterfeit + 0.5, bust_out, scam], 1)
    log_odds = logsumexp(1.3 * typologies + 0.7 * traits[:, :5], axis=1)

    frame = create_frame(values[:, 7:]).assign(
        amount=amount,
        usual_amount=np.exp(usual_log_amount).round(2),
        hour=hour.astype(int),
        hourly_count=hourly_count,
        decline_count=decline_count,
        account_days=account_days,
        credential_days=np.where(traits[:, 9] > 1, np.nan, credential_days),
        distance=np.where(is_online, np.nan, np.exp(log_distance).round(1)),
        utilization=utilization,
        is_new_device=is_new_device.astype(np.int8),
        entry_mode=format_categories(2 * is_online + has_chip + is_authenticated),
        merchant_type=format_categories(merchant_types),
        country=format_categories(countries),
    )
    return frame, log_odds


def sample_wide(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """500 independent columns, of which five are informative."""
    values = rows.standard_normal((len(members), 500), np.float32)
    a, b, c, d, e = values[:, model.choice(500, 5, replace=False)].T
    return create_frame(values), 0.6 * a - 0.5 * b + 0.5 * np.abs(c) + 0.4 * d * e


def sample_weak_effects(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """200 of 260 correlated columns have a weak linear, threshold or U-shaped effect."""
    values = draw_correlated(model, rows, members, 260, shift=0.3)
    linear, threshold, curved, _ = np.hsplit(values, [120, 160, 200])
    effects = np.hstack([linear, 2.4 * (threshold > 0.8), 1.7 * abs(curved)])
    coefficients = model.choice((-1, 1), 200) * model.uniform(0.04, 0.18, 200)
    return create_frame(values), effects @ coefficients


def sample_parities(model: Generator, rows: Generator, members: np.ndarray) -> Sample:
    """Of 200 independent columns, eight have main effects and five only enter products of signs."""
    values = rows.standard_normal((len(members), 200), np.float32)
    groups = [50, 90], [130, 0], [150, 170, 1]
    products = sum(np.sign(values[:, group]).prod(axis=1) for group in groups)
    return create_frame(values), 0.4 * values[:, :8].sum(axis=1) + 0.6 * products


class Design(NamedTuple):
    sample_population: Callable[[Generator, Generator, np.ndarray], Sample]
    member_count: int
    chunk_count: int
    fraud_rate: float
    size_deviation: float  # Of the logarithm of a member's row count.


DESIGNS = {
    "linear-6": Design(sample_linear, 6, 2, 0.002, 1.0),
    "trees-40": Design(sample_trees, 40, 8, 0.008, 1.2),
    "additive-500": Design(sample_additive, 500, 5, 0.003, 1.0),
    "ledger-40": Design(sample_ledger, 40, 6, 0.005, 1.0),
    "network-100": Design(sample_network, 100, 15, 0.008, 1.5),
    "clusters-400": Design(sample_clusters, 400, 10, 0.003, 1.3),
    "cards-150": Design(sample_cards, 150, 15, 0.004, 1.5),
    "wide-20": Design(sample_wide, 20, 1, 0.01, 1.0),
    "weak-100": Design(sample_weak_effects, 100, 3, 0.02, 1.2),
    "parities-100": Design(sample_parities, 100, 3, 0.02, 1.2),
}


def generate_tables(design: Design, seed: int) -> tuple[pd.DataFrame, pd.DataFrame]:
    """Return the training and held-out tables, with `member` and `label` columns."""
    rows = np.random.default_rng([seed, 0])
    sizes = rows.lognormal(0, design.size_deviation, design.member_count)

    def sample_rows() -> Sample:
        members = rows.choice(design.member_count, CHUNK_ROW_COUNT, p=sizes / sizes.sum())
        frame, log_odds = design.sample_population(np.random.default_rng([seed, 1]), rows, members)
        return frame.assign(member=members), log_odds

    _, calibration = sample_rows()
    intercept = brentq(lambda value: expit(calibration + value).mean() - design.fraud_rate, -50, 50)

    def sample_chunk() -> pd.DataFrame:
        frame, log_odds = sample_rows()
        is_fraud = rows.random(len(frame)) < expit(log_odds + intercept)
        return frame.assign(label=is_fraud.astype(np.int8))

    training = pd.concat([sample_chunk() for _ in range(design.chunk_count)])
    negative = sample_chunk().query("label == 0").head(HOLDOUT_NEGATIVE_COUNT)
    chunk_count = round(HOLDOUT_POSITIVE_COUNT / (design.fraud_rate * CHUNK_ROW_COUNT))
    positive = [sample_chunk().query("label == 1") for _ in range(chunk_count)]
    return training, pd.concat([negative, *positive]).sample(frac=1, random_state=rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("name", choices=DESIGNS)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    tables = generate_tables(DESIGNS[arguments.name], zlib.crc32(arguments.name.encode()))
    write_consortium(arguments.output_directory, *tables, "member")


if __name__ == "__main__":
    main()
