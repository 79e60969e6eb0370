import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest
import zstandard

from fedauc.trees.bin_table import BinTable
from fedauc.trees.columns import FOLD_COUNT, NO_INPUT, CategoryColumn, NumericColumn, compute_folds
from fedauc.trees.ensemble import Ensemble, decode_ensemble, encode_ensemble, join_ensembles
from fedauc.trees.rows import ScoredRows
from fedauc.trees.selection import merge_equal_rules
from testing.boosting import (
    RULE_INPUT_WIDTH,
    compute_linear_scores,
    create_rule_ensemble,
    draw_rule_rows,
)
from testing.random_rules import compute_bins

ROWS = draw_rule_rows(500, True, seed=1)
NETWORK_SCORES = compute_linear_scores(ROWS)


@pytest.fixture(scope="module")
def ensemble():
    return create_rule_ensemble()


def compute_expected_scores(ensemble):
    bins, nodes = compute_bins(ensemble.columns, ROWS), ensemble.nodes
    scores, masks = ensemble.network_weight * NETWORK_SCORES.astype(float), nodes.unpack_masks()
    for value, start, end in zip(ensemble.values, nodes.starts, nodes.starts[1:], strict=False):
        tests = [masks[index, bins[:, nodes.columns[index]]] for index in range(start, end)]
        scores += value * np.all(tests, axis=0)
    return scores


@pytest.mark.parametrize("order", "CF")
def test_bins_follow_the_definition(ensemble, order):
    generator, columns = np.random.default_rng(0), list(ensemble.columns)
    for size in 0, 1, 127, 128, 254:  # Each edge equals a value.
        edges = np.sort(generator.choice(np.unique(ROWS[:, 0]), size, replace=False))
        columns.append(NumericColumn(0, NO_INPUT, edges.tobytes()))
    for column in [item for item in columns if isinstance(item, CategoryColumn)]:
        fold_bins = generator.bytes(FOLD_COUNT * len(column.bins))
        columns.append(msgspec.structs.replace(column, fold_bins=fold_bins))
    table = BinTable(columns)
    for folds in None, compute_folds(ROWS):
        bins = table.compute_bins(np.array(ROWS, order=order), folds)
        assert np.array_equal(bins, compute_bins(columns, ROWS, folds))
    with pytest.raises(ValueError, match="beyond the input width 1"):
        table.compute_bins(ROWS[:, :1])


@pytest.mark.parametrize("rule_count", [0, 1, 63, 64, 65, 511, 512, 513, 1100])
def test_scores_follow_the_definition(ensemble, rule_count):
    indexes = np.arange(rule_count) % len(ensemble.values)
    nodes = ensemble.nodes.select_nodes(indexes)
    ensemble = replace(ensemble, nodes=nodes, values=ensemble.values[indexes])
    rows, expected = ScoredRows(ROWS, NETWORK_SCORES), compute_expected_scores(ensemble)
    rows.apply_increment(ensemble)
    np.testing.assert_allclose(rows.scores, expected, atol=1e-5)
    np.testing.assert_allclose(ensemble.compute_scores(ROWS, NETWORK_SCORES), expected, atol=1e-5)


def test_encoding_preserves_the_scores(ensemble):
    decoded = decode_ensemble(encode_ensemble(ensemble))
    decoded.check_inputs(RULE_INPUT_WIDTH)
    np.testing.assert_array_equal(*map(compute_expected_scores, (ensemble, decoded)))


def test_merging_a_doubled_ensemble_preserves_its_scores(ensemble):
    doubled = join_ensembles([ensemble, Ensemble(nodes=ensemble.nodes, values=ensemble.values)])
    merged = merge_equal_rules(doubled)
    assert len(merged.values) <= len(ensemble.values)
    np.testing.assert_allclose(*map(compute_expected_scores, (doubled, merged)), atol=1e-5)


def test_corrupt_data_is_refused_or_gives_finite_scores():
    content = zstandard.decompress(encode_ensemble(create_rule_ensemble(3)))
    generator, refusal_count = np.random.default_rng(0), 0
    for _ in range(500):
        corrupt = bytearray(content)
        corrupt[generator.integers(len(content))] = generator.integers(256)
        try:
            decoded = decode_ensemble(zstandard.compress(corrupt))
            decoded.check_inputs(RULE_INPUT_WIDTH)
        except ValueError:
            refusal_count += 1
        else:
            assert np.isfinite(decoded.compute_scores(ROWS[:20], NETWORK_SCORES[:20])).all()
    assert refusal_count > 20


def test_rules_without_their_columns_are_refused(ensemble):
    with pytest.raises(ValueError, match="tests column"):
        ScoredRows(ROWS, NETWORK_SCORES).apply_increment(replace(ensemble, columns=()))


def test_importing_the_package_does_not_import_numba():
    code = "import sys, fedauc.trees.loading, fedauc.trees.selection; exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("row_count", [1, 2, 4, 500])
def test_threads_give_the_scores_of_one_thread(ensemble, monkeypatch, row_count):
    arguments = ROWS[:row_count], NETWORK_SCORES[:row_count]
    expected = ensemble.compute_scores(*arguments)
    monkeypatch.setattr("fedauc.trees.ensemble.MIN_PARALLEL_PAIR_COUNT", 1)
    with ThreadPoolExecutor(2) as executor:
        monkeypatch.setattr("fedauc.algorithms.parallel._executor", executor)
        assert np.array_equal(ensemble.compute_scores(*arguments), expected)
