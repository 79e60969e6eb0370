"""Compares a job with pooled LightGBM on 60 days whose chargebacks arrive after 5 to 45 days.

    python -m benchmarks.quality.month.late_labels DIRECTORY [--seed 0] [--scale 10] [--declare]

The banks have `--scale` times the month data's fraud rows, a sample of the legitimate rows, and 45
features. The held-out table ends 8 days earlier, and has only the labels that have arrived too.
The job runs on real processes. Each model prints one line of JSON with its next day's results.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from scipy.stats import gamma

from benchmarks.quality.month.baselines import IGNORED_COLUMNS, SETTINGS
from benchmarks.quality.month.features import FeatureGenerator
from benchmarks.quality.month.generate import draw_patterns, generate_sample, write_table
from benchmarks.quality.month.population import BANKS, PATTERNS, Bank, get_date, get_population
from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import load_model, predict_table

DAY_COUNT, LEGITIMATE_SHARE = 60, 0.2
DELAYS, MAX_DELAY_DAYS = gamma(2.2, loc=5, scale=6.5), 45
HOLDOUT_AGES, HOLDOUT_DAILY_COUNTS = range(8, 38), (120, 4000)
MAX_LIGHTGBM_WEIGHT = 20


def compute_maturity(age_days: np.ndarray | int) -> np.ndarray:
    """Return the share of a day's labels that have arrived `age_days` later."""
    return np.where(age_days >= MAX_DELAY_DAYS, 1, DELAYS.cdf(age_days + 1))


def select_columns(table: pa.Table, *extra_columns: str) -> pa.Table:
    """Keep the three identifying columns and 45 features."""
    names = [*table.column_names[:35], "days_since_01", "days_since_02", "days_since_03"]
    names += [
        "match_1",
        "match_2",
        *(f"v{number:03}" for number in (4, 12, 26, 37, 48, 59, 70, 81)),
    ]
    return table.select([*names, "label", *extra_columns])


def generate_partition(seed: int, scale: float, bank: Bank, day: int) -> pa.Table:
    population, generator = get_population(seed), np.random.default_rng([seed, 4, bank.index, day])
    fraud_count = generator.poisson(scale * bank.daily_fraud_rows)
    patterns = np.append(
        draw_patterns(population, generator, np.full(fraud_count, bank.index)),
        np.zeros(generator.poisson(LEGITIMATE_SHARE * bank.daily_legitimate_rows), int),
    )
    patterns = generator.permutation(patterns)
    bank_indexes, draws = np.full(len(patterns), bank.index), generator.random((2, len(patterns)))
    columns = FeatureGenerator(population, generator, day, bank_indexes, patterns).draw_columns()
    labels = (patterns > 0) & (draws[0] < compute_maturity(DAY_COUNT - 1 - day))
    # Unreported fraud is sampled like any other legitimate row.
    is_exported = labels | (patterns == 0) | (draws[1] < LEGITIMATE_SHARE / scale)
    table = pa.table({**columns, "label": labels.astype(np.int8)})
    return select_columns(table).filter(is_exported)


def write_files(directory: Path, seed: int, scale: float) -> None:
    for bank in BANKS:
        for day in range(DAY_COUNT):
            path = directory / "members" / bank.name / f"date={get_date(day)}" / "part-0.parquet"
            write_table(generate_partition(seed, scale, bank, day), path)
    fraud_count, legitimate_count = HOLDOUT_DAILY_COUNTS
    days = [
        (DAY_COUNT - 1 - age, round(fraud_count * float(compute_maturity(age))))
        for age in HOLDOUT_AGES
    ]
    tables = [generate_sample(seed, 2, day, count, legitimate_count) for day, count in days]
    write_table(select_columns(pa.concat_tables(tables)), directory / "holdout.parquet")
    test = generate_sample(seed, 3, DAY_COUNT, 20_000, 200_000)
    test = test.filter(test["pattern"].to_numpy() != PATTERNS[-1])  # No bank has this one.
    write_table(select_columns(test, "pattern"), directory / "test.parquet")


def measure_scores(directory: Path, scores: np.ndarray) -> dict[str, float]:
    """Recalls are those at 1% false positives."""
    patterns = pq.read_table(directory / "test.parquet", columns=["pattern"])["pattern"].to_numpy()
    is_fraud, scores = patterns != PATTERNS[0], scores.astype(np.float32)
    is_alert = scores > np.quantile(scores[~is_fraud], 0.99)
    figures = {
        "auc": compute_metrics(scores[is_fraud], scores[~is_fraud]).auc,
        "recall": is_alert[is_fraud].mean(),
        "merchant_recall": is_alert[patterns == "compromised_merchant"].mean(),
    }
    return {name: round(float(value), 4) for name, value in figures.items()}


def train_lightgbm(directory: Path, max_weight: float, thread_count: int) -> np.ndarray:
    """Return the test scores. Each fraud row's weight is 1 / maturity, up to `max_weight`."""
    rows = ds.dataset(directory / "members").to_table().to_pandas()
    test = pd.read_parquet(directory / "test.parquet")
    ages = (pd.Timestamp(get_date(DAY_COUNT - 1)) - rows["event_time"].dt.normalize()).dt.days
    weights = 1 / compute_maturity(ages.to_numpy()).clip(1 / max_weight)
    features = list(rows.columns.drop(IGNORED_COLUMNS))
    for name in features:
        if name == "mcc" or not pd.api.types.is_numeric_dtype(rows[name]):
            rows[name] = rows[name].astype("category")
            test[name] = test[name].astype("category").cat.set_categories(rows[name].cat.categories)
    settings = SETTINGS | {
        "num_iterations": 200,
        "early_stopping_round": 0,
        "max_cat_threshold": 32,
    }
    dataset = lightgbm.Dataset(rows[features], rows["label"], weight=weights ** rows["label"])
    booster = lightgbm.train(settings | {"num_threads": thread_count}, dataset)
    return booster.predict(test[features], num_threads=thread_count)


def train_job(directory: Path, job_text: str, seed: int) -> np.ndarray:
    """Return the test scores."""
    (job_path := directory / "job.toml").write_text(f'holdout = "holdout.parquet"\n{job_text}')
    command = [sys.executable, "-m", "fedauc", "simulate", directory, "--job", job_path]
    command += ["--output", directory / "run", f"--seed={seed}", "--workers=1"]
    subprocess.run([*command, "--member-processes=3"], check=True, stdout=subprocess.DEVNULL)
    model = load_model(directory / "run" / "model.safetensors")
    return predict_table(model, directory / "test.parquet")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="Must not exist.")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--declare", action="store_true", help="State the delays in the job file.")
    arguments = parser.parse_args()
    write_files(directory := arguments.directory, arguments.seed, arguments.scale)
    job_text = "label_delay_days = [5, 12, 17, 24, 45]"
    results = {
        "fedauc": train_job(directory, job_text * arguments.declare, arguments.seed),
        "lightgbm": train_lightgbm(directory, 1, 3),
        "weighted_lightgbm": train_lightgbm(directory, MAX_LIGHTGBM_WEIGHT, 3),
    }
    for name, scores in results.items():
        print(json.dumps({"model": name, **measure_scores(directory, scores)}))


if __name__ == "__main__":
    main()
