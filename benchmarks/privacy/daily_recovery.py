"""Count the rows that can be fitted to the logged sums of 30 daily jobs. Requires PyTorch.

    python -m benchmarks.privacy.daily_recovery WORK_DIRECTORY [--fraud-rows 250] [--preset cards]

Twelve members train. Each job has the default seed, starts from the previous job's weights, and has
a new held-out table. The members keep their rows, or with `--window-days` replace their oldest day
of fraud rows before each job. The targets are all fraud rows, or the legitimate rows with the
largest loss coefficients. `--sum-noise 0` shows what the fit can do, and `--controls` gives the
chance level of its matches.
"""

import argparse
import pickle
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch

from benchmarks.privacy.controls import add_control_argument, describe_excess, load_control_rows
from benchmarks.privacy.row_recovery import (
    MAX_ERROR,
    PRIOR_ROW_COUNT,
    compute_errors,
    describe_errors,
)
from benchmarks.privacy.sum_fit import RecordedSum, SumProblem, add_fit_arguments, fit_sums
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.scores import interpolate_table
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.synthetic.days import write_days
from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds

DAY_COUNT = 30
# The runbook's fraud rows, and enough legitimate rows to fill the step and validation parts.
DAILY_HOLDOUT_ROW_COUNTS = 2000, 70_000
HARD_ROW_COUNT = 1000
BACKGROUND_ROW_COUNT = 40_000
RANKING_SUM_COUNT = 10  # The sums whose weights decide which legitimate rows are hard.


def load_all_days(arguments):
    """Return a consortium with the rows of all days."""
    if arguments.data_directory:
        return load_consortium(arguments.data_directory, TrainingSettings())
    directory, window_days = arguments.work_directory / "data", arguments.window_days
    growth = 1 + (DAY_COUNT - 1) / window_days if window_days else 1
    settings = SyntheticSettings(
        preset=arguments.preset,
        member_count=12,
        row_count=arguments.rows,
        seed=arguments.data_seed,
        fraud_rate=growth * arguments.fraud_rows / arguments.rows,
        holdout_row_counts=(DAY_COUNT * DAILY_HOLDOUT_ROW_COUNTS[0], 400_000),
    )
    if not directory.exists():
        if arguments.preset == "cards":
            write_days(directory, settings, day_count=1)
        else:
            write_consortium(directory / "day_01", settings)
    return load_consortium(directory / "day_01", TrainingSettings())


def select_window(row_count, day, window_days):
    """Return the slice of `row_count` rows, ordered by date, that the job of `day` uses."""
    if not window_days:
        return slice(None)
    daily_count = row_count / (window_days + DAY_COUNT - 1)
    return slice(round(day * daily_count), round((day + window_days) * daily_count))


def select_day(source, day, window_days):
    generator, members = np.random.default_rng(day), []
    for rows in source.members:
        positive = rows.positive[select_window(len(rows.positive), day, window_days)]
        negative = generator.permutation(rows.negative)
        members.append(MemberRows(positive, negative, (len(positive), rows.row_counts[1])))
    positive_count, negative_count = DAILY_HOLDOUT_ROW_COUNTS
    indexes = np.r_[
        np.roll(np.flatnonzero(source.holdout_labels), -day * positive_count)[:positive_count],
        generator.choice(np.flatnonzero(~source.holdout_labels), negative_count, replace=False),
    ]
    return replace(
        source,
        members=members,
        holdout_features=source.holdout_features[indexes],
        holdout_labels=source.holdout_labels[indexes],
        holdout_hashes=source.holdout_hashes[indexes],
    )


def record_day(consortium, settings, day, initial_weights):
    """Return the broadcast and the opened `Aggregate` of each round, and the job's weights."""
    broadcasts = {}

    def create_trainer(plan, rows):
        trainer = create_local_trainer(plan, rows, noise_seed=day)

        def compute_update(broadcast, version):
            broadcasts[version] = broadcast
            return trainer.compute_update(broadcast, version)

        return SimpleNamespace(compute_update=compute_update)

    options = {"initial_weights": initial_weights, "evaluation_interval": 10**6}
    results = list(run_rounds(consortium, settings, create_trainer=create_trainer, **options))
    print(f"day {day + 1}: {len(results)} rounds, AUC {results[-1].metrics.auc:.4f}", flush=True)
    rounds = [(broadcasts[item.version - 1], item.trace.opened.aggregate) for item in results]
    return rounds, results[-1].snapshot.weights


def load_jobs(source, arguments):
    """Return each day's rounds. They are cached, because several fits may use them."""
    name = f"{'seeds' if arguments.different_seeds else 'warm'}-{arguments.sum_noise}.pickle"
    if not (path := arguments.work_directory / name).exists():
        jobs, weights = [], None
        for day in range(DAY_COUNT):
            seed, weights = (day, None) if arguments.different_seeds else (0, weights)
            settings = TrainingSettings(seed=seed, sum_noise=arguments.sum_noise, boosting_rounds=0)
            consortium = select_day(source, day, arguments.window_days)
            rounds, weights = record_day(consortium, settings, day, weights)
            jobs.append(rounds)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(jobs))
    return pickle.loads(path.read_bytes())


def compute_mean_coefficients(model, sums, rows):
    """Return the mean loss coefficient of each legitimate row."""
    total = 0
    for recorded in sums[:: len(sums) // RANKING_SUM_COUNT]:
        broadcast = decode_broadcast(recorded.broadcast)
        scores = broadcast.restrict_model(model).compute_scores(broadcast.weights, rows)
        total += interpolate_table(broadcast.tables[1], scores)
    return total


def measure_class(source, jobs, class_index, arguments):
    """Print the errors of the target rows, and of the controls."""
    model, holdout = (
        create_spec_model(TrainingSettings().model, source.spec),
        source.holdout_features,
    )
    sums, members = [], [rows[class_index] for rows in source.members]
    rows, row_counts = np.concatenate(members), np.array(list(map(len, members)))
    window_days = None if class_index else arguments.window_days
    for day, rounds in enumerate(jobs):
        counts = [len(item[select_window(len(item), day, window_days)]) or 1 for item in members]
        for broadcast, aggregate in rounds:
            gradient, weights = (
                aggregate.gradients[class_index],
                aggregate.coefficients[:, class_index],
            )
            window = select_window(len(rows), day, window_days)
            sums.append(RecordedSum(broadcast, gradient, weights / counts, window))
    reference = np.random.default_rng(0).permutation(holdout[source.holdout_labels != class_index])
    limits = holdout.min(axis=0), holdout.max(axis=0)
    problem = SumProblem(
        row_counts, reference[:PRIOR_ROW_COUNT], limits, arguments.dampings, class_index
    )
    if class_index:
        coefficients = compute_mean_coefficients(model, sums, rows)
        threshold = np.sort(coefficients)[-HARD_ROW_COUNT]
        is_target = coefficients >= threshold
        is_hard = compute_mean_coefficients(model, sums, reference) >= threshold
        owners = np.arange(len(members)).repeat(row_counts)[is_target]
        rows, problem = (
            rows[is_target],
            problem._replace(
                row_counts=np.bincount(owners, minlength=len(members)),
                reference=reference[is_hard][:PRIOR_ROW_COUNT],
                background_share=1 - float(is_target.mean()),
                background=reference[~is_hard][:BACKGROUND_ROW_COUNT],
            ),
        )
    estimates = fit_sums(model, sums, problem, arguments.steps)
    print(f"  members' rows: {describe_errors(compute_errors(rows, estimates, holdout))}")
    if arguments.controls and not class_index:
        row_sets = rows, load_control_rows(arguments.controls, source.spec)
        print(f"  unique rows: {compare_unique_rows(row_sets, estimates, holdout)}", flush=True)


def compare_unique_rows(row_sets, estimates, holdout):
    """With few columns or with bursts, estimates also match rows that are in no sum."""
    known_rows, errors = np.vstack(row_sets), []
    for rows in row_sets:
        is_unique = compute_errors(rows, known_rows, holdout, rank=1) > 2 * MAX_ERROR
        errors.append(compute_errors(rows[is_unique], estimates, holdout))
    return describe_excess(*errors, (MAX_ERROR, 2 * MAX_ERROR))


def main():
    class_names = ["fraud", "legitimate"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="Caches one data set and its jobs.")
    parser.add_argument("--data-directory", type=Path, help="Replaces the generated data set.")
    parser.add_argument("--preset", choices=["mixed", "regional", "cards"], default="mixed")
    parser.add_argument("--rows", type=int, default=1_000_000, help="Of all members.")
    parser.add_argument("--fraud-rows", type=int, default=1000, help="Of all members, per job.")
    parser.add_argument("--data-seed", type=int, default=0)
    parser.add_argument("--window-days", type=int)
    parser.add_argument("--different-seeds", action="store_true", help="Start each job cold.")
    parser.add_argument("--classes", nargs="*", choices=class_names, default=class_names)
    add_fit_arguments(parser)
    add_control_argument(parser)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    source = load_all_days(arguments)
    jobs = load_jobs(source, arguments)
    for name in arguments.classes:
        print(f"{name}, {sum(map(len, jobs))} sums")
        measure_class(source, jobs, class_names.index(name), arguments)


if __name__ == "__main__":
    main()
