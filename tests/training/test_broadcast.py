"""A member decodes what the leader encodes, and allocates only bounded memory for it."""

import numpy as np
import pytest

from fedauc.algorithms.model import MAX_PARAMETER_COUNT
from fedauc.algorithms.noise import MAX_CORRELATED_COLUMNS, Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.training.broadcast import Broadcast, decode_broadcast, encode_broadcast
from fedauc.training.interface import TrainingError


def create_broadcast(weight_count=10, column_count=2, terms=None):
    columns, factor = np.arange(column_count, dtype=np.uint16), np.eye(column_count)
    noise = Noise(Correlations(columns, factor), np.ones(column_count, np.float32), 0.25)
    tables, weights = np.ones((2, len(GRID)), np.float32), np.ones(weight_count, np.float32)
    return Broadcast(3, (10.0, 20.0), noise, tables, weights, terms=terms)


@pytest.mark.parametrize("terms", [[], [0], [7, 8, 2047]])
def test_terms_and_the_largest_weight_vector_are_decoded(terms):
    broadcast = create_broadcast(MAX_PARAMETER_COUNT, terms=np.array(terms, np.intp))
    decoded = decode_broadcast(encode_broadcast(broadcast))
    assert decoded.terms.tolist() == terms
    assert np.array_equal(decoded.weights, broadcast.weights)


@pytest.mark.parametrize(
    "sizes",
    [{"weight_count": MAX_PARAMETER_COUNT + 1}, {"column_count": MAX_CORRELATED_COLUMNS + 1}],
)
def test_oversized_array_is_refused(sizes):
    with pytest.raises(TrainingError, match="the limit is"):
        decode_broadcast(encode_broadcast(create_broadcast(**sizes)))
