import string

import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.data.encoding.text_matching import MIN_VECTOR_LENGTH, find_indexes
from fedauc.data.features.spellings import PLAIN_TEXT, compute_key, expand_java_code
from fedauc.data.features.value_matching import KeyRules, ValueMatcher

PLAIN_TEXTS = st.from_regex(PLAIN_TEXT, fullmatch=True)
TEXTS = st.one_of(
    st.text("01eE-+., 'aAß\u212a\n*", max_size=6),
    st.text(string.printable, max_size=4),
    st.sampled_from(["NA", "null", "1.0082099E7", "10082099", "a" * 256, "a" * 300 + "B"]),
)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(PLAIN_TEXTS | TEXTS)
def test_key_of_a_plain_text_is_its_lower_case(text):
    if PLAIN_TEXT.fullmatch(text):
        assert compute_key(expand_java_code(text)) == text.lower()


@settings(max_examples=100, derandomize=True, deadline=None)
@given(
    values=st.lists(TEXTS | st.integers(0, 63), max_size=12, unique=True),
    texts=st.lists(TEXTS, min_size=1, max_size=20),
    bucket_count=st.sampled_from([0, 7, 1 << 20]),
    rules=st.builds(KeyRules, st.booleans(), st.booleans()),
)
def test_many_texts_get_the_indexes_of_single_ones(values, texts, bucket_count, rules):
    matcher = ValueMatcher(values, bucket_count, rules)
    listed = [value for value in values if isinstance(value, str)]
    texts = (texts + listed + [text.swapcase() for text in listed]) * MIN_VECTOR_LENGTH
    cells = pa.array(["sliced off", *texts])[1:]
    assert find_indexes(matcher, cells).tolist() == list(map(matcher.find_index, texts))
