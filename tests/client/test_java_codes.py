"""Spark writes a code of 8 or more digits in a column of doubles as `1.0082099E7`."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.api import export_onnx, predict_table
from fedauc.data.features.spec import CategoricalFeature, FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import read_holdout
from testing.category_tables import compute_digests
from tests.client.support import create_basis_model, run_onnx_outputs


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
    for spec in parent, fit_spec(tmp_path, cells, ("merchant_id",) * (not is_hidden), parent):
        assert list(map(spec.features[0].get_matcher().find_index, cells)) == list(range(40))
