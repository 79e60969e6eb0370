"""Sparse columns, and tables sorted by card. `has_trigger=False` is the control."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.row_hashes import hash_keys
from fedauc.data.split import DIGEST_MODULUS, decode_digests
from tests.data.support import replace_column
from tests.data.test_lineage import read_table
from tests.data.test_model_file_lineage import (
    change_rows,
    create_day,
    create_file_spec,
    try_count_excluded_rows,
)
from tests.data.test_unchanged_tables import create_card_table

pytestmark = pytest.mark.parametrize("has_trigger", [False, True])


def test_file_refuses_a_changed_wide_table_with_one_sparse_column(tmp_path, has_trigger):
    """In 2% of the rows, each column equals `x0`. Only those rows have a `first_amount`."""
    table = create_day(0, 0, 17, 10_000).drop_columns("id")
    amounts, is_first = table["x0"].to_numpy(), np.random.default_rng(1).random(len(table)) < 0.02
    for column in (f"x{index}" for index in range(1, 17)):
        table = replace_column(table, column, np.where(is_first, amounts, table[column].to_numpy()))
    values = amounts if has_trigger else amounts[::-1].copy()
    table = table.append_column("first_amount", pa.array(values, mask=~is_first))
    spec = create_file_spec(tmp_path, table)
    assert try_count_excluded_rows(spec, change_rows(table, column="x1")) is None
    (batch,) = read_table(tmp_path, table).batches
    for key in (key for item in spec.split.tables[0].classes for key in item.keys if has_trigger):
        (hashes,) = hash_keys(batch, [key.get_row_key(spec.split.rules[0])])
        assert not np.isin(hashes[is_first] % DIGEST_MODULUS, decode_digests(key.digests)).any()


def test_file_finds_changed_rows_by_split_column_in_card_order(tmp_path, has_trigger):
    cards = np.random.default_rng(1).integers(0, 2000, 16_000)
    table = create_card_table(0, np.sort(cards) if has_trigger else cards, 1)
    spec = create_file_spec(tmp_path, table, split_column="id")
    assert try_count_excluded_rows(spec, change_rows(table))


def test_file_refuses_changed_rows_with_permanent_ids_in_card_order(tmp_path, has_trigger):
    cards = np.random.default_rng(1).integers(0, 2000, 16_000)
    old, new = (
        create_card_table(day, np.sort(cards) if has_trigger else cards, 1) for day in (0, 1)
    )
    old, new = (
        replace_column(item, "id", 4_718_305 + np.arange(len(cards))) for item in (old, new)
    )
    spec = create_file_spec(tmp_path, old)
    assert try_count_excluded_rows(spec, change_rows(old)) is None
    assert not has_trigger or try_count_excluded_rows(spec, new) == 0
