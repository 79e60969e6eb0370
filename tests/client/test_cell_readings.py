"""A cell in another export's form scores as the held-out table's does, or is refused."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import export_onnx, predict_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import read_holdout
from testing.category_tables import compute_digests
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout

SHOPS = [name.format(n) for name in ("Straße {}", "{} Große Maß", "Shop {}") for n in range(70)]


def fit_model(directory, column, values, **settings):
    table = pa.table({column: values * 6, "label": np.arange(6 * len(values)) % 7 == 0})
    return create_basis_model(fit_holdout(directory, table, **settings).spec)


def assert_equal_scores(directory, model, cells, other_cells):
    (column,) = model.feature_spec.column_names
    export_onnx(model, directory / "model.onnx")
    expected = predict_table(model, pa.table({column: cells}))
    assert len(set(expected)) > len(cells) / 2
    for table in pa.table({column: cells}), pa.table({column: other_cells}):
        np.testing.assert_array_equal(predict_table(model, table), expected)
        actual = run_onnx_outputs(directory / "model.onnx", table)["score"]
        np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("convert_case", [str, str.upper])
def test_hidden_value_matches_its_upper_case(tmp_path, convert_case):
    model = fit_model(tmp_path, "merchant", list(map(convert_case, SHOPS)))
    cells = [*SHOPS, "", "ß", "ßßßß"]
    assert_equal_scores(tmp_path, model, cells, list(map(str.upper, cells)))


def test_warm_start_from_unfolded_digests_matches_upper_case(tmp_path):
    digests = compute_digests(SHOPS, 24)
    parent = FeatureSpec((CategoricalFeature("merchant", digests),))
    table = pa.table({"merchant": SHOPS * 6, "label": np.arange(6 * len(SHOPS)) % 7 == 0})
    pq.write_table(table, path := tmp_path / "holdout.parquet")
    (feature,) = read_holdout(path, "label", FeatureSettings(), parent_spec=parent).spec.features
    indexes = list(map(feature.get_matcher().find_index, SHOPS))
    assert [feature.get_matcher().find_index(text.upper()) for text in SHOPS] == indexes
    for parent_index, (text, index) in enumerate(zip(SHOPS, indexes, strict=True)):
        assert index >= len(digests) if "ß" in text else index == parent_index


def test_public_code_matches_with_a_decimal_comma(tmp_path):
    codes = list(map(str, range(5400, 5600)))
    model = fit_model(tmp_path, "mcc", codes, public=("mcc",))
    assert_equal_scores(tmp_path, model, codes, [f"{code},00" for code in codes])


def test_unseen_integers_in_parquet_text_score_by_their_number(tmp_path):
    model = fit_model(tmp_path, "count", list(map(str, range(0, 80, 2))), public=("count",))
    assert len(set(predict_table(model, pa.table({"count": ["3", "41", "77"]})))) == 3


@pytest.mark.parametrize("period", [5, 100, 900])
def test_true_that_is_written_as_minus_one_is_refused(tmp_path, caplog, period):
    flags = (np.arange(1000) % period == 3).astype(int)
    model = fit_model(tmp_path, "is_foreign", flags.tolist())
    with pytest.raises(DataError, match=r"row 4, column 'is_foreign'.*if -1 means true"):
        predict_table(model, pa.table({"is_foreign": -flags}))
    for last_cell in 0, -1:
        predict_table(model, pa.table({"is_foreign": [*flags, last_cell]}))
        assert ("if -1 means true" in caplog.text) == (last_cell < 0)


@pytest.mark.parametrize("is_standard", [False, True])
def test_onnx_refuses_minus_one_where_predict_does(tmp_path, is_standard):
    generator, names = np.random.default_rng(0), ["is_foreign", "is_online", "is_new"]
    table = {name: generator.integers(2, size=600) for name in [*names, "label"]}
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    export_onnx(model, path := tmp_path / "model.onnx", standard_operators=is_standard)
    refusal_count = 0
    for row_count in generator.integers(4, size=40):
        cells = generator.choice([0, 0, 1, 1, -1, np.nan], (len(names), row_count))
        table = pa.table(dict(zip(names, cells, strict=True)))
        try:
            expected = predict_table(model, table)
        except DataError:
            refusal_count += 1
            is_refused = (cells == -1).any(axis=1) & ~(cells == 1).any(axis=1)
            pattern = f"'({'|'.join(np.compress(is_refused, names))})' has -1.*if -1 means true"
            with pytest.raises(Exception, match=pattern):
                run_onnx_outputs(path, table)
        else:
            np.testing.assert_allclose(run_onnx_outputs(path, table)["score"], expected, atol=1e-5)
    assert 5 < refusal_count < 35


@pytest.mark.parametrize("cells", [[0, -1], [0, -1, 1]])
def test_minus_one_that_a_warm_start_learned_is_scored(tmp_path, caplog, cells):
    parent = fit_model(tmp_path, "is_foreign", [0, 0, 0, 1] * 50).feature_spec
    indexes = np.arange(60000)
    flags = np.where(indexes % 3000 == 1, -1, indexes % 4 == 0)
    pq.write_table(
        pa.table({"is_foreign": flags, "label": indexes % 7 == 0}), tmp_path / "new.parquet"
    )
    spec = read_holdout(
        tmp_path / "new.parquet", "label", FeatureSettings(), parent_spec=parent
    ).spec
    assert -1 in spec.features[0].levels
    assert spec.statistics.columns["is_foreign"].distinct_count == 2
    try:
        scores = predict_table(create_basis_model(spec), pa.table({"is_foreign": cells}))
    except DataError:
        scores = []
    assert len(set(scores)) == len(cells)
    assert "if -1 means true" not in caplog.text


@pytest.mark.parametrize("first_code", [10**14, 10**17])
def test_long_codes_with_a_common_prefix_are_a_feature(tmp_path, first_code):
    codes = [str(first_code + 10 * index) for index in range(200)]
    indexes = np.arange(1200)
    table = {"terminal_code": codes * 6, "amount": indexes % 50 / 3, "label": indexes % 7 == 0}
    assert "terminal_code" in fit_holdout(tmp_path, table).spec.column_names
    model = fit_model(tmp_path, "terminal_code", codes)
    assert_equal_scores(tmp_path, model, codes, list(map(int, codes)))
