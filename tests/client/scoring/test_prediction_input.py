"""A cell in another export's form scores as the held-out table's does, or is refused."""

from unicodedata import normalize

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import export_onnx, predict_table
from fedauc.data.errors import DataError
from fedauc.data.features.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import read_holdout
from testing.category_tables import compute_digests
from tests.client.support import (
    assert_equal_scores,
    create_basis_model,
    fit_model,
    run_onnx_outputs,
)
from tests.data.support import fit_holdout

SHOPS = [name.format(n) for name in ("Straße {}", "{} Große Maß", "Shop {}") for n in range(70)]


@pytest.mark.parametrize("convert_case", [str, str.upper])
def test_hidden_value_matches_its_upper_case(tmp_path, convert_case):
    model = fit_model(tmp_path, "merchant", list(map(convert_case, SHOPS)))
    cells = [*SHOPS, "", "ß", "ßßßß"]
    assert_equal_scores(tmp_path, model, cells, list(map(str.upper, cells)))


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


@pytest.mark.parametrize("first_code", [10**14, 10**17])
def test_long_codes_with_a_common_prefix_are_a_feature(tmp_path, first_code):
    codes = [str(first_code + 10 * index) for index in range(200)]
    indexes = np.arange(1200)
    table = {"terminal_code": codes * 6, "amount": indexes % 50 / 3, "label": indexes % 7 == 0}
    assert "terminal_code" in fit_holdout(tmp_path, table).spec.column_names
    model = fit_model(tmp_path, "terminal_code", codes)
    assert_equal_scores(tmp_path, model, codes, list(map(int, codes)))


# Spark writes a code of 8 or more digits in a column of doubles as `1.0082099E7`.


def draw_codes(count):
    """Return the same codes as digits, and as Java writes them."""
    codes = [str(int(code)) for code in 10 ** np.random.default_rng(0).uniform(7, 15, count)]
    return codes, [f"{c[0]}.{c[1:].rstrip('0') or '0'}E{len(c) - 1}" for c in codes]


def fit_spec(directory, cells, public=(), parent_spec=None):
    table = pa.table({"merchant_id": cells * 12, "label": np.arange(12 * len(cells)) % 7 == 0})
    pq.write_table(table, path := directory / "holdout.parquet")
    return read_holdout(path, "label", FeatureSettings(public=public), parent_spec=parent_spec).spec


@pytest.mark.parametrize("public", [(), ("merchant_id",)])
@pytest.mark.parametrize(("code_count", "holdout_index"), [(8, 0), (200, 0), (200, 1)])
def test_both_spellings_get_one_score(tmp_path, code_count, holdout_index, public):
    spellings = draw_codes(code_count)
    model = create_basis_model(fit_spec(tmp_path, spellings[holdout_index], public))
    export_onnx(model, tmp_path / "model.onnx")
    plain_table, java_table = (pa.table({"merchant_id": cells}) for cells in spellings)
    expected = predict_table(model, plain_table)
    np.testing.assert_array_equal(predict_table(model, java_table), expected)
    actual = run_onnx_outputs(tmp_path / "model.onnx", java_table)["score"]
    np.testing.assert_allclose(actual, expected, atol=1e-5)


@pytest.mark.parametrize("is_hidden", [False, True])
def test_spec_that_stored_java_spellings_keeps_its_values(tmp_path, is_hidden):
    _, cells = draw_codes(40)
    values = compute_digests(cells, 20) if is_hidden else cells
    parent = FeatureSpec((CategoricalFeature("merchant_id", tuple(values)),))
    inherited = [] if is_hidden else [fit_spec(tmp_path, cells, ("merchant_id",), parent)]
    for spec in parent, *inherited:
        assert list(map(spec.features[0].get_matcher().find_index, cells)) == list(range(40))


# Padding, Unicode forms and a file's decimal mark do not change a known value's score.


CHARACTERS = list("abzéÅñ\u1ec7\u1f82\u0439\u304c\ud55c\uac00")


@pytest.mark.parametrize("public", [(), ("merchant",)])
def test_onnx_matches_padded_and_decomposed_values(tmp_path, public):
    letters = np.random.default_rng(0).choice(CHARACTERS, (600, 2, 3))
    names = [" ".join(map("".join, words)) for words in letters]
    table = {"merchant": names[:200] * 6, "label": np.arange(1200) % 7 == 0}
    model = create_basis_model(fit_holdout(tmp_path, table, public=public).spec)
    export_onnx(model, tmp_path / "model.onnx")
    texts = [normalize(form, name) for name in names for form in ("NFC", "NFD")]
    for cells in texts, [f" {text}  " for text in texts], ["", " "], ["a"], []:
        table = pa.table({"merchant": pa.array(cells, pa.string())})
        actual = run_onnx_outputs(tmp_path / "model.onnx", table)["score"]
        np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)


@pytest.mark.parametrize("code", ["5.012", "5012"])
def test_listed_code_decides_the_meaning_of_a_point_beside_decimal_commas(tmp_path, code):
    columns = {"amount": [1.5, 2.5] * 30, "rule": [code, "A", "B"] * 20}
    model = create_basis_model(fit_holdout(tmp_path, columns | {"label": [0, 0, 0, 1] * 15}).spec)
    (tmp_path / "rows.csv").write_text("amount;rule\n1,5;5.012\n")
    expected = predict_table(model, pa.table(columns)[:1])
    np.testing.assert_allclose(predict_table(model, tmp_path / "rows.csv"), expected, atol=1e-5)


def test_hidden_code_keeps_its_point_beside_decimal_commas(tmp_path):
    codes = [f"5.{index}" for index in range(101, 140)]
    columns = {"amount": [1.5, 2.5] * 234, "rule": codes * 6 + ["A", "B"] * 117}
    columns["label"] = [0, 0, 0, 1] * 117
    model = create_basis_model(fit_holdout(tmp_path, columns, categorical=("rule",)).spec)
    (tmp_path / "rows.csv").write_text("amount;rule\n" + "".join(f"1,5;{c}\n" for c in codes))
    expected = predict_table(model, pa.table({"amount": [1.5] * len(codes), "rule": codes}))
    np.testing.assert_allclose(predict_table(model, tmp_path / "rows.csv"), expected, atol=1e-5)


def assert_onnx_equals_predict(directory, column, values, is_public, texts):
    table = {column: values * 6, "label": np.arange(6 * len(values)) % 7 == 0}
    model = create_basis_model(fit_holdout(directory, table, public=(column,) * is_public).spec)
    export_onnx(model, directory / "model.onnx")
    for cells in texts, texts[:1], [""], []:
        table = pa.table({column: pa.array(cells, pa.string())})
        actual = run_onnx_outputs(directory / "model.onnx", table)["score"]
        np.testing.assert_allclose(actual, predict_table(model, table), atol=1e-5)


@pytest.mark.parametrize("is_public", [False, True])
def test_onnx_matches_codes_with_digit_groups_or_exponents(tmp_path, is_public):
    codes = [*range(5400, 5600), 7, 5_000_000, -12_345, 123_456_789_012_345]
    texts = ["1.e+3", "1.5e+0", "5,41", "1,234 567", "5411", "", "a"]
    for code in [*codes, 9999]:
        grouped = [f"{code:,}".replace(",", separator) for separator in ",' "]
        texts += [*grouped, f" {code:,}.00 ", f"{code:.14E}", f"{code:.3e}", f"{code:.1e}"]
    assert_onnx_equals_predict(tmp_path, "mcc", codes, is_public, texts)


def test_onnx_matches_public_lookup_values_in_mixed_case(tmp_path):
    generator = np.random.default_rng(0)
    names = [f"McDonald's Café Straße {index}" for index in range(200)]
    texts = [
        "".join(c.swapcase() if c.isascii() and generator.random() < 0.5 else c for c in name)
        for name in names
    ]
    texts += [names[99].upper(), "McDonald's Cafe Straße 99", "a\0b", "\U0001f600", "", " "]
    assert_onnx_equals_predict(tmp_path, "merchant", names, True, texts)
