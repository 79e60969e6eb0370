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
