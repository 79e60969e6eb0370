import numpy as np
import pytest

from fedauc.training.contract.broadcast import decode_broadcast, encode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from tests.training.support import Job, create_consortium


@pytest.mark.parametrize("scale", [0, 1e-9, 0.1, 1e6])
@pytest.mark.parametrize("outlier", [0, 1e3, -1e3])
def test_weights_of_any_scale_keep_a_small_relative_error(scale, outlier):
    job = Job(create_consortium(), TrainingSettings())
    weights = np.float32(scale * np.r_[outlier, np.random.default_rng(0).normal(size=20_000)])
    data = encode_broadcast(decode_broadcast(job.snapshots[0].broadcast)._replace(weights=weights))
    error = decode_broadcast(data).weights - weights
    assert np.linalg.norm(error) <= 0.025 * np.linalg.norm(weights)
    assert scale > 1 or len(data) < len(weights) + len(job.snapshots[0].broadcast)
