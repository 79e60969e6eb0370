"""Count the rows that can be fitted to the boosting sums of 30 daily jobs.

    python -m benchmarks.privacy.histogram_recovery DATA_DIR [--fraud-rows 1000] [--sum-noise 0]

One job runs, and each of its sums stands for that of every day, so its noise is averaged over the
days. The members keep their rows, and the bins never change. Published rules are computed from
those sums, and the fit uses them too. `--sum-noise 0` shows what the fit can do. The fraud rows of
`--controls`, or else the report rows, show how many matches are due to chance.
"""

import argparse
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from benchmarks.privacy.controls import add_control_argument, describe_excess, load_control_rows
from benchmarks.privacy.histogram_fit import FitSettings, OpenedRound, fit_rows
from fedauc.algorithms.factory import create_model
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.incremental_scores import IncrementalScores, join_increments
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.columns import MISSING_BIN, NumericColumn
from fedauc.trees.request import decode_request
from fedauc.trees.sums import compute_mean_vector
from testing.in_process import load_consortium, run_rounds

DAY_COUNT = 30
MAX_ERROR = 0.25  # As in row_recovery.py.


def record_rounds(consortium, settings, model, class_index):
    """Return the job's `OpenedRound`s with the noise of `DAY_COUNT` days, and its increments."""
    rows = np.concatenate([member[class_index] for member in consortium.members])
    row_counts = np.array([member.row_counts[class_index] for member in consortium.members])
    generator, rounds, scores = np.random.default_rng(settings.seed), [], None
    for base, result in pairwise(run_rounds(consortium, settings, evaluation_interval=10**6)):
        weights = result.trace.opened.aggregate.coefficients[:, class_index]
        if not (base.increments and result.increments and weights.any()):
            continue
        scores = scores or IncrementalScores(model, [rows], base.increments, is_training=True)
        scores.add_increments(base.increments[scores.increment_count :])
        broadcast, deviation = decode_boosting_broadcast(base.snapshot.broadcast), 0.0
        if broadcast.sum_noise:
            deviation = broadcast.sum_noise.classes[class_index].row_deviation * len(rows)
            deviation *= np.sqrt(weights**2 @ (1 / row_counts[result.member_indexes].clip(1)))
            deviation /= DAY_COUNT**0.5
        request, increments = decode_request(broadcast.request), result.increments
        if request.fold_index is not None:  # It counts the values of single columns.
            continue
        sums = len(rows) * compute_mean_vector(request, scores.blocks[0], class_index, generator)
        sums += generator.normal(0, deviation, request.length)
        rounds.append(OpenedRound(request, sums, deviation, join_increments(increments[-1:])))
    return rounds, increments


def embed_bins(columns, bins, deviations):
    """Return points whose distance is the RMS error. A wrong indicator makes it at least 1."""
    numeric_count, parts = sum(isinstance(column, NumericColumn) for column in columns), []
    for column, values in zip(columns, bins.T, strict=True):
        if isinstance(column, NumericColumn):
            edges = np.pad(column.get_edges(), 1, "edge") if column.get_last_bin() else np.zeros(2)
            centres = (edges[1:] + edges[:-1]) / 2 / deviations[column.input_index]
            points = centres.take(values, mode="clip") / numeric_count**0.5
            parts += [points * (values != MISSING_BIN), values == MISSING_BIN]
        elif not column.is_ordered:
            parts.append(values * np.isin(values, column.get_bins()[: column.indicator_count]))
    return np.array(parts, np.float64).T


def measure_errors(consortium, settings, class_index, fit_settings, controls=None):
    """After each sweep, yield the lowest errors of the members' rows and of the control rows.

    Also yield those of both sets' rows that have no other one within `MAX_ERROR`.
    """
    inputs = consortium.continuous_inputs, consortium.lookup_inputs
    model = create_model(settings.model, consortium.holdout_features.shape[1], *inputs)
    rounds, increments = record_rounds(consortium, settings, model, class_index)
    columns = join_increments(increments).columns
    report, reference = (
        part.features[part.labels != class_index] for part in consortium.split_holdout(settings)
    )
    members = np.concatenate([member[class_index] for member in consortium.members])
    deviations = consortium.holdout_features.std(axis=0).clip(1e-6)
    *targets, prior = IncrementalScores(
        model, [members, report if controls is None else controls, reference], increments, True
    ).blocks
    targets = [embed_bins(columns, rows.bins, deviations) for rows in targets]
    tree = KDTree(np.vstack(targets))
    is_unique = [tree.query(points, 2)[0][:, 1] > MAX_ERROR for points in targets]
    for estimates in fit_rows(rounds, class_index, columns, prior, len(members), fit_settings):
        tree = KDTree(embed_bins(columns, estimates, deviations))
        errors = [tree.query(points)[0] for points in targets]
        yield errors, [values[mask] for values, mask in zip(errors, is_unique, strict=True)]


def select_fraud_rows(consortium, row_count):
    share = row_count / sum(len(rows.positive) for rows in consortium.members)
    members = []
    for rows in consortium.members:
        positive = rows.positive[: round(share * len(rows.positive))]
        members.append(MemberRows(positive, rows.negative, (len(positive), rows.row_counts[1])))
    return replace(consortium, members=members)


def main():
    class_names, defaults = ["fraud", "legitimate"], FitSettings()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--fraud-rows", type=int, help="Use only this many of the members'.")
    parser.add_argument("--class-name", choices=class_names, default=class_names[0])
    parser.add_argument("--sum-noise", type=float, default=1.0)
    parser.add_argument("--boosting-rounds", type=int, help="The default ends by itself.")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sweeps", type=int, default=defaults.sweep_count)
    add_control_argument(parser)
    arguments = parser.parse_args()
    settings = TrainingSettings(
        seed=arguments.seed,
        sum_noise=arguments.sum_noise,
        boosting_rounds=arguments.boosting_rounds,
    )
    consortium = load_consortium(arguments.data_directory, settings)
    if arguments.fraud_rows:
        consortium = select_fraud_rows(consortium, arguments.fraud_rows)
    class_index, fit_settings = (
        class_names.index(arguments.class_name),
        FitSettings(arguments.sweeps),
    )
    controls = None
    if arguments.controls and not class_index:
        controls = load_control_rows(arguments.controls, consortium.spec)
    limits = MAX_ERROR / 4, MAX_ERROR, 2 * MAX_ERROR
    sweeps = measure_errors(consortium, settings, class_index, fit_settings, controls)
    for index, error_sets in enumerate(sweeps):
        all_rows, unique_rows = (describe_excess(*errors, limits) for errors in error_sets)
        print(f"sweep {index + 1}: {all_rows}\n  unique: {unique_rows}", flush=True)


if __name__ == "__main__":
    main()
