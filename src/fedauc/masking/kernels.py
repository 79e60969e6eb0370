# mypy: ignore-errors
"""The compiled form of `fedauc.masking.shares.reduce_share`. Importing Numba is slow."""

import numpy as np

from fedauc.trees.kernels import compile_loop

BLOCK_LENGTH = 4096  # So many values stay in the first-level cache while all vectors pass.


@compile_loop
def reduce_share(values, matrix, weight, sums, products):
    """Every intermediate value is truncated to 32 bits, so that vectors have the most lanes."""
    assert len(values) == len(sums) == matrix.shape[1] and len(products) == len(matrix)
    products[:], last_index = 0, len(matrix) - 1
    for start in range(0, len(values), BLOCK_LENGTH):
        end = start + BLOCK_LENGTH
        block, block_sums = values[start:end], sums[start:end]
        for index in range(len(block)):
            block_sums[index] += np.uint32(weight) * block[index]
        for first in range(0, len(matrix), 4):  # Four vectors share each load of a value.
            row_0, row_1 = matrix[first, start:end], matrix[min(first + 1, last_index), start:end]
            row_2 = matrix[min(first + 2, last_index), start:end]
            row_3 = matrix[min(first + 3, last_index), start:end]
            total_0 = total_1 = total_2 = total_3 = np.int32(0)
            for index in range(len(block)):
                value = np.int32(block[index])
                total_0 = np.int32(total_0 + np.int32(row_0[index] * value))
                total_1 = np.int32(total_1 + np.int32(row_1[index] * value))
                total_2 = np.int32(total_2 + np.int32(row_2[index] * value))
                total_3 = np.int32(total_3 + np.int32(row_3[index] * value))
            for offset, total in enumerate((total_0, total_1, total_2, total_3)):
                if first + offset <= last_index:
                    products[first + offset] += np.uint32(total)
