"""fedauc 0.2 stored no quantiles, but its models must still warn of a shifted column."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import load_model, predict_table
from fedauc.data.features.spec import NumericFeature
from testing.split_tables import create_table, read_table
from tests.client.support import create_basis_model
from tests.data.support import replace_column
from tests.upgrade.support import extract_fixture

TABLE = create_table(0)


@pytest.mark.parametrize("changes", [{}, {"quantiles": b""}])
def test_prediction_warns_of_a_negated_column(tmp_path, caplog, changes):
    spec = read_table(tmp_path, TABLE).spec
    spec.statistics.columns["x0"] = replace(spec.statistics.columns["x0"], **changes)
    predict_table(create_basis_model(spec), replace_column(TABLE, "x0", -TABLE["x0"].to_numpy()))
    assert "column 'x0'" in caplog.text


@pytest.mark.parametrize(("factor", "offset"), [(-1, 0), (0, -999)])
def test_model_file_of_0_2_0_warns_only_of_a_changed_column(tmp_path, caplog, factor, offset):
    root = extract_fixture("0.2.0", tmp_path)
    model = load_model(root / "version-12.safetensors")
    table = pq.read_table(root / "data/members/bank_0/day-3.parquet")
    predict_table(model, table)
    assert not caplog.text
    values = factor * table["amount"].to_numpy() + offset
    predict_table(model, replace_column(table, "amount", values))
    assert "column 'amount': most values are lower" in caplog.text


@pytest.mark.parametrize("seed", range(12))
def test_tied_values_and_declared_knots_cause_no_warning(tmp_path, caplog, seed):
    generator = np.random.default_rng(seed)
    values = generator.lognormal(seed % 4, 1, len(TABLE)).round()
    table = replace_column(TABLE, "x0", values * (generator.random(len(TABLE)) > seed / 12))
    spec = read_table(tmp_path, table).spec
    spec.statistics.columns["x0"] = replace(spec.statistics.columns["x0"], quantiles=b"")
    declared = NumericFeature("x0", (0.0, 1000.0), tuple(generator.normal(size=2).tolist()))
    for features in spec.features, (declared,):
        predict_table(create_basis_model(replace(spec, features=features)), table)
    assert not caplog.text
