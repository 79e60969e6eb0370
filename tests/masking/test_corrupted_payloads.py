from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.masking.streams import KeyPair
from fedauc.training.contract.masked_payload import (
    Masker,
    admit_helper_payload,
    admit_leader_payload,
)
from fedauc.training.contract.payload import MalformedUpdateError
from tests.training.support import UPDATE


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.integers(0, 2),
    st.dictionaries(st.integers(-100, 100), st.integers(0, 255), max_size=3),
    st.none() | st.integers(0, 1200),
)
@pytest.mark.parametrize("length", [3, 4097])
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
