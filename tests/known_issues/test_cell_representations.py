"""A value has one meaning, also if the held-out table has the unusual representation."""

import numpy as np
import pytest

from fedauc.api import predict_table
from fedauc.data.holdout.parts import extend_report_filter
from fedauc.data.partitions.loading import load_member_rows
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_window, mark_parts, read_table, set_column, write_table
from tests.client.support import create_basis_model
from tests.data.support import create_prefixed_table, fit_holdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hashed key is not in NFKC")
def test_held_out_value_with_a_compatibility_character_matches_its_expansion(tmp_path):
    trained, other = create_prefixed_table("㈱山田"), create_prefixed_table("(株)山田")
    model = create_basis_model(fit_holdout(tmp_path, trained).spec)
    np.testing.assert_array_equal(predict_table(model, other), predict_table(model, trained))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a split by ID keeps the spelling")
def test_member_with_integer_ids_reserves_the_rows_of_a_table_with_float_ids(tmp_path):
    plain = create_window(0, 12, 500).drop_columns("event_time")
    rewritten = set_column(plain, ID_COLUMN, [f"{id_},0" for id_ in plain[ID_COLUMN]])
    holdout = read_table(tmp_path, rewritten, id_column=ID_COLUMN, has_member_rows=True)
    path = write_table(tmp_path / "member.parquet", plain.filter(mark_parts(holdout)[0]))
    spec = extend_report_filter(holdout).spec
    assert sum(load_member_rows(path, spec, "label", (10**5, 10**5), 0).row_counts) == 0
