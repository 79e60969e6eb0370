"""Segments, weights and a bank's own scores give scikit-learn's figures."""

import subprocess
import sys
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from msgspec.structs import replace
from sklearn.metrics import recall_score, roc_auc_score

from fedauc.algorithms.metrics import compute_metrics
from fedauc.api import FedaucError, compare_models, evaluate_model, predict_table, save_model
from fedauc.client.scoring import evaluation as evaluation_module
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, mark_parts, read_table, set_column, write_table
from tests.client.support import create_basis_model

TABLE = create_window(0, 10, 300)
LABELS, GENERATOR = TABLE["label"].to_numpy(), np.random.default_rng(0)
REGIONS = GENERATOR.choice(["north", "07", ""], len(TABLE), p=[0.6, 0.3, 0.1])
AMOUNTS = GENERATOR.lognormal(3, 1, len(TABLE)).round(2) * GENERATOR.choice([1, 1, np.nan], 3000)
OWN_SCORES = 1 - 1e-9 * np.exp(-GENERATOR.normal(LABELS))  # They are all 1 as float32.
BANK_COLUMNS = {
    "region": REGIONS,
    "value": pa.array(np.where(LABELS, AMOUNTS, -AMOUNTS), from_pandas=True),
    "own_score": OWN_SCORES,
}
BANK_TABLE = pa.table(dict(zip(TABLE.column_names, TABLE.columns, strict=True)) | BANK_COLUMNS)


@pytest.fixture(scope="module")
def scored(tmp_path_factory):
    """Return a model, its scores, and the mask of the rows that it never trains on."""
    holdout = read_table(tmp_path_factory.mktemp("model"), TABLE)
    scores = predict_table(model := create_basis_model(holdout.spec), TABLE)
    metrics = compute_metrics(scores[LABELS], scores[~LABELS])
    return replace(model, metrics=metrics), scores, mark_parts(holdout)[0]


@pytest.fixture(params=["memory", "parquet", "csv"])
def source(request, tmp_path):
    if request.param == "memory":
        return BANK_TABLE
    for index, part in enumerate((BANK_TABLE[:1000], BANK_TABLE[1000:])):
        path = tmp_path / f"{index}.{request.param}"
        write_table(path, part) if request.param == "parquet" else pa.csv.write_csv(part, path)
    return tmp_path


@pytest.mark.parametrize(
    ("by", "values", "weight_column", "weights"),
    [
        ("region", REGIONS, "value", np.nan_to_num(AMOUNTS)),
        ("Channel", TABLE["channel"].to_numpy(), "X0", TABLE["x0"].to_numpy()),
    ],
    ids=["other_columns", "features"],
)
def test_segments_and_weighted_recall(scored, source, by, values, weight_column, weights):
    model, scores, is_untrained = scored
    evaluation = evaluate_model(model, source, by=by, weight_column=weight_column)
    for result, is_kept in (evaluation, is_untrained), (evaluation.all_rows, np.ones_like(LABELS)):
        assert result.segments.keys() == set(values)
        cases = [(item, is_kept & (values == value)) for value, item in result.segments.items()]
        for item, rows in [(result, is_kept), *cases]:
            assert item.fraud_row_count + item.legitimate_row_count == rows.sum()
            assert item.auc.value == pytest.approx(roc_auc_score(LABELS[rows], scores[rows]))
            outcome = item.thresholds[-2]
            is_alert = scores[rows] > outcome.score
            expected = recall_score(LABELS[rows], is_alert, sample_weight=weights[rows])
            assert outcome.weighted_recall == pytest.approx(expected) and 0 < expected < 1


@pytest.mark.parametrize("seed", range(4))
def test_spellings_of_one_value_have_one_segment(scored, tmp_path, seed):
    generator = np.random.default_rng(seed)
    flags = generator.integers(2, size=len(TABLE))
    spellings = {
        "x0": [(0, 1), (False, True), ("N", "Y"), ("0.0", "1.00")],
        "channel": [("chip", "online"), ("CHIP", "Online"), ("chip.", "'online'")],
        "mcc": [(742, 5411), ("0742", "5411"), (742.0, 5411.0)],
    }
    for index, rows in enumerate(np.array_split(np.arange(len(TABLE)), 6)):
        table = TABLE.take(rows)
        for column, pairs in spellings.items():
            table = set_column(
                table, column, np.array(pairs[(index + seed) % len(pairs)])[flags[rows]]
            )
        path = tmp_path / f"{index}.{generator.choice(['csv', 'parquet'])}"
        pa.csv.write_csv(table, path) if path.suffix == ".csv" else write_table(path, table)
    for column in spellings:
        segments = evaluate_model(scored[0], tmp_path, all_rows=True, by=column).segments.values()
        counts = [item.fraud_row_count + item.legitimate_row_count for item in segments]
        assert sorted(counts) == sorted(np.bincount(flags))


def test_version_numbers_of_a_column_that_is_no_feature_stay_distinct(scored):
    cells = ["1.1", "1.10", "2", "2.0", "10082099", "1.0082099E7"]
    table = set_column(TABLE, "app", np.resize(cells, len(TABLE)))
    segments = evaluate_model(scored[0], table, all_rows=True, by="app").segments
    counts = {key: x.fraud_row_count + x.legitimate_row_count for key, x in segments.items()}
    assert counts == {"1.1": 500, "1.10": 500, "2": 1000, "10082099": 1000}


@pytest.mark.parametrize("seed", range(3))
def test_rows_of_one_id_count_once_and_as_fraud(scored, seed):
    model = replace(scored[0], feature_spec=replace(scored[0].feature_spec, id_column=ID_COLUMN))
    generator = np.random.default_rng(seed)
    repeated = set_column(BANK_TABLE, "label", np.zeros_like(LABELS))
    repeated = repeated.take(generator.integers(len(TABLE), size=500))
    table = pa.concat_tables([BANK_TABLE, repeated])
    table = table.take(generator.permutation(len(table)))
    options = {"by": "region", "weight_column": "value"}
    actual, expected = (evaluate_model(model, item, **options) for item in (table, BANK_TABLE))
    for results in (actual, expected), (actual.segments["07"], expected.segments["07"]):
        assert len({(item.fraud_row_count, item.legitimate_row_count) for item in results}) == 1
        assert results[0].auc.value == pytest.approx(results[1].auc.value)
    assert actual.merged_row_count == 500
    results = [compare_models(model, "column:own_score", item) for item in (table, BANK_TABLE)]
    assert results[0].auc_difference.value == pytest.approx(results[1].auc_difference.value)


@pytest.mark.parametrize("name", ["0.parquet", "1.parquet"], ids=["replaced", "added"])
def test_both_models_are_scored_on_one_version_of_the_table(scored, tmp_path, monkeypatch, name):
    write_table(tmp_path / "0.parquet", TABLE)
    write_table(tmp_path / ".next", set_column(TABLE, "x0", TABLE["x1"]))
    score_rows = evaluation_module.score_rows

    def score_and_export(*arguments):
        rows = score_rows(*arguments)
        if (tmp_path / ".next").exists():
            (tmp_path / ".next").replace(tmp_path / name)
        return rows

    monkeypatch.setattr(evaluation_module, "score_rows", score_and_export)
    if name == "0.parquet":
        with pytest.raises(FedaucError, match=r"0\.parquet"):
            compare_models(scored[0], scored[0], tmp_path)
    else:
        assert compare_models(scored[0], scored[0], tmp_path).auc_difference.value == 0


def test_segment_of_one_class_has_no_auc(scored):
    segments = evaluate_model(scored[0], BANK_TABLE, by="label", weight_column="value").segments
    assert list(segments) == ["false", "true"] and not any(item.auc for item in segments.values())
    assert segments["false"].thresholds[0].weighted_recall is None


def test_model_is_compared_with_a_column_of_scores(scored, source):
    model, scores, rows = scored
    expected = roc_auc_score(LABELS[rows], OWN_SCORES[rows]) - roc_auc_score(
        LABELS[rows], scores[rows]
    )
    comparison = compare_models(model, "column:own_score", source)
    assert comparison.auc_difference.value == pytest.approx(expected)
    assert (comparison.better_model, comparison.second.version) == ("second", None)
    assert comparison.all_rows.second.auc.value == pytest.approx(roc_auc_score(LABELS, OWN_SCORES))
    swapped = compare_models("column:own_score", model, source)
    assert (swapped.first, swapped.second) == (comparison.second, comparison.first)


@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize(
    ("offset", "convert", "cell_type"),
    [
        (2**53 - 200, int, pa.int64()),
        (2**62, int, pa.int64()),
        (-(2**63), int, pa.int64()),
        (2**64 - 500, int, pa.uint64()),
        (10**37, Decimal, pa.decimal128(38, 0)),
        (2**62, "{:,}.5".format, pa.string()),
    ],
)
def test_own_scores_that_float64_rounds_keep_their_order(
    scored, tmp_path, offset, convert, cell_type, is_csv
):
    ranks = OWN_SCORES.argsort().argsort() // 7
    cells = pa.array([convert(offset + rank) for rank in ranks.tolist()], cell_type)
    source = set_column(BANK_TABLE, "own_score", cells)
    if is_csv:
        pa.csv.write_csv(source, source := tmp_path / "table.csv")
    comparison = compare_models(scored[0], "column:own_score", source, all_rows=True)
    assert comparison.second.auc.value == pytest.approx(roc_auc_score(LABELS, ranks), abs=1e-9)


@pytest.mark.parametrize(
    ("arguments", "cells", "expected"),
    [
        ({"by": "absent"}, AMOUNTS, "'absent'.*lacks this column"),
        ({"by": "extra"}, np.arange(3000), "at most 1,000 values"),
        ({"weight_column": "extra"}, -AMOUNTS, r"row \d+.*'extra'.*finite and >= 0"),
        ({"weight_column": "extra"}, REGIONS, "expected a number"),
    ],
)
def test_invalid_column_is_named(scored, arguments, cells, expected):
    with pytest.raises(FedaucError, match=expected):
        evaluate_model(scored[0], set_column(TABLE, "extra", cells), **arguments)


def test_invalid_score_column_is_named(scored):
    for first, second, expected in (
        (scored[0], "column:value", r"row \d+.*every row needs a finite score"),
        (scored[0], "own_score", "a model and 'column:NAME'"),
        ("column:x0", "column:x1", "a model and 'column:NAME'"),
    ):
        with pytest.raises(FedaucError, match=expected):
            compare_models(first, second, BANK_TABLE)


def test_commands_print_segments_and_the_column(scored, tmp_path):
    save_model(scored[0], tmp_path / "model")
    write_table(tmp_path / "rows.parquet", BANK_TABLE)

    def run_command(*arguments):
        command = [sys.executable, "-m", "fedauc", *arguments, "rows.parquet", "--all-rows"]
        return subprocess.check_output(command, cwd=tmp_path, text=True)

    text = run_command("evaluate", "model", "--by", "region", "--weight-column", "value")
    item = evaluate_model(scored[0], BANK_TABLE, all_rows=True, by="region", weight_column="value")
    north = item.segments["north"]
    (line,) = (line for line in text.splitlines() if line.startswith("north"))
    assert line.split()[1] == str(north.fraud_row_count) and "(empty)" in text
    assert line.split()[-1] == f"{north.thresholds[0].weighted_recall:.3f}"
    assert "The first model is better." in run_command("compare", "column:own_score", "model")


def test_own_scores_beyond_float32_have_the_auc_of_their_order(scored):
    table = set_column(BANK_TABLE, "own_score", scores := 1e300 * scored[1].astype(float))
    result = compare_models(scored[0], "column:own_score", table, all_rows=True)
    assert result.second.auc.value == pytest.approx(roc_auc_score(LABELS, scores))


@pytest.mark.parametrize("min_exponent", [-30, -100, -200, -320])
def test_tiny_own_probabilities_have_the_auc_of_their_order(scored, min_exponent):
    """A naive Bayes model gives those. After an overflow, LAPACK may never return."""
    scores = 10 ** (min_exponent * np.exp(-0.1 * (scored[1] - scored[1].min()).astype(float)))
    scores[scored[1] > np.quantile(scored[1], 0.999)] = 1
    table = set_column(BANK_TABLE, "own_score", scores)
    with np.errstate(over="raise"):
        result = compare_models(scored[0], "column:own_score", table, all_rows=True)
    assert result.second.auc.value == pytest.approx(roc_auc_score(LABELS, scores))
