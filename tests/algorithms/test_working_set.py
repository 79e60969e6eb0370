"""A working set computes what the full model computes with zeros for the other terms."""

from itertools import compress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.algorithms.factory import create_model, create_spec_model, list_used_columns
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.working_set import WorkingSet, find_used_terms
from fedauc.data.features.spec import (
    LOOKUP_INPUT_UNIT,
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
)

SETTINGS = ModelSettings(unit_count=5, head_size=3)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(term_set=st.sets(st.integers(0, 18)), has_lookup=st.booleans())
def test_scores_and_gradients_equal_those_of_the_full_model(term_set, has_lookup):
    model = create_model(SETTINGS, 7, (0, 2, 5), [(6, 10)] * has_lookup)
    working_set = WorkingSet(model, np.array(sorted(term_set), np.intp))
    generator = np.random.default_rng(0)
    weights = 0.3 * generator.standard_normal(working_set.model.parameter_count, np.float32)
    rows = generator.standard_normal((20, 7), np.float32)
    full_weights, coefficients = working_set.expand_coordinates(weights), rows[:, 0]
    assert find_used_terms(model, full_weights).tolist() == sorted(term_set)

    expected = model.compute_jacobian(full_weights, rows)
    actual = working_set.model.compute_jacobian(weights, rows)
    np.testing.assert_allclose(actual.scores, expected.scores, atol=1e-4)
    np.testing.assert_allclose(model.compute_scores(full_weights, rows), expected.scores, atol=1e-4)
    expected_gradient = working_set.select_coordinates(expected.sum_gradients(coefficients))
    np.testing.assert_allclose(actual.sum_gradients(coefficients), expected_gradient, atol=1e-4)


def test_used_columns_are_those_with_a_nonzero_term_or_lookup_weights():
    numeric = [NumericFeature(name, (0, 1, 2), (-1, 0, 1)) for name in ("amount", "age")]
    features = CategoricalFeature("channel", ("a", "b")), CategoricalFeature("shop", ("a",), ("b",))
    spec = FeatureSpec((*features, *numeric))
    model = create_spec_model(SETTINGS, spec)
    square_of_age = spec.input_width + 1
    working_set = WorkingSet(model, np.array([square_of_age]))
    weights = working_set.expand_coordinates(np.ones(working_set.model.parameter_count, np.float32))
    assert list_used_columns(SETTINGS, spec, weights.tobytes()) == ["shop", "age"]


@pytest.mark.parametrize("has_lookup_weights", [False, True])
@pytest.mark.parametrize("model_settings", [SETTINGS, ModelSettings(hidden_sizes=(4,))])
def test_used_columns_are_those_that_change_the_score(model_settings, has_lookup_weights):
    features = (
        CategoricalFeature("channel", ("a",), bucket_count=4),
        CategoricalFeature("shop", (), bucket_count=4),
    )
    spec = FeatureSpec(features, has_lookup_weights=has_lookup_weights)
    model = create_spec_model(model_settings, spec)
    weights = np.random.default_rng(0).standard_normal(model.parameter_count, np.float32)
    rows = np.float32([[0, 0, 0], [1, 0, 0], [0, 0, 3 * LOOKUP_INPUT_UNIT]])
    base, *scores = model.compute_scores(weights, rows)
    expected = list(compress(spec.column_names, abs(np.array(scores) - base) > 1e-6))
    assert list_used_columns(model_settings, spec, weights.tobytes()) == expected


@given(row_count=st.integers(1, 3), order=st.sampled_from("CF"))
@settings(derandomize=True, deadline=None)
def test_float64_weights_of_predictions_score_rows_of_any_memory_order(row_count, order):
    model = create_model(SETTINGS, 7, (0, 2, 5))
    weights, rows = model.initialize_weights(0), np.ones((row_count, 7), np.float32, order)
    scores = model.compute_scores(weights.astype(np.float64), rows)
    np.testing.assert_allclose(scores, model.compute_scores(weights, rows), atol=1e-5)
