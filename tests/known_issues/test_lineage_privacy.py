"""What a model's digests still reveal. See journal/lineage-digests-reveal-rows.md."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.split import DIGEST_MODULUS, decode_digests
from fedauc.protocol.stored_model import create_member_spec
from tests.data.test_lineage import read_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few guesses cover a narrow table")
def test_rows_of_a_narrow_table_cannot_be_enumerated_in_a_members_model(tmp_path):
    amounts = np.random.default_rng(0).permutation(50_000) / 100
    candidates = pa.table({"amount": amounts, "label": np.arange(len(amounts)) % 5 == 0})
    guesses = read_table(tmp_path, candidates).row_hashes % DIGEST_MODULUS
    spec = create_member_spec(read_table(tmp_path, candidates[:2000]).spec)
    for item in spec.split.tables[0].classes:
        assert not np.isin(guesses, decode_digests(item.digests)).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the columns count as independent")
def test_periodic_functions_of_one_column_make_no_key_public(tmp_path):
    seconds = np.random.default_rng(0).permutation(86_400)[:10_000]
    columns = {f"x{index}": np.sin(seconds / (100 + 37 * index)) for index in range(12)}
    table = pa.table(columns | {"label": np.arange(len(seconds)) % 5 == 0})
    spec = create_member_spec(read_table(tmp_path, table).spec)
    assert not any(item.keys for item in spec.split.tables[0].classes)
