"""A table of a few rows gets the same inputs, columns and errors on both of its paths."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.api import FedaucError, Predictor
from fedauc.client.scoring.few_rows import FewRowsEncoder
from fedauc.client.scoring.scorer import Scorer
from testing.random_rules import encode_table
from tests.client.support import create_rule_model

CELL_TYPES = [
    (pa.null(), st.none()),
    (pa.bool_(), st.booleans()),
    (pa.int8(), st.integers(-1, 3)),
    (pa.int64(), st.integers(5000, 5100) | st.integers(-(2**63), 2**63 - 1)),
    (pa.float32(), st.floats(width=32)),
    (pa.float64(), st.floats() | st.sampled_from([-1.0, 1.0, 5001.0])),
    (pa.decimal128(6, 2), st.just(Decimal("12.50"))),
    (pa.binary(), st.sampled_from([b"web", b"\xff"])),
    *[
        (text_type, st.sampled_from(["web", " WEB", "shop 1", "new", "5001", "5001.0", "", "NA"]))
        for text_type in (pa.string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string()))
    ],
]


@pytest.fixture(scope="module")
def model_and_table(tmp_path_factory):
    return create_rule_model(tmp_path_factory.mktemp("model"), 0, 64, optional=("balance",))


@pytest.fixture(scope="module")
def predictor(model_and_table):
    return Predictor(model_and_table[0], reason_count=2)


def test_plain_rows_get_the_inputs_of_a_large_table(model_and_table):
    model, table = model_and_table
    scorer = Scorer(model, ())
    encoder = FewRowsEncoder(scorer.spec, scorer.encoder)
    parts = [encoder.encode_table(pa.Table.from_pylist([row])) for row in table.to_pylist()]
    assert np.concatenate(parts).tobytes() == encode_table(scorer, table).tobytes()


@settings(max_examples=300, derandomize=True, deadline=None)
@given(data=st.data())
def test_any_cells_and_columns_get_one_result(model_and_table, predictor, data):
    def compute_result(score_table):
        try:
            result = score_table(table, kept_columns)
        except FedaucError as error:
            return str(error)
        return result.schema, repr(result.to_pylist())

    table = model_and_table[1].slice(data.draw(st.integers(0, 390)), data.draw(st.integers(1, 3)))
    names = st.lists(st.sampled_from(table.column_names), max_size=2, unique=True)
    kept_columns = data.draw(names)
    for name in data.draw(names):
        data_type, cells = data.draw(st.sampled_from(CELL_TYPES))
        values = pa.array([data.draw(st.none() | cells) for _ in range(len(table))], data_type)
        if data.draw(st.integers(0, 5)):  # Otherwise two columns have the name.
            table = table.drop_columns(name)
        if data.draw(st.integers(0, 5)):
            table = table.append_column(data.draw(st.sampled_from([name, name.upper()])), values)
    expected = compute_result(lambda *items: pa.concat_tables(predictor._score_batches(*items)))
    assert compute_result(predictor.score_table) == expected
