"""A member decodes what the leader encodes, and allocates only bounded memory for it."""

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import MAX_PARAMETER_COUNT
from fedauc.algorithms.noise import MAX_CORRELATED_COLUMNS, Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.training.contract.broadcast import (
    Broadcast,
    decode_broadcast,
    encode_broadcast,
)
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.contract.sum_noise import ClassNoise, SumNoise
from fedauc.wire import UnsupportedFeatureError
from tests.training.support import Job, create_consortium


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


def create_protected_broadcast():
    sum_noise = SumNoise([], 7, [1], 2.0, 3.0, [ClassNoise(0.5, 0.25), None])
    return create_broadcast()._replace(
        max_fraud_score=1.5, max_legitimate_score=2.5, sum_noise=sum_noise, batch_limits=(40, 0)
    )


@pytest.mark.parametrize("parent_name", [None, "sum_noise"])
def test_unknown_field_is_refused_by_name(parent_name):
    fields = msgspec.msgpack.decode(encode_broadcast(create_protected_broadcast()))
    fields.get(parent_name, fields)["min_cell_rows"] = 8
    with pytest.raises(UnsupportedFeatureError, match="min_cell_rows"):
        decode_broadcast(msgspec.msgpack.encode(fields))


@pytest.mark.parametrize("scale", [0, 1e-9, 0.1, 1e6])
@pytest.mark.parametrize("outlier", [0, 1e3, -1e3])
def test_weights_of_any_scale_keep_a_small_relative_error(scale, outlier):
    job = Job(create_consortium(), TrainingSettings())
    weights = np.float32(scale * np.r_[outlier, np.random.default_rng(0).normal(size=20_000)])
    data = encode_broadcast(decode_broadcast(job.snapshots[0].broadcast)._replace(weights=weights))
    error = decode_broadcast(data).weights - weights
    assert np.linalg.norm(error) <= 0.025 * np.linalg.norm(weights)
    assert scale > 1 or len(data) < len(weights) + len(job.snapshots[0].broadcast)
