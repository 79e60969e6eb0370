import numpy as np

from fedauc.training.member.batches import select_batch_indexes


def test_batch_is_the_window_of_its_round():
    rows = np.random.default_rng(0).standard_normal((4096, 6), np.float32)
    for round_index in range(160):
        indexes = select_batch_indexes(rows, 256, 5, round_index, None)
        np.testing.assert_array_equal(indexes, (round_index * 256 + np.arange(256)) % 4096)
