"""A function of an array of texts equals the function of each text."""

from collections import Counter

import numpy as np
import pyarrow as pa
import pytest

from fedauc.data.batches import batch as batch_module
from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.text_matching import MIN_VECTOR_LENGTH
from fedauc.data.features.spellings import BOOLEAN_DIGITS, MISSING_SPELLINGS, merge_spellings
from fedauc.data.fitting.inference import Column
from fedauc.data.splitting.row_hashes import hash_split_values
from fedauc.member.row_keys import RowKey

WORDS = [
    *MISSING_SPELLINGS,
    *BOOLEAN_DIGITS,
    *("inf", "Infinity ", "1.0082099E7", "10082099", "2026-03-01T10:00", "2026-03-01t10:00:00z"),
    *("Straße", "\u212a", "k", "a\n", "(12.5)", "12,5", "1e5", "e5", "m239294"),
]


def create_batch(seed):
    generator = np.random.default_rng(seed)
    sizes = generator.integers(5, size=3 * MIN_VECTOR_LENGTH)
    texts = ["".join(generator.choice(list("01aAeEnN.,- "), size)) for size in sizes]
    texts += [*WORDS, *map(str.upper, WORDS), None]
    cells = pa.record_batch({"x": pa.array(texts).take(generator.permutation(len(texts)))})
    return Batch("table", cells, np.arange(len(cells)))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "hash_rows",
    [
        lambda batch: hash_split_values(batch, "x"),
        lambda batch: hash_split_values(batch, "x", expands_java_codes=True),
        RowKey(None, (), ("x",)).hash_values,
    ],
)
def test_row_has_the_same_hash_in_a_large_batch(hash_rows, seed):
    batch = create_batch(seed)
    assert len(batch.read_dictionary("x")[0]) >= MIN_VECTOR_LENGTH
    parts = [batch.take_rows(rows) for rows in np.array_split(np.arange(len(batch)), 8)]
    np.testing.assert_array_equal(hash_rows(batch), np.concatenate(list(map(hash_rows, parts))))


@pytest.mark.parametrize("decimal_mark", [".", ",", None])
def test_skipped_words_are_invalid_numbers(decimal_mark):
    texts = create_batch(0).get_column("x").fill_null("")
    keys = pa.array([text.strip().lower() for text in texts.to_pylist()])
    expected = batch_module._parse_lowercase_text(keys, decimal_mark)
    np.testing.assert_equal(batch_module._parse_text(texts, decimal_mark), expected)


def test_spellings_are_counted_in_the_order_of_their_first_rows():
    batches = [create_batch(seed) for seed in range(3)]
    batches = [Batch("table", item.cells.drop_null(), item.row_numbers[1:]) for item in batches]
    expected = Counter(text for batch in batches for text in batch.get_column("x").to_pylist())
    assert list(Column(batches, "x").spelling_counts.items()) == list(expected.items())


def test_merged_spelling_has_the_position_of_its_first_text():
    counts = {"None": 1, "ab": 1, "m1": 2, "07": 3, " AB": 2, "AB": 4, "7": 5, "M2": 6}
    expected = [("AB", 7), ("m1", 2), ("7", 8), ("M2", 6), ("", 1)]
    assert list(merge_spellings(counts).items()) == expected


@pytest.mark.parametrize("decimal_mark", [".", ",", None])
def test_columns_that_are_parsed_together_have_their_own_numbers(decimal_mark):
    generator, cells = np.random.default_rng(0), ["7", "-1e3", None, "NA", "1.5", "1,5", "t", "x"]
    for cell_count in [*range(1, len(cells) + 1)] * 4:
        columns = {name: generator.choice(cells[:cell_count], 3).tolist() for name in "abc"}
        table = pa.record_batch(columns, pa.schema(dict.fromkeys("abc", pa.string())))
        batch, expected = (Batch("table", table, np.arange(3), decimal_mark) for _ in range(2))
        batch.parse_together(["c", "a", "b"])
        for name in columns:
            np.testing.assert_equal(batch.parse_numbers(name), expected.parse_numbers(name))
