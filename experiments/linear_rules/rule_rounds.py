"""The production tree growth on pooled rows, with the production clipping and noise.

The defaults of `Settings` are those of production. There is no screening, no masking and no
rotation. run_rules.py is the command.
"""

import pickle
import time
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import numpy as np
from binned_rows import BinnedRows, MatchMatrix

from fedauc.algorithms.scores import compute_histograms, interpolate_table
from fedauc.training.contract.histogram_noise import compute_noise_multipliers, count_useful_rows
from fedauc.training.member.shared_scores import hide_scores
from fedauc.trees import coefficients, grower, leaf_values, planning, splitting
from fedauc.trees.growth_rates import compute_growth_rates
from fedauc.trees.nodes import pack_masks
from fedauc.trees.state import Candidates, decode_state, join_candidates

ROUNDING_NOISE_FACTOR = 1.35  # The fixed-point error is about 0.9 times the privacy noise.
SPLIT_PROBES, FIND_SPLITS = splitting.split_probes, splitting._find_splits
MIN_VALUE_SPLIT_GAIN = 7.0
COLUMN_TRUST = np.ones(256)  # By column: the factor of its split gains. See `update_trust`.


@dataclass
class Settings:
    rounds: int = 150
    seed: int = 1
    network: str = "final"  # A cached version, or "none".
    words: int = 16_000
    probe_count: int = 100  # At 40,000 fraud rows.
    splits: int = 256
    probe_splits: int = 0  # 0 for the production value.
    cells: int = 10
    columns: int = 14
    rate: float = 0.0  # 0 for the production value, as for the next.
    joint_rate: float = 0.0
    decay_rounds: int = 50
    network_weight: float = 0.75
    leaf_scale: float = 1.5
    overlap_scale: float = 1.0  # Of the leaves' odd coordinates, in a row's norm.
    noise: float = 1.0
    tail_ratio: float = 6.0
    # Above 0, all step rows count by this power of their expected curvature, whatever their label.
    curvature_power: float = 0.0
    solver: str = "correlations"  # Or "covariances": see `solve_covariances`.
    raking: int = 0
    refit_count: int = 0  # Earlier rules that each round measures again, from `refit_start`.
    refit_start: int = 0
    value_nodes: int = 8
    generalization: float = 0.5
    single_values: int = 0  # The most additional splits that select one value of a category.
    norm_factor: float = 1.0
    max_probe_share: float = 0.6
    value_priority: float = 0.0  # Above 0, `draw_value_nodes` replaces the production function.
    momentum: float = 0.0  # The share of a round's values that the next round adds again.
    ridge: float = 20.0
    trust_power: float = 0.0  # Of the share of a column's proposals that the leaves confirm.
    trust_columns: int = 0  # If 1, the trust also selects the probes' columns and the value nodes.
    report_interval: int = 5


PRESETS = {
    "solver": "overlap_scale=0 solver=covariances curvature_power=0.6 raking=10",
    "search": "single_values=300 value_nodes=100 value_priority=2 "
    "max_probe_share=0.2 generalization=0.7",
    "wide": "words=40000 probe_count=400 splits=800 probe_splits=5 decay_rounds=25",
    "steps": "cells=8 rate=0.45 joint_rate=1.1 ridge=5 norm_factor=0.8",
}
PRESETS["new"] = " ".join(PRESETS.values())
PRESETS["linear"] = "linear_start=4 decay_rounds=12"
PRESETS["trust"] = "trust_power=2 trust_columns=1"


def parse_settings(arguments, settings):
    arguments = " ".join(PRESETS.get(argument, argument) for argument in arguments).split()
    pairs = (argument.split("=") for argument in arguments)
    return replace(settings, **{key: type(getattr(settings, key))(text) for key, text in pairs})


def apply_constants(settings):
    planning.MAX_LENGTH, planning.NOMINAL_PROBE_COUNT = settings.words, settings.probe_count
    planning.ORDERED_CELL_COUNT, planning.PROBE_COLUMN_COUNT = settings.cells, settings.columns
    planning.LEAF_SCALE, splitting.MAX_SPLIT_COUNT = settings.leaf_scale, settings.splits
    splitting.VALUE_NODE_COUNT, grower.MAX_PROBE_SHARE = (
        settings.value_nodes,
        settings.max_probe_share,
    )
    splitting.GENERALIZATION_PROBABILITY = settings.generalization
    splitting.split_probes = partial(split_probes_and_values, settings)
    splitting._find_splits = find_trusted_splits
    grower.MAX_RIDGE = settings.ridge
    coefficients.MIN_TAIL_RATIO = settings.tail_ratio


def find_trusted_splits(state, request, *arguments):
    gains, is_selected = FIND_SPLITS(state, request, *arguments)
    return gains * COLUMN_TRUST[request.segments.columns], is_selected


def split_probes_and_values(settings, state, request, sums, probe_split_count):
    """Also split off each value of a category whose own cell has a significant residual."""
    children = SPLIT_PROBES(state, request, sums, probe_split_count)
    starts, columns = request.cell_starts.astype(np.intp), request.segments.columns
    segments = np.arange(len(columns)).repeat(np.diff(starts))
    probe_indexes = np.arange(len(request.segment_counts)).repeat(request.segment_counts)[segments]
    residuals, masses = sums.residuals[starts[0] :], sums.masses[starts[0] :].clip(0)
    totals = np.add.reduceat([residuals, masses], starts[:-1] - starts[0], axis=1)[:, segments]
    residuals, shares = (
        residuals - masses * totals[0] / (totals[1] + 1e-9),
        masses / (totals[1] + 1e-9),
    )
    noise_variances = sums.noise_variances[len(request.proposed_values) + probe_indexes]
    gains = residuals**2 / (
        request.dispersion * masses * (1 - shares) + noise_variances + sums.ridge
    )
    gains *= (~state.is_ordered & (state.last_bins > splitting.MIN_VALUE_NODE_BINS))[
        columns[segments]
    ]
    gains *= COLUMN_TRUST[columns[segments]]
    cells = np.argsort(-gains)[: min(settings.single_values, (gains > MIN_VALUE_SPLIT_GAIN).sum())]
    bins = starts[0] + cells - starts[segments[cells]]
    masks = pack_masks(request.cell_maps[segments[cells]] == bins[:, None])
    nodes = state.list_probes(request.queue_indexes).select_nodes(probe_indexes[cells].repeat(2))
    splitting._add_conditions(
        nodes, columns[segments[cells]].repeat(2), np.stack([masks, ~masks], 1)
    )
    pair_masses = np.c_[masses[cells], totals[1, cells] - masses[cells]].clip(1e-9)
    values = np.c_[residuals[cells], -residuals[cells]] / (pair_masses + sums.ridge)
    nodes.priorities[::2], nodes.priorities[1::2] = gains[cells], 0
    nodes.shares[:], nodes.proposed_values[:] = (
        pair_masses.ravel() / sums.total_mass,
        values.ravel().clip(-2, 2),
    )
    return join_candidates([children, nodes])


def remove_column_gains(nodes):
    return msgspec.structs.replace(nodes, column_gains=nodes.column_gains[:, :0])


def measure_quality(test_rows):
    """Return the AUC, the recall at 0.1%, and the mean recall from 0.05% to 0.2%."""
    fraud, legitimate = (np.sort(rows.scores) for rows in test_rows)
    shares = 1 - legitimate.searchsorted(fraud) / len(legitimate)
    recalls = [(shares <= limit).mean() for limit in np.geomspace(0.0005, 0.002, 9)]
    return 1 - shares.mean(), (shares <= 0.001 + 1e-12).mean(), np.mean(recalls)


def solve_conjugate_gradients(multiply_vector, target, iteration_count=40):
    solution, residual, direction = np.zeros_like(target), target.copy(), target.copy()
    for _ in range(iteration_count):
        if (square := residual @ residual) <= 1e-6 * (target @ target):
            break
        product = multiply_vector(direction)
        step = square / (direction @ product)
        solution, residual = solution + step * direction, residual - step * product
        direction = residual + residual @ residual / square * direction
    return solution


class RuleStage:
    def __init__(self, settings, state, members, step, test):
        apply_constants(settings)
        self.settings, self.state = settings, state
        self.members, self.step, self.test = members, step, test
        self.generator, state.seed = np.random.default_rng(settings.seed), settings.seed
        self.member_counts, self.step_counts = (np.array([*map(len, x)]) for x in (members, step))
        useful_count = count_useful_rows(self.member_counts[0], 0.36)
        self.member_share = share = useful_count / (useful_count + self.step_counts[0])
        self.row_counts = 1 / (share**2 / self.member_counts + (1 - share) ** 2 / self.step_counts)
        rates = compute_growth_rates(self.row_counts[0])
        self.rates = rates._replace(
            joint_rate=settings.joint_rate or rates.joint_rate,
            learning_rate=settings.rate or rates.learning_rate,
            probe_split_count=settings.probe_splits or rates.probe_split_count,
        )
        self.confirmations = np.zeros((2, 256))
        self.value_probe_counts = np.zeros((len(state.last_bins), 256))
        if settings.value_priority:
            splitting.create_value_nodes = self.draw_value_nodes
        self.word_count, self.round_count, self.network_weight = 0, 0, 1.0
        self.rules, self.values = Candidates.create_roots(0, 0), np.empty(0)
        self.refit_rounds = np.empty(0)  # By rule: the round that last measured it.
        self.leader_seconds = 0.0

    def create_request(self, state):
        samples = [
            rows.draw_scores(count, self.generator)
            for rows, count in zip(self.members, (16_384, 49_152), strict=True)
        ]
        limit = np.quantile(self.step[0].scores, 0.9)
        samples[0] = hide_scores(samples[0], limit, self.generator)
        classes = np.repeat([0, 1], [*map(len, samples)])
        weights = 1 / np.bincount(classes)[classes]
        histograms = compute_histograms(np.concatenate(samples).astype(float), weights, classes)
        settings, totals = self.settings, state.column_totals
        if settings.trust_columns:
            totals = totals * COLUMN_TRUST[: len(totals)] ** 2
        state = msgspec.structs.replace(state, column_totals=totals)
        request = planning.create_request(state, histograms, tuple(self.row_counts))
        norm_limit = request.norm_limit * settings.norm_factor
        return msgspec.structs.replace(request, norm_limit=norm_limit)

    def draw_value_nodes(self, state, request, sums, generator):
        """Draw nodes of one value each from all category columns, by mass and by earlier gains."""
        is_large = ~state.is_ordered & (state.last_bins > splitting.MIN_VALUE_NODE_BINS)
        columns, weights = (
            np.flatnonzero(is_large & state.is_splittable),
            self.weigh_step_rows(request),
        )
        bins = np.concatenate([rows.blocks[:, columns] for rows in self.step]).swapaxes(0, 1)
        shares = np.array([np.bincount(item.ravel(), weights, 256) for item in bins]) + 1e-4
        chances = shares**0.5 / (1 + self.value_probe_counts[columns]) ** 2
        chances *= np.sqrt(state.column_totals[columns, None] / state.column_totals.mean()) + 0.2
        chances *= COLUMN_TRUST[columns, None] ** self.settings.trust_columns
        chances[(np.arange(256) > state.last_bins[columns, None]) | (shares > 0.2)] = 1e-30
        order = planning.draw_order(chances.ravel(), generator)[: self.settings.value_nodes]
        indexes, bins = np.divmod(order, 256)
        self.value_probe_counts[columns[indexes], bins] += 1
        nodes = Candidates.create_roots(len(order), len(state.last_bins))
        masks = pack_masks(np.arange(256) == bins[:, None])
        splitting._add_conditions(nodes, columns[indexes].astype(np.int16), masks)
        nodes.priorities[:] = (
            self.settings.value_priority * np.append(state.leaves.priorities, 1).mean()
        )
        nodes.shares[:] = shares[indexes, bins]
        return nodes

    def count_words(self, request):
        """Without `overlap_scale`, a leaf needs no odd coordinate."""
        return request.length - len(request.proposed_values) * (not self.settings.overlap_scale)

    def compute_means(self, request, class_rows):
        return np.array([
            rows.compute_sums(
                request, rows.sample_coefficients(request, index, self.generator),
                self.settings.overlap_scale,
            ) / len(rows)
            for index, rows in enumerate(class_rows)
        ])  # fmt: skip

    def compute_deviations(self, request):
        multipliers = compute_noise_multipliers(request, self.step, self.member_counts)
        multipliers = np.hypot(multipliers, 0.36 * (ROUNDING_NOISE_FACTOR**2 - 1) ** 0.5)
        return self.settings.noise * multipliers * request.max_row_norms / self.member_counts

    def collect_sums(self, request):
        deviations, share = self.compute_deviations(request), self.member_share
        means = self.compute_means(request, self.members)
        means += deviations[:, None] * self.generator.standard_normal(means.shape)
        means = share * means + (1 - share) * self.compute_means(request, self.step)
        self.word_count += self.count_words(request)
        deviations = tuple(share * deviations * self.row_counts)
        return grower.open_sums(request, means * self.row_counts[:, None], deviations)

    def grow_initial_nodes(self, state):
        totals = 3 * self.step_counts[0] / self.row_counts[0] * self.row_counts
        for _ in range(round(self.rates.initial_level_count)):
            request = self.create_request(state)
            means = self.compute_means(request, self.step)
            deviations = 0.36 * np.array(request.max_row_norms) / self.step_counts
            means += deviations[:, None] * self.generator.standard_normal(means.shape)
            sums = grower.open_sums(request, means * totals[:, None], tuple(deviations * totals))
            grower.grow_nodes(state, request, sums, self.rates, self.generator)

    def weigh_step_rows(self, request):
        """Return each padded step row's share of the curvature, in a sample by coefficient."""
        parts = []
        if power := self.settings.curvature_power:
            rates = np.array([*map(len, self.step)]) / self.row_counts
            table = (rates @ (1 / (request.tables + 1e-6))) ** -power
            parts = [rows.pad_values(interpolate_table(table, rows.scores)) for rows in self.step]
        for rows, table in zip(self.step * (not power), request.tables, strict=False):
            weights = interpolate_table(table, rows.scores) + 1e-9
            count = min(leaf_values.CORRELATION_ROW_COUNT, len(rows) - 1)
            chances = leaf_values.compute_inclusion_probabilities(weights, count)
            is_drawn = self.generator.random(len(rows)) < chances
            parts.append(rows.pad_values(is_drawn * weights / chances / weights.sum()))
        weights = np.concatenate(parts)
        return weights / weights.sum()

    def compute_values(self, request, sums):
        """`compute_leaf_values`, by conjugate gradients and without a dense matrix."""
        end = 2 * len(request.proposed_values)
        residuals, masses = sums.residuals[:end:2], sums.masses[:end:2].clip(1e-9)
        noise_variances = sums.noise_variances[: len(masses)]
        complements = (1 - masses / sums.total_mass).clip(0.4, 1)
        variances = request.dispersion * masses * complements + noise_variances
        shrinkages = (1 - variances / (residuals**2 + 1e-9)).clip(0)
        shrinkages *= (1 - 4 * noise_variances / masses**2).clip(0)
        kept, values = np.flatnonzero(shrinkages), np.zeros(len(masses))
        curvatures = (masses * complements + sums.ridge)[kept]
        steps = ((shrinkages * residuals)[kept] / curvatures).clip(-2, 2)
        matrix = MatchMatrix(self.step, request.leaves.select_nodes(kept))
        weights = self.weigh_step_rows(request)
        if self.settings.solver == "covariances":
            arguments = residuals[kept], masses[kept], curvatures, shrinkages[kept], sums.total_mass
            values[kept] = self.solve_covariances(matrix, weights, *arguments)
            return values.clip(-2, 2)
        shares = matrix.sum_weights(weights)
        deviations = np.sqrt(shares * (1 - shares).clip(0) + weights @ weights / 2)
        diagonal = self.rates.joint_rate / self.rates.learning_rate
        diagonal -= shares * (1 - shares) / deviations**2

        def multiply_vector(vector):
            changes = matrix.multiply_values(vector / deviations)
            changes = weights * (changes - weights @ changes / weights.sum())
            return matrix.sum_weights(changes) / deviations + diagonal * vector

        roots = np.sqrt(curvatures)
        solution = solve_conjugate_gradients(multiply_vector, roots * steps)
        values[kept] = self.rates.joint_rate * solution / roots
        return values.clip(-2, 2)

    def solve_covariances(self, matrix, weights, residuals, masses, curvatures, shrinkages, total):
        """Keep the step rows' covariances unscaled, so that dependent leaves stay dependent.

        The members' curvatures and the shrinkages enter only the diagonal.
        """
        if self.settings.raking:
            counts = matrix.multiply_values(masses**-0.5) + 1e-9
        for _ in range(self.settings.raking):
            prior = weights @ weights
            errors = np.log((masses / total + prior) / (matrix.sum_weights(weights) + prior))
            weights = weights * np.exp(2 * matrix.multiply_values(errors * masses**-0.5) / counts)
            weights /= weights.sum()
        shares, roots = matrix.sum_weights(weights), np.sqrt(curvatures)
        sampled_ratios = (total * shares * (1 - shares) / curvatures).clip(max=1)
        diagonal = self.rates.joint_rate / self.rates.learning_rate / shrinkages - sampled_ratios

        def multiply_vector(vector):
            changes = matrix.multiply_values(vector / roots)
            changes = total * weights * (changes - weights @ changes)
            return matrix.sum_weights(changes) / roots + diagonal * vector

        solution = solve_conjugate_gradients(multiply_vector, residuals / roots)
        return self.rates.joint_rate * solution / roots

    def add_rules(self, nodes, values, weight_change=0.0):
        nodes, values = nodes.select_nodes(values != 0), values[values != 0]
        self.network_weight += weight_change
        for rows in (*self.members, *self.step, *self.test):
            rows.add_rules(nodes, values, weight_change)

    def compute_weight_change(self):
        settings = self.settings
        is_decaying = 0 < self.round_count <= settings.decay_rounds
        return is_decaying * (settings.network_weight - 1) / max(settings.decay_rounds, 1)

    def plan_round(self, state, refit_indexes):
        """Return a request whose last leaves are the rules with `refit_indexes`."""
        leaves, old_rules = state.leaves, self.rules.select_nodes(refit_indexes)
        old_rules.proposed_values[:] = 0
        state.leaves = join_candidates([remove_column_gains(leaves), old_rules])
        planning.MAX_LENGTH = self.settings.words + 2 * len(old_rules)
        planning.MAX_LENGTH += len(leaves) * (not self.settings.overlap_scale)
        request = self.create_request(state)
        state.leaves = leaves
        return request

    def select_refit_rules(self):
        count = self.settings.refit_count * (self.round_count >= self.settings.refit_start)
        keys = self.refit_rounds + self.generator.random(len(self.values))
        return np.sort(keys.argsort()[:count])

    def update_rules(self, leaves, refit_indexes, sums, values):
        count, all_count = len(leaves), len(values)
        shares = (sums.masses[: 2 * all_count : 2] / sums.total_mass).clip(1e-6, 1)
        self.values[refit_indexes] += values[count:]
        self.rules.shares[refit_indexes] = shares[count:]
        self.refit_rounds[refit_indexes] = self.round_count
        kept = np.flatnonzero(values[:count])
        new_rules = remove_column_gains(leaves).select_nodes(kept)
        new_rules.shares[:] = shares[kept]
        self.rules = join_candidates([self.rules, new_rules])
        self.values = np.append(self.values, values[kept])
        self.refit_rounds = np.append(self.refit_rounds, np.full(len(kept), self.round_count))

    def update_trust(self, leaves, sums):
        """Average each column's ratios of measured to proposed splits, relative to all columns."""
        residuals, masses = (array[: 2 * len(leaves) : 2].reshape(-1, 2) for array in sums[:2])
        masses, proposed = (
            masses.clip(0) + sums.ridge,
            np.diff(leaves.proposed_values.reshape(-1, 2))[:, 0],
        )
        measured = np.diff(residuals / masses)[:, 0]
        depths = (leaves.masks[::2] != leaves.masks[1::2]).any(axis=2).argmax(axis=1)
        columns = leaves.columns[::2][np.arange(len(depths)), depths]
        ratios = (measured / np.where(proposed, proposed, 1)).clip(-0.5, 1.5)
        self.confirmations *= 0.7
        self.confirmations += np.bincount(columns, ratios, 256), np.bincount(columns, minlength=256)
        mean = self.confirmations[0].sum() / self.confirmations[1].sum()
        ratios = (self.confirmations[0] / mean + 10) / (self.confirmations[1] + 10)
        COLUMN_TRUST[:] = ratios.clip(0.2, 1.3) ** self.settings.trust_power

    def run_round(self):
        state, refit_indexes, settings = self.state, self.select_refit_rules(), self.settings
        request = self.plan_round(state, refit_indexes)
        sums, start = self.collect_sums(request), time.process_time()
        values = self.compute_values(request, sums)
        self.split_gain = values @ sums.residuals[: 2 * len(values) : 2] + 1e-9
        self.update_rules(state.leaves, refit_indexes, sums, values)
        state.gains.append(grower._compute_gain(request, sums))
        if settings.trust_power and len(state.leaves):
            self.update_trust(state.leaves, sums)
        grower.grow_nodes(state, request, sums, self.rates, self.generator)
        state.round_index += 1
        self.leader_seconds += time.process_time() - start
        self.add_rules(request.leaves, values, self.compute_weight_change())
        if settings.momentum:
            indexes = np.flatnonzero(self.refit_rounds == self.round_count - 1)
            changes = settings.momentum * self.values[indexes]
            self.values[indexes] += changes
            self.add_rules(self.rules.select_nodes(indexes).create_nodes(), changes)
        self.round_count += 1

    def run_rounds(self, target=(0.9453, 0.411)):
        curve, start = [], time.process_time()
        for index in range(1, self.settings.rounds + 1):
            self.run_round()
            curve.append((*measure_quality(self.test), self.word_count))
            if index % self.settings.report_interval == 0 or index == self.settings.rounds:
                print(
                    f"round {index:3}",
                    "auc {:.5f} recall {:.4f} mean_recall {:.4f} words {:8}".format(*curve[-1]),
                    f"rules {len(self.values):6}",
                    f"cpu {time.process_time() - start:.0f} leader {self.leader_seconds:.1f}",
                    flush=True,
                )  # fmt: skip
        for auc, recall in target, (0.9478, 0.433):
            is_below = [item[0] < auc - 5e-5 or item[1] < recall - 5e-4 for item in curve]
            index = max(np.flatnonzero(is_below), default=-1) + 1
            if index < len(curve):
                print(f"stays at {auc}/{recall} from round {index + 1}, words {curve[index][3]}")


def load_cache(directory, network="final"):
    metadata = pickle.loads((directory / "metadata.pickle").read_bytes())

    def load_rows(name):
        scores = np.load(directory / f"{name}_scores.npy", mmap_mode="r")
        scores = 0 * scores[0] if network == "none" else scores[metadata["versions"].index(network)]
        return BinnedRows(np.load(directory / f"{name}_blocks.npy", mmap_mode="r"), scores)

    state = decode_state(metadata["growth"])
    state.leaves = state.queue = Candidates.create_roots(0, len(state.last_bins))
    state.column_totals[:] = 1
    groups = [[load_rows(f"{name}{i}") for i in range(2)] for name in ("members", "step", "test")]
    for rows, counts, sizes in zip(
        groups[0], metadata["row_counts"].T, metadata["sample_sizes"].T, strict=False
    ):
        rows.set_weights((counts / sizes.clip(1)).repeat(sizes))
    return metadata, state, groups
