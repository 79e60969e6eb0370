from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.masking.packing import pack_values, read_packed_values
from fedauc.masking.streams import HISTOGRAM_BYTES, MASK_BITS, MIN_PACKED_LENGTH, KeyPair
from fedauc.training.masked_payload import Masker, admit_helper_payload, admit_leader_payload
from fedauc.training.payload import MalformedUpdateError
from tests.training.test_payload import UPDATE


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 2**MASK_BITS) | st.integers(0, 2**32 - 1), min_size=1))
def test_any_values_survive_packing(values):
    data = b"".join([b"x", *pack_values(np.array(values, np.uint32))])
    plain, end = read_packed_values(data, 1, len(values))
    assert plain.unpack_values().tolist() == values and end == len(data) == 1 + 4 * len(values)

    values = values * (MIN_PACKED_LENGTH // len(values) + 1)
    data = b"".join([b"x", *pack_values(np.array(values, np.uint32))])
    packed, end = read_packed_values(data, 1, len(values))
    assert packed.unpack_values().tolist() == values
    overflow_count = sum(value >= 2**MASK_BITS for value in values)
    assert end == len(data) == pytest.approx(5 + 2.5 * len(values) + 8 * overflow_count, abs=0.5)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.integers(0, 2),
    st.dictionaries(st.integers(-100, 100), st.integers(0, 255), max_size=3),
    st.none() | st.integers(0, 1200),
)
@pytest.mark.parametrize("length", [3, MIN_PACKED_LENGTH + 1])
def test_corrupted_payload_is_refused_or_readable(length, payload_index, changes, size_bytes):
    helper_key = KeyPair(bytes(32)).public_key
    masker = Masker(helper_key, 0, np.random.default_rng(0).bytes)
    arguments = replace(UPDATE, gradients=np.resize(UPDATE.gradients, (2, length))), 0, (1, 1)
    payloads = masker.mask_for_leader(*arguments), *masker.mask_for_helper(*arguments)
    data = bytearray(payloads[payload_index])
    for index, value in changes.items():
        data[index % len(data)] = value
    try:
        if payload_index == 2:
            _, share = admit_helper_payload(bytes(data[:size_bytes]), length)
        else:
            share = admit_leader_payload(bytes(data[:size_bytes]), 0, length, helper_key).share
    except MalformedUpdateError:
        assert changes or size_bytes is not None
        return
    assert all(
        len(share.get_gradient(index)) == length for index in np.flatnonzero(share.term_kinds)
    )


@pytest.mark.parametrize("class_index", [0, 1])
@pytest.mark.parametrize("overflow_count", [1, 2, 128, 255, 2**16, 2**31, 2**32 - 1])
def test_payload_with_a_false_overflow_count_is_refused(class_index, overflow_count):
    length, helper_key = MIN_PACKED_LENGTH, KeyPair(bytes(32)).public_key
    masker = Masker(helper_key, 0, np.random.default_rng(0).bytes)
    arguments = replace(UPDATE, gradients=np.zeros((2, length), np.float32)), 0, (1, 1)
    # Only the gradients of later classes and one histogram follow the count.
    end = -HISTOGRAM_BYTES - (1 - class_index) * (length * MASK_BITS // 8 + 4)

    def replace_count(payload):
        assert payload[end - 4 : end] == bytes(4)
        return payload[: end - 4] + overflow_count.to_bytes(4, "little") + payload[end:]

    leader_payload = replace_count(masker.mask_for_leader(*arguments))
    helper_payload = replace_count(masker.mask_for_helper(*arguments)[1])
    with pytest.raises(MalformedUpdateError):
        admit_leader_payload(leader_payload, 0, length, helper_key)
    with pytest.raises(MalformedUpdateError):
        admit_helper_payload(helper_payload, length)


def test_overflow_index_beyond_the_gradient_is_refused():
    length = MIN_PACKED_LENGTH
    data = b"".join(pack_values(np.array([0] * (length - 1) + [2**31], np.uint32)))
    with pytest.raises(ValueError, match=f"overflow index {length}"):
        read_packed_values(data[:-8] + length.to_bytes(4, "little") + data[-4:], 0, length)
