"""Prepares nodes for `kernels.match_rows`, which tests one condition on 512 rows at once.

Invariant: each distinct condition is one test `(byte - low) & flag <= span`, in 8-bit arithmetic.

The byte of an interval is its column's bin. Intervals may wrap around, so they include complements
and the missing bin. Any other set of bins is a flag in a byte that a lookup derives from the bin.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class ConditionTable(NamedTuple):
    lookup_columns: NDArray[np.int32]
    lookups: NDArray[np.uint8]  # [lookup_count, BIN_COUNT]: the flags of the sets without the bin.
    sources: NDArray[np.int32]  # By test: a lookup's index, or `lookup_count` plus a column's.
    operands: NDArray[np.uint8]  # [test_count, 3]: `low`, `flag` and `span`.
    node_starts: NDArray[np.int32]
    node_tests: NDArray[np.int32]  # By condition.


def create_condition_table(
    starts: NDArray[np.int32], columns: NDArray[np.int16], masks: NDArray[np.uint8]
) -> ConditionTable:
    """The arguments are the fields of `Nodes`."""
    # Big-endian columns sort the tests by column, which then stays in the first cache.
    keys = np.hstack([columns.astype(">i2")[:, None].view(np.uint8), masks])
    tests = np.unique_all(keys.view(f"V{keys.shape[1]}")[:, 0])
    columns, masks = columns[tests.indices], masks[tests.indices]
    masks = np.unpackbits(masks, axis=1, bitorder="little").view(np.bool_)
    is_start = masks & ~np.roll(masks, 1, axis=1)
    operands = np.c_[is_start.argmax(axis=1), np.full(len(masks), 255), masks.sum(axis=1) - 1]
    sets = np.flatnonzero(is_start.sum(axis=1) != 1)
    shifts = (np.arange(len(sets)) - columns[sets].searchsorted(columns[sets])) % 8
    firsts, flags = np.flatnonzero(shifts == 0), (1 << shifts).astype(np.uint8)
    sources = len(firsts) + columns.astype(np.int32)
    sources[sets], operands[sets] = (shifts == 0).cumsum() - 1, np.outer(flags, [0, 1, 0])
    return ConditionTable(
        columns[sets[firsts]].astype(np.int32),
        np.bitwise_or.reduceat(~masks[sets] * flags[:, None], firsts),
        sources,
        operands.astype(np.uint8),
        starts,
        tests.inverse_indices.astype(np.int32),
    )
