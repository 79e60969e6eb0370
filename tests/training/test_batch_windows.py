import numpy as np

from fedauc.training.batches import BatchSelector


def test_batch_is_the_window_of_its_round():
    selector = BatchSelector(np.random.default_rng(0).standard_normal((4096, 6), np.float32), 5)
    for round_index in range(160):
        indexes, _ = selector.select_indexes(256, round_index, None)
        np.testing.assert_array_equal(indexes, (round_index * 256 + np.arange(256)) % 4096)
