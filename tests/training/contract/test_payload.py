"""The payloads that leave a member: their encoding, limits and rounding."""

import struct
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.lookup import LOOKUP_SCALE
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.noise import Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.simulation.attacks.unmasked_payload import decode_update, encode_update
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.contract.payload import MAX_GRADIENT_VALUE, LocalUpdate, MalformedUpdateError
from fedauc.training.member.network import compute_class_gradient
from tests.training.support import CODES, UPDATE

NO_CODES = CODES[:0]


@pytest.mark.parametrize(
    "update",
    [
        UPDATE,
        LocalUpdate((0, 70), (0, 32), UPDATE.gradients * [[0], [1]], (NO_CODES, CODES)),
        LocalUpdate((9, 0), (9, 0), UPDATE.gradients * [[1], [0]], (CODES, NO_CODES)),
        LocalUpdate((0, 0), (0, 0), UPDATE.gradients * 0, (NO_CODES, NO_CODES)),
    ],
)
def test_update_survives_encoding(update):
    decoded = decode_update(encode_update(update), 3)
    assert (decoded.row_counts, decoded.batch_sizes) == (update.row_counts, update.batch_sizes)
    np.testing.assert_array_equal(decoded.gradients, update.gradients)
    np.testing.assert_equal(decoded.score_codes, update.score_codes)


@pytest.mark.parametrize("row_count", [2**32 - 1, 2**32, 10**12])
def test_update_of_any_row_count_within_the_ceilings_is_encoded(row_count):
    try:
        data = encode_update(replace(UPDATE, row_counts=(9, row_count)))
    except struct.error as error:
        raise AssertionError(error) from error
    assert decode_update(data, 3).row_counts == (9, 2**32 - 1)


@pytest.mark.parametrize(
    "changes",
    [
        {"gradients": UPDATE.gradients * np.nan},
        {"gradients": UPDATE.gradients - np.inf},
        {"gradients": UPDATE.gradients * 1e30},
        {"gradients": UPDATE.gradients[:, :2]},
        {"row_counts": (8, 70)},
        {"row_counts": (9, 10**6), "batch_sizes": (9, 16_385)},
        {"batch_sizes": (3, 32)},
        {"score_codes": (NO_CODES, CODES)},
        {"score_codes": (CODES[::-1], CODES)},
        {"score_codes": (CODES, CODES * 20)},
    ],
)
def test_invalid_update_is_refused(changes):
    with pytest.raises(MalformedUpdateError):
        decode_update(encode_update(replace(UPDATE, **changes)), 3)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.dictionaries(st.integers(0, 47), st.integers(0, 255), max_size=3), st.integers(0, 200))
def test_corrupted_payload_is_refused_or_bounded(changes, length):
    payload = bytearray(encode_update(UPDATE))
    for index, value in changes.items():
        payload[index] = value
    try:
        update = decode_update(bytes(payload[:length]), 3)
    except MalformedUpdateError:
        return
    assert (np.abs(update.gradients) <= MAX_GRADIENT_VALUE).all()
    assert encode_update(update) == payload


def test_single_fraud_rows_lookup_gradient_is_one_unbiased_bit():
    model = create_model(ModelSettings(hidden_sizes=(2,)), 2, lookup_inputs=[(1, 64)])
    noise = Noise(Correlations(np.empty(0, np.uint16), np.empty((0, 0))), np.zeros(2, "f4"), 0.2)
    tables = np.full((2, len(GRID)), 0.3, np.float32)
    broadcast = Broadcast(0, (1, 1), noise, tables, model.initialize_weights(0))
    row, generator = np.zeros((1, 2), np.float32), np.random.default_rng(0)
    gradients = [compute_class_gradient(model, broadcast, 0, row, 8, generator) for _ in range(999)]
    values = np.array([gradient[-64:] for _, gradient in gradients]) / -LOOKUP_SCALE
    assert set(values[:, 0]) == {0, 1} and not values[:, 1:].any()
    assert values[:, 0].mean() == pytest.approx(0.3, abs=0.05)
