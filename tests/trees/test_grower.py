from itertools import islice, pairwise

import numpy as np
import pytest

from fedauc.algorithms.metrics import compute_metrics
from fedauc.training.boosting.schedule import MIN_PROVEN_GAIN
from fedauc.trees.columns import list_plain_inputs
from fedauc.trees.ensemble import encode_ensemble
from fedauc.trees.grower import apply_sums
from fedauc.trees.growth_rates import RATES
from fedauc.trees.request import decode_request, encode_request
from fedauc.trees.selection import finish_ensemble
from fedauc.trees.sums import compute_mean_vector
from testing.boosting import RULE_FEATURES, draw_rule_rows, run_boosting
from tests.trees.support import ROW_COUNTS, create_scored_rows, draw_classes


def measure_auc(ensemble):
    return compute_metrics(*map(ensemble.compute_scores, *draw_classes(seed=9))).auc


@pytest.fixture(scope="module")
def rounds():
    return list(islice(run_boosting(RULE_FEATURES, *draw_classes(seed=0)), 30))


def test_boosting_finds_the_conjunctions(rounds):
    assert measure_auc(rounds[0].ensemble) < 0.75
    assert measure_auc(finish_ensemble(rounds[-1].ensemble)) > 0.93


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("noise_factor", [3, 30, 100, 3000])
def test_strong_noise_does_not_harm_the_network(noise_factor, seed):
    rounds = list(islice(run_boosting(RULE_FEATURES, *draw_classes(seed), noise_factor, seed), 30))
    assert measure_auc(rounds[-1].ensemble) > measure_auc(rounds[0].ensemble) - 0.01


def test_a_round_repeats_exactly_from_its_stored_inputs(rounds):
    class_rows, _ = draw_classes(seed=0)
    for previous, current in pairwise(rounds):
        request = decode_request(encode_request(current.request))
        step_rows = [create_scored_rows(rows, previous.ensemble) for rows in class_rows]
        growth = apply_sums(previous.growth.state, request, step_rows, current.means, ROW_COUNTS)
        assert growth.state == current.growth.state
        assert encode_ensemble(growth.increment) == encode_ensemble(current.growth.increment)


def test_one_row_stays_within_the_norm_limit(rounds):
    generator, ratios = np.random.default_rng(0), []
    for previous, current in list(pairwise(rounds))[::4]:
        for row in draw_rule_rows(40, True, seed=2):
            rows = create_scored_rows(row[None], previous.ensemble)
            for class_index, limit in enumerate(current.request.max_row_norms):
                vector = compute_mean_vector(current.request, rows, class_index, generator)
                ratios.append(np.linalg.norm(vector) / limit)
    assert 0.5 < max(ratios) <= 1 + 1e-5


def test_members_means_add_up_to_the_pooled_mean(rounds):
    request, ensemble = rounds[-1].request, rounds[-2].ensemble
    rows, generator = draw_rule_rows(4000, False, seed=3), np.random.default_rng(0)
    pooled, *members = (
        np.mean([compute_mean_vector(request, scored, 1, generator) for _ in range(50)], axis=0)
        for scored in (create_scored_rows(part, ensemble) for part in (rows, *np.split(rows, 8)))
    )
    assert np.linalg.norm(np.mean(members, axis=0) - pooled) < 0.03 * np.linalg.norm(pooled)


@pytest.mark.parametrize(("input_width", "scale"), [(1, 0), (2, 1), (1000, 1)])
def test_uninformative_columns_give_finite_scores_within_the_length_limit(input_width, scale):
    generator = np.random.default_rng(0)
    class_rows = scale * generator.standard_normal((2, 200, input_width), np.float32)
    scores = np.zeros((2, 200), np.float32)
    rounds = list(islice(run_boosting(list_plain_inputs(input_width), class_rows, scores), 10))
    assert max(item.request.length for item in rounds) <= RATES[0].max_length
    assert np.isfinite(rounds[-1].ensemble.compute_scores(class_rows[0], scores[0])).all()


def test_only_a_signal_gives_a_gain(rounds):
    class_rows = [draw_rule_rows(count, False, seed) for seed, count in enumerate(ROW_COUNTS)]
    scores = [np.zeros(count, np.float32) for count in ROW_COUNTS]
    chance_rounds = islice(run_boosting(RULE_FEATURES, class_rows, scores), 12)
    assert sum(item.growth.gain or 0 for item in chance_rounds) < MIN_PROVEN_GAIN
    assert sum(item.growth.gain or 0 for item in rounds[:12]) > 10 * MIN_PROVEN_GAIN


def test_copies_of_a_column_do_not_make_the_steps_overshoot():
    generator = np.random.default_rng(0)
    class_rows = [generator.normal(mean, 1, (20_000, 1)).repeat(60, 1) for mean in (1, 0)]
    class_rows, scores = np.float32(class_rows), np.zeros((2, 20_000), np.float32)
    for item in islice(run_boosting(list_plain_inputs(60), class_rows, scores), 2, 8):
        metrics = compute_metrics(*map(item.ensemble.compute_scores, class_rows, scores))
        assert metrics.auc > 0.74  # The best possible is 0.76.
