"""A fast model of a job with late members, for comparing options.

See journal/decisions/staleness.md.

    python prototype.py prepare DATA_DIR CACHE_DIR
    python prototype.py run CACHE_DIR,... slow,late 0,1,2,3 "rate=0.7" "residual=1,spread=0.5" ...

Members with the same lateness form one group, which computes one gradient. There is no screening.
It needs the repository root on PYTHONPATH.
"""

import ast
import math
import multiprocessing
import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from scipy.stats import rankdata

from benchmarks.quality.final_auc import select_late_members, select_slow_members
from fedauc.algorithms import optimizer
from fedauc.algorithms.input_noise import InputNoise, compute_noise_basis
from fedauc.algorithms.model import create_model
from fedauc.algorithms.objectives import compute_class_scales
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.regularization import Penalties, compute_strengths
from fedauc.algorithms.scores import interpolate_table, quantize_scores
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import select_probe_rows
from fedauc.training.leader.score_tables import ScoreTables
from fedauc.training.member.network import _get_dropout
from testing.in_process import load_consortium

BATCH_ROWS = 20_000, 32_000  # Half the default count of legitimate rows, for speed.


@dataclass
class Options:
    ablation: str = ""  # "drop", "no_delay" (sparse but fresh) or "no_gaps" (stale, every round).
    rounds: int = 160
    rate: float = 1.0
    final_rate: float = 1.0
    decay_fraction: float = 0.26
    decay_power: float = 1.0
    momentum: float = 0.87
    second_moment_decay: float = 0.88
    average_decay: float = 0.86
    l1: float = 1.0
    noise: float = 1.0
    dropout: float = 1.0
    weight_decay: float = 1.0
    max_age: int = 24
    final_age: int = 2
    final_fraction: float = 0.15
    weight_power: float = 1.0  # A late update's weight is (1 + missed rounds) to this power.
    max_factor: float = 100.0  # The limit of that weight.
    final_power: float = -1.0  # If not negative, replaces `weight_power` in the final rounds.
    residual: float = 0.0  # The gain of late residuals; 0 selects the weighted mean.
    spread: float = 0.0  # The share of the pending residual that is deferred, per round.
    hold: float = 0.0  # Above 0: a residual is reused in every round, with this decay.
    match_slopes: bool = False  # Scale a residual's baseline to the late update's mean slope.
    late_weights: float = 0.0  # Late members compute at iterate + this * (average - iterate).
    lookahead: float = 0.0  # Late members compute this many steps ahead, along the last step.


def prepare_cache(consortium, cache_directory):
    cache_directory.mkdir(exist_ok=True)
    counts = np.array([rows.row_counts for rows in consortium.members])
    is_used = ~((counts > 0) & (counts < 8)).any(axis=1)
    weights = counts * is_used[:, None]
    for class_index, name in enumerate(("positive", "negative")):
        samples = [getattr(rows, name) for rows in consortium.members]
        fraction = min(1, 3_000_000 / weights[:, class_index].sum())
        sizes = np.ceil(weights[:, class_index] * fraction).astype(int)
        rows = [np.resize(s, (size, s.shape[1])) for s, size in zip(samples, sizes, strict=True)]
        np.save(cache_directory / f"rows{class_index}.npy", np.concatenate(rows))
        np.save(cache_directory / f"owners{class_index}.npy", np.arange(len(sizes)).repeat(sizes))
    np.save(cache_directory / "counts.npy", counts)
    np.save(cache_directory / "weights.npy", weights)
    np.save(cache_directory / "features.npy", consortium.holdout_features)
    np.save(cache_directory / "labels.npy", consortium.holdout_labels)


def train_model(cache_directory, scenario, seed, text):
    pairs = (item.split("=") for item in text.split(",") if item)
    options = Options(**{name: ast.literal_eval(value) for name, value in pairs})
    data = {p.stem: np.asarray(np.load(p, "r")) for p in Path(cache_directory).glob("*.npy")}
    settings = TrainingSettings(seed=seed, max_score_age=70)
    members = SimpleNamespace(members=[SimpleNamespace(row_counts=c) for c in data["counts"]])
    keys = np.zeros((len(data["counts"]), 2), int)  # Lateness before and in the final rounds.
    if scenario == "slow":
        delays = select_slow_members(members, settings)
        for index, delay in delays.items():
            ages = np.array([options.max_age, options.final_age])
            keys[index] = np.ceil(delay / max(delays.values()) * (ages + 1)) - 1
    elif scenario == "late":
        for index, lateness in select_late_members(members, settings).items():
            keys[index] = lateness
    group_keys, group_indexes = np.unique(keys, axis=0, return_inverse=True)
    generator, totals = np.random.default_rng(seed), data["weights"].sum(axis=0)
    groups = [
        SimpleNamespace(
            lateness=key,
            shares=data["weights"][group_indexes == index].sum(axis=0) / totals,
            indexes=[
                generator.permutation(np.flatnonzero((group_indexes == index)[data[f"owners{c}"]]))
                for c in (0, 1)
            ],
            offsets=[0, 0],
            queue=[],
            last_round=-1,
            held=0,
        )
        for index, key in enumerate(group_keys)
        if not (options.ablation == "drop" and key.any())
    ]
    width = data["features"].shape[1]
    model = create_model(settings.model, width)
    probe_rows = np.frombuffer(select_probe_rows(data["features"]), np.float32).reshape(-1, width)
    noise_basis = compute_noise_basis(probe_rows)
    optimizer.MOMENTUM = options.momentum
    optimizer.SECOND_MOMENT_DECAY = options.second_moment_decay
    soap, penalties = optimizer.Soap(model.matrix_shapes), Penalties(model.parameter_shapes)
    iterate = average = previous = model.initialize_weights(seed)
    tables, is_excluded = ScoreTables(settings, b"", {}), np.zeros(1, bool)
    baselines, pending = [], 0

    def compute_update(group, weights, round_count):
        gradients, means = np.zeros((2, len(weights)), np.float32), np.zeros(2)
        codes = [np.empty(0, np.int16)] * 2
        for c, indexes in enumerate(group.indexes):
            if not len(indexes):
                continue
            size = math.ceil(group.shares[c] * BATCH_ROWS[c])
            size = min(size * round_count, len(indexes), max(size, 8192))
            batch = indexes.take(np.arange(size) + group.offsets[c], mode="wrap")
            group.offsets[c] = (group.offsets[c] + size) % len(indexes)
            table, scores = tables.get_tables()[c], []
            for start in range(0, size, 512):
                key = int(generator.integers(2**60))
                block_scores, gradient = model.compute_gradient(
                    weights,
                    noise.add_noise(data[f"rows{c}"].take(batch[start : start + 512], 0), key),
                    partial(interpolate_table, table * ((2 * c - 1) / size)),
                    partial(_get_dropout, strengths.dropout * options.dropout, key >> 24),
                )
                gradients[c] += gradient
                scores.append(block_scores)
            scores = np.concatenate(scores)
            means[c] = interpolate_table(table, scores).mean()
            codes[c] = quantize_scores(scores[:8192])
        return SimpleNamespace(
            gradients=gradients, means=means, codes=codes, version=version, group=group
        )

    for version in range(options.rounds):
        tables.advance_tables(version, model.compute_scores(iterate, probe_rows), is_excluded, 0)
        strengths = compute_strengths(float(totals.min()), tables.pair_error, width, 1, 1)
        strengths = strengths._replace(
            l1_factor=strengths.l1_factor * options.l1,
            weight_decay=strengths.weight_decay * options.weight_decay,
        )
        noise = InputNoise(
            noise_basis,
            strengths.continuous_noise * options.noise,
            strengths.indicator_noise * options.noise,
        )
        is_final = version >= (1 - options.final_fraction) * options.rounds
        updates = []
        for group in groups:
            lateness, weights = group.lateness[int(is_final)], iterate
            if lateness:
                weights = iterate + options.late_weights * (average - iterate)
                weights = weights + min(options.lookahead, int(lateness)) * (iterate - previous)
            if options.ablation == "no_delay":
                if version - group.last_round > lateness:
                    group.queue = [compute_update(group, weights, version - group.last_round)]
                    lateness = 0
            elif options.ablation == "no_gaps":
                group.queue.append(compute_update(group, weights, 1))
                del group.queue[: -lateness - 1]
            elif not group.queue:
                round_count = 1 + getattr(group, "missed", 0)
                group.queue.append(compute_update(group, weights, round_count))
            if group.queue and version - group.queue[0].version >= lateness:
                updates.append(group.queue.pop(0))
                group.missed, group.last_round = version - group.last_round - 1, version
                if options.ablation == "no_gaps":
                    group.missed = 0

        has_final_power = is_final and options.final_power >= 0
        power = options.final_power if has_final_power else options.weight_power
        coefficients = np.array(
            [
                u.group.shares * min((1 + u.group.missed) ** power, options.max_factor)
                for u in updates
            ]
        )
        coefficients /= coefficients.sum(axis=0)
        mean_score = tables.get_mean_score()

        def combine_updates(weights, updates=updates, mean_score=mean_score):
            means = sum(w * u.means for w, u in zip(weights, updates, strict=True))
            pairs = zip(weights.astype(np.float32), updates, strict=True)
            scales = compute_class_scales("pairwise", means, mean_score)
            return scales, sum(w[:, None] * u.gradients for w, u in pairs), means

        if options.residual:
            is_fresh = [
                [not u.group.lateness[int(is_final)] and u.version == version] for u in updates
            ]
            fresh = coefficients * np.array(is_fresh)
            scales, aggregate, means = combine_updates(fresh / fresh.sum(axis=0))
            baselines.append((scales, aggregate, means))
            gradient = scales @ aggregate
            for update, weights in zip(updates, fresh, strict=True):
                group = update.group
                group.held = 0
                if weights.any():
                    continue
                old_scales, baseline, old_means = baselines[update.version]
                # Matching the mean slopes keeps the residual from shifting all scores.
                ratios = (update.means / old_means)[:, None] if options.match_slopes else 1
                residual = (group.shares * old_scales) @ (update.gradients - ratios * baseline)
                if options.hold:
                    group.held = residual
                else:
                    pending = pending + residual * (1 + group.missed) ** power
            released = (1 - options.spread) * pending + sum(group.held for group in groups)
            gradient = (gradient + options.residual * released).astype(np.float32)
            pending = options.spread * pending
            for group in groups:
                group.held = group.held * options.hold
        else:
            scales, aggregate, _ = combine_updates(coefficients)
            gradient = scales @ aggregate

        decay = (options.rounds - version) / (options.decay_fraction * options.rounds)
        rate = 0.15 * options.rate * min(1, (version + 1) / 2, decay**options.decay_power)
        rate *= options.final_rate if is_final else 1
        previous = iterate
        iterate = penalties.apply_step(iterate, soap.compute_direction(gradient), rate, strengths)
        soap.refresh_bases()
        average_decay = min(options.average_decay, version / (version + 8))
        average = iterate + average_decay * (average - iterate)
        entries = [
            ((u.version, 0, weights[c], len(u.codes[c]), c), u.codes[c])
            for u, weights in zip(updates, coefficients, strict=True)
            for c in (0, 1)
            if len(u.codes[c])
        ]
        segment = Segment(
            np.array([group for group, _ in entries], GROUP_DTYPE),
            np.concatenate([codes for _, codes in entries]),
        )
        tables.add_scores(version + 1, segment, (-32, 32))

    ranks, labels = rankdata(model.compute_scores(average, data["features"])), data["labels"]
    return (ranks[labels].mean() - (labels.sum() + 1) / 2) / (~labels).sum()


def main():
    if sys.argv[1] == "prepare":
        prepare_cache(load_consortium(sys.argv[2], TrainingSettings()), Path(sys.argv[3]))
        return
    directories, scenarios, seeds = (argument.split(",") for argument in sys.argv[2:5])
    cells = [(directory, scenario) for scenario in scenarios for directory in directories]
    print(
        "Option", *(f"{directory}, {scenario}" for directory, scenario in cells), "Mean", sep=" | "
    )
    with multiprocessing.Pool() as pool:
        pending = {
            text: pool.starmap_async(
                train_model, [(*cell, int(seed), text) for cell in cells for seed in seeds], 1
            )
            for text in sys.argv[5:]
        }
        for text, result in pending.items():
            means = np.reshape(result.get(), (len(cells), -1)).mean(axis=1)
            print(
                f"{text:45}",
                *(f"{mean:.4f}" for mean in (*means, means.mean())),
                sep=" | ",
                flush=True,
            )


if __name__ == "__main__":
    main()
