"""The boundary between a training algorithm and its driver: Flower, or the in-process tuner.

Algorithms do not import Flower, and exchange raw bytes, which avoids Flower's NumPy serialization.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import Model
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.interface import LocalTrainer
from fedauc.training.holdout.parts import EncodedHoldout


class Federation(NamedTuple):
    """What the server knows before the job starts."""

    input_width: int
    continuous_inputs: tuple[int, ...]
    holdout: EncodedHoldout
    row_counts: NDArray[np.int64]  # [member_count, 2], fraud first.
    selection_rates: NDArray[np.float64]  # By member index: the fraction of rounds that select it.


class MemberTask(NamedTuple):
    """Picklable instructions for one client."""

    row_limits: tuple[int, int] | None  # None if the client reads no file.
    create_trainer: Callable[[MemberRows], LocalTrainer]


class Algorithm(Protocol):
    model: Model
    round_count: int  # An upper bound.
    weights: bytes  # float32
    broadcast: bytes
    is_final: bool

    def create_member_task(self, member_index: int) -> MemberTask: ...

    def apply_updates(self, member_indexes: Sequence[int], payloads: Sequence[bytes]) -> None:
        """Advance one round. `member_indexes` is sorted."""
