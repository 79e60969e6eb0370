"""The values that pass between screening and the training code.

Raw gradients stay in the worker processes. One round is:

    UpdateInspector.load_context         worker   the previous round's context
    UpdateInspector.compute_statistics   worker   updates -> one fixed-width row per update
    Screen.screen_updates                leader   statistics -> multipliers and findings
    UpdateInspector.sum_moments          worker   updates, coefficients -> partial sum
    Screen.record_step                   leader   partial sums, new weights, new tables
    Screen.encode_state, encode_context  leader   the replicated state; the next context

Wherever a value is given per class, fraud (positive) comes first.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

VECTOR_COUNT = 16


class InspectedUpdate(Protocol):
    """An update that passed admission, so all of its values are finite."""

    def get_gradient(self, class_index: int) -> NDArray[np.float32]:
        """Return the batch-mean gradient of a class that has scores."""

    @property
    def score_codes(self) -> Sequence[NDArray[np.int16]]:
        """Each class's quantized scores in ascending order; empty for a withheld class."""

    @property
    def member_index(self) -> int: ...


class Finding(msgspec.Struct, frozen=True, array_like=True):
    """A screening decision against one member in one version."""

    member_index: int
    action: Literal["clipped", "excluded"]
    reason: str


@dataclass(frozen=True)
class Decision:
    """`multipliers` applies to both class gradients of an update and to its pool weight."""

    multipliers: NDArray[np.float64]  # [update_count], in [0, 1].
    findings: list[Finding]  # One for each multiplier below 1.
    excluded_members: NDArray[np.int64]  # Member indexes whose older pool entries are dropped too.
    score_range: tuple[float, float]  # The round's scores are clipped to this interval.


@dataclass(frozen=True)
class Step:
    """The outcome of a round, and the new version as members receive it."""

    previous_weights: NDArray[np.float32]
    weights: NDArray[np.float32]
    aggregate: NDArray[np.float32]  # [2, parameter_count]: the weighted mean class gradients.
    moments: Sequence[bytes]  # The results of `UpdateInspector.sum_moments`.
    tables: NDArray[np.float32]  # [2, len(GRID)]: phi+ and phi-.
