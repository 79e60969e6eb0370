"""Rounds in which each of a few hundred nodes gets a linear function of the columns' bins.

Every word of such a round sets a weight. In an ordinary round, about one word in 25 does.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
import zstandard
from binned_rows import BLOCK_ROWS, MatchMatrix, call_kernel
from rule_rounds import COLUMN_TRUST, RuleStage, Settings, remove_column_gains
from scipy.special import ndtri

from fedauc.trees.planning import draw_order
from fedauc.trees.state import join_candidates

INPUT_COUNT, INPUT_UNIT = 128, 32


@dataclass
class LinearSettings(Settings):
    linear_start: int = 1_000_000  # The index of the first linear round.
    linear_period: int = 2  # One of this many rounds is linear.
    linear_min_gain: float = 0.0  # Of the last split round's gain. Below it, the period doubles.
    linear_unit: float = 0.0  # If set, weights are rounded to its multiples.
    linear_value_share: float = 0.4  # Of the nodes. The others are earlier rules.
    linear_rate: float = 0.9
    linear_damping: float = 1.0
    linear_ridge: float = 0.3
    linear_max_share: float = 0.15
    linear_min_trust: float = 0.0
    linear_min_share: float = 0.001


class LinearStage(RuleStage):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.total_round_count, self.tables, self.ordered_count = 0, [], 0
        self.period, self.next_linear_index = (
            self.settings.linear_period,
            self.settings.linear_start,
        )
        self.max_factors = np.ones(2)  # By class: the largest of `draw_factors`.
        self.linear_counts = np.zeros_like(self.value_probe_counts)
        self.linear_nodes, self.linear_matrix = self.rules, np.empty((0, INPUT_COUNT), np.float32)

    def create_tables(self):
        """The inputs are 1, each ordered column's normal scores, and frequent small categories."""
        state, weights = self.state, self.weigh_step_rows(self.create_request(self.state))
        bins = np.concatenate([rows.blocks for rows in self.step]).swapaxes(0, 1)
        ordered, indicators = [(0, np.ones(256))], []
        for column in np.flatnonzero(state.is_splittable):
            shares = np.bincount(bins[column].ravel(), weights, 256)
            if state.is_ordered[column]:
                present = shares[:255] / max(shares[:255].sum(), 1e-9)
                table = ndtri((present.cumsum() - present / 2).clip(1e-3, 1 - 1e-3))
                ordered.append((column, np.append(table - table @ present, 0)))
            elif state.last_bins[column] <= 32:
                indicators += [
                    (shares[b], column, 2.0 * (np.arange(256) == b))
                    for b in np.argsort(-shares)[1:32]
                ]
        indicators = [
            item[1:] for item in sorted(indicators, key=lambda item: -item[0]) if item[0] > 0.002
        ]
        self.ordered_count, self.tables = len(ordered), (ordered + indicators)[:INPUT_COUNT]

    def create_inputs(self):
        tables, self.input_count = self.tables, len(self.tables)
        for rows in (*self.members, *self.step, *self.test):
            rows.inputs = np.zeros((len(rows.blocks), BLOCK_ROWS, INPUT_COUNT), np.int8)
            rows.input_squares = np.zeros((len(rows.blocks), BLOCK_ROWS), np.float32)
            for start in range(0, len(rows.blocks), 32):
                blocks = np.asarray(rows.blocks[start : start + 32])
                values = np.array([t.astype(np.float32).take(blocks[:, c]) for c, t in tables])
                rows.input_squares[start : start + 32] = np.einsum("fbr,fbr->br", values, values)
                values = np.rint(values * INPUT_UNIT).astype(np.int8)
                rows.inputs[start : start + 32, :, : len(tables)] = values.transpose(1, 2, 0)

    def draw_linear_nodes(self, request):
        settings, count = self.settings, self.settings.words // self.input_count
        value_count, counts = round(count * settings.linear_value_share), self.value_probe_counts
        self.value_probe_counts, old_count = self.linear_counts, settings.value_nodes
        settings.value_nodes = value_count
        values = self.draw_value_nodes(self.state, request, None, self.generator)
        self.value_probe_counts, settings.value_nodes = counts, old_count
        shares = self.rules.shares
        is_usable = (shares > settings.linear_min_share) & (shares < settings.linear_max_share)
        chances = is_usable * abs(self.values) * shares**0.5 + 1e-12
        rules = self.rules.select_nodes(draw_order(chances, self.generator)[: count - value_count])
        return join_candidates([remove_column_gains(values), rules])

    def draw_factors(self, class_index, weights):
        return np.float32(1)

    def sum_inputs(self, class_rows, request, nodes, scales):
        means = np.zeros((2, len(nodes), INPUT_COUNT), np.float32)
        for index, rows in enumerate(class_rows):
            weights = rows.sample_coefficients(request, index, self.generator)
            if class_rows is self.members:
                weights *= self.draw_factors(index, weights)
            arguments = rows.inputs, means[index], 0, weights, scales**2, rows.input_squares
            call_kernel(
                "run_linear_rules",
                rows.blocks,
                *rows.blocks.shape[:2],
                nodes,
                *arguments,
                request.norm_limit,
            )
            means[index] /= len(rows)
        return means[..., : self.input_count].astype(float)

    def run_linear_round(self):
        if not self.tables:
            self.create_tables()
            self.create_inputs()
        settings, request, count = (
            self.settings,
            self.create_request(self.state),
            self.ordered_count,
        )
        candidates = self.draw_linear_nodes(request)
        nodes, scales = (
            candidates.create_nodes(),
            candidates.shares.clip(0.003, 1).astype(np.float32) ** -0.25,
        )
        square = self.step[0].input_squares.ravel()[: len(self.step[0])].mean()
        request = msgspec.structs.replace(
            request, norm_limit=float(candidates.shares @ scales**2 * square) ** 0.5
        )
        means, share = self.sum_inputs(self.members, request, nodes, scales), self.member_share
        deviations = (self.compute_deviations(request) * self.max_factors)[:, None] / scales
        means += deviations[..., None] * self.generator.standard_normal(means.shape)
        sums = share * means + (1 - share) * self.sum_inputs(self.step, request, nodes, scales)
        sums *= self.row_counts[:, None, None]
        self.word_count += sums[0].size
        noise_variances = np.square(deviations * self.row_counts[:, None]).sum(axis=0)
        sums *= (sums[:, :, 0].sum() / 2 / sums[:, :, 0].sum(axis=1))[:, None, None]
        residuals, moments = sums[0] - sums[1], sums.mean(axis=0)
        masses = moments[:, 0].clip(0) + 20
        centers = (moments / masses[:, None]).clip(-2, 2)
        gradients = (residuals - centers * residuals[:, :1])[:, 1:]
        is_trusted = COLUMN_TRUST[[column for column, _ in self.tables]] > settings.linear_min_trust
        gradients *= is_trusted[1:]

        weights = self.weigh_step_rows(request)
        inputs = np.concatenate([rows.inputs for rows in self.step]).reshape(-1, INPUT_COUNT)
        covariances = np.cov(inputs[:, 1:count].T / INPUT_UNIT, aweights=weights)
        eigenvalues, vectors = np.linalg.eigh(covariances)
        whitening = vectors / np.sqrt(eigenvalues + settings.linear_ridge) @ vectors.T
        indicator_variances = (centers * (2 - centers))[:, count:].clip(0)
        indicator_roots = np.sqrt(indicator_variances + settings.linear_ridge)
        gradients = np.c_[
            gradients[:, : count - 1] @ whitening, gradients[:, count - 1 :] / indicator_roots
        ]
        unit_variances = np.tile(np.diag(whitening @ covariances @ whitening), (len(nodes), 1))
        unit_noise = np.tile(np.diag(whitening @ whitening), (len(nodes), 1))
        variances = (
            request.dispersion
            * self.max_factors.mean()
            * masses[:, None]
            * np.c_[unit_variances, indicator_variances / indicator_roots**2]
        )
        variances += noise_variances[:, None] * np.c_[unit_noise, indicator_roots**-2]
        # Empirical Bayes: a weight's prior variance is a product of its node's and its input's.
        excesses = gradients**2 / variances - 1
        node_excesses, input_excesses = (
            excesses.mean(axis=1).clip(0),
            excesses.mean(axis=0).clip(0.02),
        )
        ratios = (
            0.75 * np.outer(node_excesses, input_excesses / input_excesses.mean())
            + 0.25 * excesses.clip(0) * (node_excesses > 0.2)[:, None]
        )
        gradients *= ratios / (1 + ratios)

        flags = MatchMatrix(self.step, nodes).flags.view(np.uint8)
        matches = (
            np.unpackbits(flags, axis=2, bitorder="little").swapaxes(0, 1).reshape(len(nodes), -1)
        )
        matches = matches * np.sqrt(weights)
        overlaps = (matches @ matches.T).astype(float)
        roots = np.sqrt(overlaps.diagonal() + weights @ weights)
        overlaps /= np.outer(roots, roots)
        np.fill_diagonal(overlaps, 1 + settings.linear_damping)
        steps = (
            settings.linear_rate
            * np.linalg.solve(overlaps, gradients / masses[:, None] ** 0.5)
            / masses[:, None] ** 0.5
        )
        gain_ratio = np.vdot(steps, gradients) / self.split_gain
        self.period = (
            settings.linear_period
            if gain_ratio >= settings.linear_min_gain
            else min(2 * self.period, 16)
        )
        if settings.linear_min_gain:
            print(f"gain_ratio {gain_ratio:.2f}")
        matrix = np.zeros((len(nodes), INPUT_COUNT), np.float32)
        matrix[:, 1 : self.input_count] = np.c_[
            steps[:, : count - 1] @ whitening, steps[:, count - 1 :] / indicator_roots
        ]
        matrix[:, : self.input_count] *= is_trusted
        if unit := settings.linear_unit:
            integers = np.rint(matrix / unit).clip(-127, 127).astype(np.int8)
            matrix = integers * np.float32(unit)
            print(
                f"weight_bytes {len(zstandard.compress(integers.tobytes()))}",
                f"nonzero {(integers != 0).mean():.2f}",
            )
        matrix[:, 0] = -(matrix[:, 1 : self.input_count] * centers[:, 1:]).sum(axis=1)
        candidates.priorities[:] = (steps**2).sum(axis=1) * masses  # For pruning.
        self.add_linear_rules(candidates.select_nodes(steps.any(axis=1)), matrix[steps.any(axis=1)])

    def add_linear_rules(self, candidates, matrix):
        self.linear_nodes = join_candidates([self.linear_nodes, candidates])
        self.linear_matrix, nodes = (
            np.concatenate([self.linear_matrix, matrix]),
            candidates.create_nodes(),
        )
        for rows in (*self.members, *self.step, *self.test):
            arguments = nodes, rows.inputs, matrix, rows.padded_scores, 0, 0, 0, 0.0
            call_kernel("run_linear_rules", rows.blocks, *rows.blocks.shape[:2], *arguments)

    def run_round(self):
        if self.total_round_count == self.next_linear_index:
            self.run_linear_round()
            self.next_linear_index += self.period
        else:
            super().run_round()
        self.total_round_count += 1
