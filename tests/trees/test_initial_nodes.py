import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.scores import compute_histograms
from fedauc.masking.required_noise import NOISE_MULTIPLIER
from fedauc.trees.ensemble import join_ensembles
from fedauc.trees.grower import apply_sums, plan_round, start_growth
from fedauc.trees.growth_rates import FRAUD_ROW_COUNTS
from fedauc.trees.initial_nodes import grow_initial_nodes
from fedauc.trees.state import decode_state
from fedauc.trees.sums import compute_mean_vector
from testing.boosting import RULE_FEATURES
from tests.trees.support import create_scored_rows, draw_classes

SMALL_COUNTS, LARGE_COUNTS = ((count, 3 * count) for count in FRAUD_ROW_COUNTS)


class Stage:
    def __init__(self, seed, features=RULE_FEATURES[:3]):
        step_rows = draw_classes(seed)[0]
        self.state, self.ensemble, *_ = start_growth(features, step_rows, 0)
        self.step_rows = [create_scored_rows(rows, self.ensemble) for rows in step_rows]
        self.histograms = np.array(
            [
                compute_histograms(rows.scores, np.full(len(rows), 1 / len(rows)), np.array(0))[0]
                for rows in self.step_rows
            ]
        )

    def grow_nodes(self, state=None, row_counts=LARGE_COUNTS, multiplier=NOISE_MULTIPLIER):
        arguments = self.histograms, row_counts, self.step_rows, multiplier
        return grow_initial_nodes(state or self.state, *arguments)

    def run_round(self, state):
        request, generator = (
            plan_round(state, self.histograms, LARGE_COUNTS),
            np.random.default_rng(0),
        )
        classes = [create_scored_rows(rows, self.ensemble) for rows in draw_classes(8)[0]]
        means = [compute_mean_vector(request, rows, i, generator) for i, rows in enumerate(classes)]
        return apply_sums(state, request, self.step_rows, np.array(means), LARGE_COUNTS)

    def measure_auc(self, increment):
        ensemble = join_ensembles([self.ensemble, increment])
        return compute_metrics(*map(ensemble.compute_scores, *draw_classes(9))).auc


@pytest.mark.parametrize("seed", range(3))
def test_first_round_of_a_large_job_adds_rules_with_two_conditions(seed):
    stage = Stage(seed)
    plain, grown = (stage.run_round(state).increment for state in (stage.state, stage.grow_nodes()))
    assert stage.measure_auc(grown) > stage.measure_auc(plain) + 0.03
    assert grown.nodes.get_depths().max() == 2


def test_initial_nodes_do_not_count_as_rounds():
    state = decode_state(Stage(0).grow_nodes())
    assert len(state.leaves) and (state.round_index, state.gains) == (0, [])


def test_only_a_large_job_with_all_columns_and_no_node_grows_nodes():
    stage, uncounted = Stage(0), Stage(0, RULE_FEATURES)
    assert stage.grow_nodes(row_counts=SMALL_COUNTS) == stage.state
    assert uncounted.grow_nodes() == uncounted.state
    for state in stage.grow_nodes(), stage.run_round(stage.state).state:
        assert stage.grow_nodes(state) == state


def test_proposed_values_have_noise_that_the_seed_does_not_determine():
    stage = Stage(0)

    def get_values(multiplier):
        return decode_state(stage.grow_nodes(multiplier=multiplier)).leaves.proposed_values[:8]

    assert (get_values(NOISE_MULTIPLIER) == get_values(NOISE_MULTIPLIER)).all()
    assert (get_values(NOISE_MULTIPLIER) != get_values(NOISE_MULTIPLIER * (1 + 1e-12))).any()
