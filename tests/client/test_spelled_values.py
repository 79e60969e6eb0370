"""Padding, Unicode forms and a file's decimal mark do not change a known value's score."""

from unicodedata import normalize

import numpy as np
import pyarrow as pa
import pytest

from fedauc.api import export_onnx, predict_table
from tests.client.support import create_basis_model, run_onnx_outputs
from tests.data.support import fit_holdout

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
