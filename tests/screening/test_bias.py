"""Only a difference that sampling and rounding do not explain is a bias of the sum."""

import msgspec
import numpy as np
import pytest

from fedauc.screening.interface import MAX_BIAS_Z_SCORE
from fedauc.screening.leader import ScreeningState
from tests.screening.synthetic_rounds import BATCH_SIZE, SHIFT_DIRECTION, create_rounds

REFERENCE_VARIANCE = 2 / (16 * BATCH_SIZE)  # Of one entry of both classes' sum.


@pytest.mark.parametrize("is_rounding", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_rounding_noise_of_the_first_sum_is_no_bias(seed, is_rounding):
    rounds, variance = create_rounds(seed), 1.5 * REFERENCE_VARIANCE
    limit_aggregate = rounds.leader.limit_aggregate

    def limit_noisy_aggregate(aggregate, noise, rounding_variance):
        errors = rounds.generator.normal(0, variance**0.5, aggregate.shape[1])
        aggregate[0] += (errors * (1 - SHIFT_DIRECTION)).astype(np.float32)
        return limit_aggregate(aggregate, noise, is_rounding * variance)

    rounds.leader.limit_aggregate = limit_noisy_aggregate
    rounds.run_round()
    state = msgspec.msgpack.decode(rounds.leader.encode_state(), type=ScreeningState)
    assert (state.bias_z_score < MAX_BIAS_Z_SCORE) == is_rounding
