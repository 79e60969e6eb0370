"""Input noise that has the correlations of the continuous inputs.

Independent noise would erase a signal that lies in the difference of two correlated columns. The
coordinator derives a `basis` from unlabelled probe rows, and every member builds the same table of
noise from it. Other inputs, such as indicators, get independent noise. See journal/optimizer.md.
"""

import struct
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray

MAX_CORRELATED_COLUMNS = 96  # Bounds the basis to 10 KB. The most correlated columns are chosen.
_TABLE_VALUE_COUNT = 2**19
_HEADER = struct.Struct("<H")  # The column count; uint16 columns and a float16 triangle follow.


class InputNoise(NamedTuple):
    basis: bytes
    continuous_deviation: float
    indicator_deviation: float

    def add_noise(self, rows: FloatArray, key: int) -> FloatArray:
        """Return at most `BLOCK_ROW_COUNT` `rows` plus the window of noise that `key` selects."""
        table, is_continuous = _create_table(self.basis, rows.shape[1])
        deviations = np.where(
            is_continuous,
            np.float32(self.continuous_deviation),
            np.float32(self.indicator_deviation),
        )
        start = key % (len(table) - len(rows))
        noisy: FloatArray = table[start : start + len(rows)] * deviations
        noisy += rows
        return noisy


def compute_noise_basis(probe_rows: FloatArray) -> bytes:
    """Return the continuous columns and the Cholesky factor of their correlation matrix."""
    distinct_counts = 1 + np.count_nonzero(np.diff(np.sort(probe_rows, axis=0), axis=0), axis=0)
    columns = np.flatnonzero(distinct_counts > 2)
    values = probe_rows[:, columns].astype(np.float64)
    values -= values.mean(axis=0)
    values /= np.linalg.norm(values, axis=0)
    correlations, identity = values.T @ values, np.eye(len(columns))
    strongest = np.abs(correlations - identity).max(axis=0, initial=0)
    kept = np.argsort(-strongest, kind="stable")[:MAX_CORRELATED_COLUMNS]
    factor = np.linalg.cholesky((correlations + 1e-4 * identity)[np.ix_(kept, kept)])
    triangle = factor[np.tril_indices(len(kept))].astype(np.float16)
    return _HEADER.pack(len(kept)) + columns[kept].astype(np.uint16).tobytes() + triangle.tobytes()


@lru_cache(maxsize=2)
def _create_table(basis: bytes, input_width: int) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return rows of unit-variance noise, and which columns are continuous."""
    (count,) = _HEADER.unpack_from(basis)
    columns = np.frombuffer(basis, np.uint16, count, _HEADER.size)
    factor = np.zeros((count, count), np.float32)
    factor[np.tril_indices(count)] = np.frombuffer(
        basis, np.float16, offset=_HEADER.size + columns.nbytes
    )
    row_count = max(_TABLE_VALUE_COUNT // input_width, 8 * BLOCK_ROW_COUNT)
    table = np.random.default_rng(1).standard_normal((row_count, input_width), np.float32)
    table[:, columns] = table[:, columns] @ factor.T
    return table, np.isin(np.arange(input_width), columns)
