import pyarrow.compute as pc
import pytest

from fedauc.api import Predictor
from tests.client.support import create_basis_model, draw_table
from tests.data.support import fit_holdout, replace_column


@pytest.mark.parametrize("selection", [slice(5, 25), slice(None)])
def test_slice_of_a_run_end_encoded_kept_column_has_its_own_rows(tmp_path, selection):
    table = draw_table(0)
    predictor = Predictor(create_basis_model(fit_holdout(tmp_path, table).spec))
    encoded = replace_column(table, "balance", pc.run_end_encode(table["balance"]))
    actual, expected = (
        predictor.score_table(rows[selection], ["balance"]) for rows in (encoded, table)
    )
    assert actual.to_pydict() == expected.to_pydict()
