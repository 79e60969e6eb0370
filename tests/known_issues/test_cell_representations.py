"""A value has one meaning, also if the held-out table has the unusual representation."""

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, read_table, set_column, write_table
from tests.client.support import create_basis_model
from tests.data.support import create_prefixed_table, fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ID is hashed as it is spelled")
def test_held_out_id_that_is_written_as_a_float_matches_the_integer(tmp_path):
    plain = create_window(0, 12, 500)
    rewritten = set_column(plain, ID_COLUMN, [f"{id_},0" for id_ in plain[ID_COLUMN]])
    spec = read_table(tmp_path, rewritten, id_column=ID_COLUMN).spec
    paths = (write_table(tmp_path / "member.parquet", table) for table in (plain, rewritten))
    counts = [load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts for path in paths]
    assert counts[0] == counts[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hashed key is not in NFKC")
def test_held_out_value_with_a_compatibility_character_matches_its_expansion(tmp_path):
    trained, other = create_prefixed_table("㈱山田"), create_prefixed_table("(株)山田")
    model = create_basis_model(fit_holdout(tmp_path, trained).spec)
    np.testing.assert_array_equal(predict_table(model, other), predict_table(model, trained))
