"""A finding before it is reported: its partitions and its level stay at the member."""

from collections.abc import Sequence
from typing import NamedTuple

from fedauc.data.partitions.samples import Partition
from fedauc.protocol.data_report import DataFinding


class PartitionFinding(NamedTuple):
    message: DataFinding
    partitions: Sequence[Partition] = ()
    # The finding is steady if the previous job had it at this level or above. With None, never.
    level: int | None = None

    @property
    def key(self) -> str:
        return f"{self.message.kind}:{self.message.column}"
