"""Run the rule rounds on a cache of prepare_cache.py.

    python run_rules.py CACHE_DIRECTORY [PRESET ...] [KEY=VALUE ...]

The keys are the fields of `VariantSettings`, and the presets are `rule_rounds.PRESETS`. This module
also has the variants with two requests in flight, and with a sample of the members.
"""

import copy
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from binned_rows import MatchMatrix
from linear_rules import LinearSettings, LinearStage
from rule_rounds import RuleStage, load_cache, measure_quality, parse_settings

from fedauc.algorithms.sampling import compute_inclusion_probabilities, draw_systematic_sample
from fedauc.trees import grower


@dataclass
class VariantSettings(LinearSettings):
    in_flight: int = 1
    correction: float = 1.0  # The share of the pending step's predicted effect to subtract.
    terms: int = 0  # The terms that answer the probes in one round, or 0 for all.
    weight_limit: float = 1.0  # Of a sampled term's inverse probability.
    fraud_term_share: float = 0.35
    counts_weights: int = 1  # Diagnostic: if 0, the noise ignores the weights.
    equal_members: int = 0  # If set, the rows are divided again among so many equal members.
    samples_leaves: int = 0  # If 1, the leaves also come from the sample.


class StaleStage(RuleStage):
    """Two growers alternate. Each request's sums lack the step of the round before it."""

    def run_round(self):
        no_indexes = np.empty(0, int)
        if not self.round_count:
            self.states = [self.state, copy.deepcopy(self.state)]
            self.states[1].seed += 1000
            self.states[1].column_totals = self.state.column_totals
            self.states[1].leaves = self.state.leaves.select_nodes(no_indexes)
            self.pending, self.next_round = None, self.start_round(self.state)
        (request, sums), state = self.next_round, self.states[self.round_count % 2]
        self.next_round = self.start_round(self.states[1 - self.round_count % 2])
        if self.pending is not None and self.settings.correction:
            self.subtract_pending_step(request, sums)
        values = self.compute_values(request, sums) if len(state.leaves) else np.empty(0)
        self.update_rules(state.leaves, no_indexes, sums, values)
        state.gains.append(grower._compute_gain(request, sums))
        grower.grow_nodes(state, request, sums, self.rates, self.generator)
        state.round_index += 1
        old_scores = np.concatenate([rows.padded_scores for rows in self.step])
        self.add_rules(request.leaves, values, self.compute_weight_change())
        self.pending = np.concatenate([rows.padded_scores for rows in self.step]) - old_scores
        self.round_count += 1

    def start_round(self, state):
        request = self.plan_round(state, np.empty(0, int))
        return request, self.collect_sums(request)

    def subtract_pending_step(self, request, sums):
        """A leaf's residual falls by its mass times its step rows' mean score change."""
        matrix, weights = MatchMatrix(self.step, request.leaves), self.weigh_step_rows(request)
        changes = matrix.sum_weights(weights * (self.pending - weights @ self.pending))
        changes /= matrix.sum_weights(weights) + 2 * weights @ weights
        leaves = slice(0, 2 * len(changes), 2)
        sums.residuals[leaves] -= self.settings.correction * sums.masses[leaves].clip(0) * changes


class StaleLinearStage(LinearStage):
    """Split rounds and linear rounds alternate, and the members' scores are one round old."""

    pending, member_changes = None, (0, 0)

    def compute_values(self, request, sums):
        if self.pending is not None and self.settings.correction:
            StaleStage.subtract_pending_step(self, request, sums)
        return super().compute_values(request, sums)

    def run_round(self):
        old_scores = [rows.padded_scores.copy() for rows in (*self.members, *self.step)]
        super().run_round()
        if self.total_round_count < self.settings.linear_start:
            return
        changes = [
            rows.padded_scores - old
            for rows, old in zip((*self.members, *self.step), old_scores, strict=False)
        ]
        for rows, old, change in zip(self.members, old_scores, self.member_changes, strict=False):
            rows.padded_scores[:] = old + change
        self.member_changes, self.pending = changes[:2], np.concatenate(changes[2:])


class SampledStage(LinearStage):
    """All members answer the leaves, and a sample of the terms answers the probes.

    A term's probability is proportional to its rows. Its weight is the inverse, up to
    `weight_limit`. The noise follows the largest norm of one row's leaves and probes together.
    """

    def set_members(self, row_counts, sample_sizes):
        settings, self.sample_sizes, self.chances = self.settings, sample_sizes.T, []
        shares = settings.fraud_term_share, 1 - settings.fraud_term_share
        for counts, share in zip(row_counts.T, shares, strict=False):
            chances = compute_inclusion_probabilities(counts + 1e-9, round(share * settings.terms))
            self.chances.append(chances)
            print(
                f"terms {(counts > 0).sum()} certain {(chances > 0.999).sum()} "
                f"sampled share of the rows {counts @ chances / counts.sum():.3f}"
            )

    def draw_factors(self, class_index, weights):
        """Return each row's factor. The leader knows the class's total from the leaves."""
        settings, chances = self.settings, self.chances[class_index]
        order, factors = self.generator.permutation(len(chances)), np.zeros(len(chances))
        drawn = order[draw_systematic_sample(chances[order].cumsum(), self.generator)]
        factors[drawn] = (1 / chances[drawn]).clip(max=settings.weight_limit)
        factors = self.members[class_index].pad_values(
            factors.repeat(self.sample_sizes[class_index])
        )
        coverage = (weights * factors).sum() / weights.sum()
        self.max_factors[class_index] = (
            settings.weight_limit / coverage if settings.counts_weights else 1
        )
        return factors / coverage

    def collect_sums(self, request):
        settings, end = self.settings, 2 * len(request.proposed_values)
        leaf_scales = request.scales[: end // 2].astype(float)
        leaf_square = (leaf_scales**2 * (leaf_scales / settings.leaf_scale) ** -4).sum()
        leaf_norm = min(settings.norm_factor * leaf_square**0.5, 0.95 * request.norm_limit) + 1e-6
        probe_norm = (request.norm_limit**2 - leaf_norm**2) ** 0.5
        means, norms = np.zeros((2, request.length)), np.zeros(2)
        for index, rows in enumerate(self.members):
            weights = rows.sample_coefficients(request, index, self.generator)
            factors = self.draw_factors(index, weights)
            leaf_factors = factors if settings.samples_leaves else np.float32(1)
            for part, part_factors, norm in (
                ("leaves", leaf_factors, leaf_norm),
                ("probes", factors, probe_norm),
            ):
                means[index] += rows.compute_sums(
                    request, weights * part_factors, 0, part, norm
                ) / len(rows)
            max_factor = self.max_factors[index]
            norms[index] = np.hypot(
                leaf_norm * (max_factor if settings.samples_leaves else 1), probe_norm * max_factor
            )
        deviations = self.compute_deviations(request) * norms / request.norm_limit
        means += deviations[:, None] * self.generator.standard_normal(means.shape)
        share = self.member_share
        means = share * means + (1 - share) * self.compute_means(request, self.step)
        self.word_count += self.count_words(request)
        self.leaf_word_count = getattr(self, "leaf_word_count", 0) + end // 2
        deviations = tuple(share * deviations * self.row_counts)
        return grower.open_sums(request, means * self.row_counts[:, None], deviations)


def main():
    settings = parse_settings(sys.argv[2:], VariantSettings())
    metadata, state, groups = load_cache(Path(sys.argv[1]), settings.network)
    stage_type = SampledStage if settings.terms else LinearStage
    if settings.in_flight > 1:
        stage_type = StaleLinearStage if settings.linear_start < settings.rounds else StaleStage
    stage = stage_type(settings, state, *groups)
    print(*sys.argv[2:], "| start {:.5f} {:.4f} {:.4f}".format(*measure_quality(stage.test)))
    if count := settings.equal_members:
        sizes = np.array(
            [np.diff(np.linspace(0, len(rows), count + 1).astype(int)) for rows in groups[0]]
        )
        metadata["row_counts"] = metadata["sample_sizes"] = sizes.T
    if settings.terms:
        stage.set_members(metadata["row_counts"], metadata["sample_sizes"])
    stage.grow_initial_nodes(state)
    stage.run_rounds()
    print(
        "leaf words",
        getattr(stage, "leaf_word_count", 0),
        "linear rules",
        len(getattr(stage, "linear_nodes", ())),
    )


if __name__ == "__main__":
    main()
