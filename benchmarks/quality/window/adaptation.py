"""Compare a bank's adapted model with the shared model and with its own LightGBM.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.window.adaptation WORK_DIRECTORY

Each seed generates each window preset, and trains the shared model without `PRIVATE_COLUMNS`. Every
row that a bank adapts on has thus trained that model. The test rows are new rows of the bank. Its
own LightGBM has all columns, and further new rows for its early stopping. The exit status is 1 if
the adapted model's median AUC or recall is below that of either other model.
WORK_DIRECTORY keeps the tables, the shared models and the own models' scores for the next run.
"""

import argparse
import logging
import shutil
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.window import lightgbm_reference
from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import (
    TrainedModel,
    adapt_model,
    evaluate_model,
    load_model,
    predict_table,
    save_model,
)
from fedauc.data.synthetic.window import writing
from fedauc.data.synthetic.window.events import TableKind, sample_table_events
from fedauc.data.synthetic.window.population import build_population
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

SEEDS = range(6601, 6606)  # They had no part in tuning.
_LOGIN_COLUMNS = "device_model device_age_days failed_login_count_24h days_since_contact_change"
PRIVATE_COLUMNS = {
    "card_window": f"{_LOGIN_COLUMNS} device_card_count_7d token_age_hours ip_country ip_type "
    "email_domain checkout_seconds password_reset_count_7d",
    "instant_scams": f"{_LOGIN_COLUMNS} app_version session_seconds typing_pause_ms "
    "call_in_progress remote_access_active",
    "bank_pilot": "cvv_result decline_count_24h account_age_days",
}
BANK_SIZES = "large", "middle", "small"  # Their fraud row counts are spaced geometrically.
MIN_FRAUD_COUNT = 100  # Of the small bank. Smaller members are branches that refer their cases.
FRAUD_RATE = 0.001  # Of the traffic. The tables sample its legitimate rows.
NEW_ROW_COUNTS = {"test": (10_000, 150_000), "stopping": (1000, 15_000)}


def train_shared_model(data_directory: Path, preset: str, seed: int) -> TrainedModel:
    """Remove the private columns from the held-out table, which selects the job's features."""
    holdout = pq.read_table(path := data_directory / "holdout.parquet")
    pq.write_table(holdout.drop_columns(PRIVATE_COLUMNS[preset].split()), path)
    consortium = load_consortium(data_directory, TrainingSettings(), id_column="transaction_id")
    settings = consortium.create_default_settings(seed)
    *_, result = run_rounds(consortium, settings, evaluation_interval=1 << 30)
    weights, ensemble = result.get_model()
    return TrainedModel(
        version=result.version,
        job_name="shared",
        feature_spec=consortium.spec,
        model_settings=settings.model,
        weights=weights,
        label="label",
        metrics=result.metrics,
        ensemble=ensemble,
    )


def prepare_case(preset: str, seed: int, output_directory: Path) -> None:
    """Write shared.safetensors, and each bank's table and new rows."""
    settings = replace(writing.create_default_settings(preset), seed=seed)
    population = build_population(writing.WINDOW_PRESETS[preset].workload, settings.member_count)
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as name:
        writing.write_window(data := Path(name, "data"), settings, test_row_counts=(10, 10))
        members = msgspec.json.decode((data / "consortium.json").read_bytes())["members"]
        names = [f"member_{n:04d}" for n in population.member_numbers]
        counts = np.array([members[n]["fraud_rows"] for n in names[: population.banks.bank_count]])
        targets = np.geomspace(counts.max(), counts[counts >= MIN_FRAUD_COUNT].min(), 3)
        for size, target in zip(BANK_SIZES, targets, strict=True):
            counts[bank := int(np.abs(np.log((counts + 1) / target)).argmin())] = 0
            shutil.copy(
                data / f"members/{names[bank]}.parquet", output_directory / f"{size}.parquet"
            )
            shares = [np.eye(len(counts))[bank]] * 2
            alone = population._replace(banks=population.banks._replace(shares=shares))
            for index, (kind, row_counts) in enumerate(NEW_ROW_COUNTS.items()):
                table_kind = TableKind.TEST if kind == "test" else TableKind.HOLDOUT
                events = sample_table_events(alone, table_kind, row_counts, seed + 1)
                generator = np.random.default_rng([seed, bank, index])
                path = output_directory / f"{size}-{kind}.parquet"
                writing._write_events(path, preset, population, events, generator)
        save_model(train_shared_model(data, preset, seed), output_directory / "shared.safetensors")


def measure_bank(directory: Path, size: str, thread_count: int) -> dict[str, list[float]]:
    """Return each model's AUC and recall at 1%, and the other figures, by their headings."""
    shared = load_model(directory / "shared.safetensors")
    table, stopping, test = (
        pq.read_table(directory / f"{size}{suffix}.parquet")
        for suffix in ("", "-stopping", "-test")
    )
    adapted = adapt_model(shared, table, amount_column="amount", fraud_rate=FRAUD_RATE)
    private_columns = PRIVATE_COLUMNS[directory.name.partition("-")[0]].split()
    plain = adapt_model(shared, table.drop_columns(private_columns))
    models = {"Shared": shared, "Adapted": adapted, "Without private columns": plain}
    scores = {name: predict_table(model, test) for name, model in models.items()}
    if not (path := directory / f"{size}-own.npy").exists():
        np.save(path, lightgbm_reference._train_trees(table, stopping, thread_count)(test))
    scores["Own"] = np.load(path)
    is_fraud = test["label"].to_numpy() == 1
    figures = {
        "Fraud rows": [table["label"].to_numpy().sum()],
        "Trees kept": [bool(adapted.adaptation.trees)],
    }
    for name in "Shared", "Own", "Adapted", "Without private columns":
        metrics = compute_metrics(*(np.float32(scores[name][x]) for x in (is_fraud, ~is_fraud)))
        figures[name] = [metrics.auc, metrics.recall_at_1_percent]
    figures["False positives per 1,000 at 0.1%: shared / adapted"] = [
        1000 * np.mean(scores[name][~is_fraud] > models[name].get_threshold(0.001))
        for name in ("Shared", "Adapted")
    ]
    result = evaluate_model(adapted, test, amount_column="amount", all_rows=True)
    figures["Amount caught at 0.5%: by score / by loss"] = [
        next((x.weighted_recall for x in items if x.stated_false_positive_rate == 0.005), np.nan)
        for items in (result.thresholds, result.loss_thresholds)
    ]
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--presets", choices=PRIVATE_COLUMNS, nargs="+", default=[*PRIVATE_COLUMNS])
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--threads", type=int, default=4, help="For the bank's own LightGBM.")
    arguments, has_failed = parser.parse_args(), False
    logging.disable(logging.WARNING)  # Some banks lack a shared column.
    for preset in arguments.presets:
        directories = [arguments.work_directory / f"{preset}-{seed}" for seed in arguments.seeds]
        for seed, directory in zip(arguments.seeds, directories, strict=True):
            if not (directory / "shared.safetensors").exists():
                prepare_case(preset, seed, directory)
        for size in BANK_SIZES:
            runs = [measure_bank(directory, size, arguments.threads) for directory in directories]
            values = {name: np.array([run[name] for run in runs], float) for name in runs[0]}
            for name in "Shared", "Own":
                values[f"Adapted minus {name.lower()}"] = gains = values["Adapted"] - values[name]
                has_failed |= (np.median(gains, axis=0) < 0).any()
            print(f"{preset}, {size} bank: median (minimum to maximum)")
            for name, columns in values.items():
                texts = (f"{np.median(x):.4f} ({x.min():.4f} to {x.max():.4f})" for x in columns.T)
                print(f"  {name}: {' / '.join(texts)}", flush=True)
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
