"""The regularization of a job whose noisy sums have a sample of the members' rows."""

import pytest

from fedauc.algorithms.regularization import compute_noise_deviations
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from tests.training.support import Job, create_consortium


@pytest.mark.parametrize(("sum_noise", "expected_row_count"), [(1, 500), (0, 4000)])
def test_regularization_follows_the_batch_rows_of_a_noisy_sum(sum_noise, expected_row_count):
    settings = TrainingSettings(positive_batch_rows=500, sum_noise=sum_noise)
    job = Job(create_consortium([(4000, 4000)]), settings)
    *_, expected_dropout = compute_noise_deviations(expected_row_count, pair_error=0.5)
    noise = decode_broadcast(job.snapshots[0].broadcast).noise
    assert noise.dropout == pytest.approx(expected_dropout, rel=0.01)
