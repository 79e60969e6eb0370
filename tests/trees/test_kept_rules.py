"""The kept rules give a row its parent's score, whatever columns the job has counted."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.trees import kept_rules
from fedauc.trees.binning import create_category_column
from fedauc.trees.columns import BIN_COUNT, NO_INPUT, FeatureInputs, NumericColumn
from fedauc.trees.ensemble import Ensemble, join_ensembles
from fedauc.trees.grower import start_growth
from fedauc.trees.kept_rules import has_level_edges, map_rules
from fedauc.trees.nodes import Nodes, pack_masks
from fedauc.trees.state import ColumnEdges, compute_checksum, decode_state

CODE_COUNT, RULE_COUNT = 500, 300
MERCHANT = FeatureInputs(lookup_input=1, lookup_size=CODE_COUNT)
AMOUNT = NumericColumn(0, NO_INPUT, np.linspace(-2, 2, 50, dtype=np.float32).tobytes())
NAMES = "frequency", "rate"
ROWS = np.c_[np.linspace(-2, 2, 1000), np.zeros(1000)].astype(np.float32)


def create_list_column(codes):
    bins = np.zeros(CODE_COUNT, np.uint8)
    bins[codes] = 1 + np.arange(len(codes))
    return create_category_column(MERCHANT, bins, is_ordered=False)


def draw_counted_columns(generator):
    columns = {
        name: create_category_column(MERCHANT, generator.integers(40, size=CODE_COUNT), True)
        for name in NAMES
    }
    return columns, {name: ColumnEdges([], compute_checksum(c)) for name, c in columns.items()}


def draw_parent(generator, columns):
    indexes = np.array([generator.permutation(len(columns))[:2] for _ in range(RULE_COUNT)])
    masks = pack_masks(generator.random((indexes.size, BIN_COUNT)) < 0.6)
    nodes = Nodes.from_depths(np.full(RULE_COUNT, 2), indexes.ravel(), masks)
    return Ensemble(0.8, tuple(columns), nodes, generator.normal(size=RULE_COUNT).astype("f4"))


def keep_rules(parent, parent_edges, columns, level_edges):
    """The first of `columns` is a digit column."""
    grower = decode_state(start_growth((), [np.zeros((1, 1), np.float32)] * 2, 0).state)
    grower = replace(grower, level_edges=level_edges, is_splittable=np.arange(len(columns)) > 0)
    rule_map, carried_columns = map_rules(parent, parent_edges, columns, grower, [ROWS, ROWS])
    first = Ensemble(1.0, (*columns, *carried_columns))
    return join_ensembles([first, rule_map.create_increment(parent)])


def compute_scores(ensemble, codes):
    amounts = np.random.default_rng(0).normal(size=len(codes))
    rows = np.c_[amounts, codes * LOOKUP_INPUT_UNIT].astype(np.float32)
    return ensemble.compute_scores(rows, rows[:, 0])


@pytest.mark.parametrize("seed", range(12))
def test_rules_follow_new_counts_and_new_positions_of_listed_values(seed):
    generator = np.random.default_rng(seed)
    (old, old_edges), (new, new_edges) = (draw_counted_columns(generator) for _ in range(2))
    old_codes, new_codes = (generator.permutation(120)[:80] for _ in range(2))
    old_names, new_names = ([n for n in NAMES if generator.random() < 0.7] for _ in range(2))
    fixed_columns = [AMOUNT, create_list_column(old_codes)]
    parent = draw_parent(generator, [*fixed_columns, *(old[name] for name in old_names)])
    digits = create_category_column(MERCHANT, np.arange(CODE_COUNT) % 7, is_ordered=False)
    has_list = seed % 3 > 0
    columns = [digits, *(new[name] for name in new_names), AMOUNT]
    columns += [create_list_column(new_codes)] * has_list
    level_edges = old_edges | {name: new_edges[name] for name in new_names}

    actual = keep_rules(parent, old_edges, columns, level_edges)
    recounted = [(new if name in new_names else old)[name] for name in old_names]
    expected = Ensemble(0.8, (*fixed_columns, *recounted), parent.nodes, 0.9 * parent.values)
    unlisted_codes = np.setdiff1d(old_codes, new_codes) if has_list else []
    codes = np.setdiff1d(np.arange(CODE_COUNT), unlisted_codes)
    np.testing.assert_allclose(compute_scores(actual, codes), compute_scores(expected, codes), 1e-5)


def test_only_the_rules_that_move_the_scores_most_are_kept(monkeypatch):
    monkeypatch.setattr(kept_rules, "MAX_KEPT_RULE_COUNT", 2)
    last_bins, values = np.c_[[25, 25, 1, 255, 1]], np.float32([0.1, 0.5, 0.6, 3, -3])
    masks = pack_masks(np.arange(BIN_COUNT) <= last_bins)
    parent = Ensemble(
        1.0, (AMOUNT,), Nodes.from_depths(np.ones(5, int), np.zeros(5), masks), values
    )
    kept = keep_rules(parent, {}, [AMOUNT, AMOUNT], {})
    assert kept.values == pytest.approx(0.9 * values[[1, 4]])


def test_counted_column_needs_its_edges():
    generator = np.random.default_rng(0)
    columns, level_edges = draw_counted_columns(generator)
    parent = draw_parent(generator, [AMOUNT, columns["rate"]])
    assert has_level_edges(parent, level_edges) and not has_level_edges(parent, {})
    assert has_level_edges(draw_parent(generator, [AMOUNT, create_list_column([3])]), {})
