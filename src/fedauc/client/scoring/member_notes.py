"""What `evaluate` and `compare` need of a member's notes. `member/trained_rows.py` provides it."""

from collections.abc import Collection
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.splitting.row_hashes import Hashes, Mask


class NotedRows(Protocol):
    columns: list[str]

    def mark_rows(
        self, batch: Batch, file_columns: Collection[str], inputs: NDArray[np.float32]
    ) -> tuple[Mask, Mask, Hashes]:
        """The masks have the rows that match by their IDs, and by their values."""


class MemberNotes(Protocol):
    def load_earlier_rows(self, spec: FeatureSpec, version: int) -> NotedRows | None: ...
