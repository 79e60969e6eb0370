"""Encoded rows. Training code imports this module, so it must not import PyArrow."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.spec import FeatureSpec


class MemberRows(NamedTuple):
    """A uniform sample of each class of one member, in random order."""

    positive: NDArray[np.float32]  # [sample_size, input_width], C-contiguous.
    negative: NDArray[np.float32]
    row_counts: tuple[int, int]  # The (positive, negative) counts in the files, before sampling.


class Holdout(NamedTuple):
    """The whole held-out table, in file order."""

    spec: FeatureSpec
    features: NDArray[np.float32]  # [row_count, input_width], C-contiguous.
    labels: NDArray[np.bool_]  # True for a positive row.
    row_hashes: NDArray[np.uint64]  # Uniformly distributed, and equal for copies of a row.
