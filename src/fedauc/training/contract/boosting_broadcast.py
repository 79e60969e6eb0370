"""What every member receives for a boosting round, beside the increments that it lacks."""

from functools import lru_cache
from typing import Literal

import msgspec

from fedauc.training.contract.histogram_noise import HistogramNoise
from fedauc.training.contract.request import read_envelope
from fedauc.training.contract.rotation import Rotation
from fedauc.training.contract.volumes import ShareCheck
from fedauc.trees.request import decode_request
from fedauc.wire import decode_strictly


class BoostingBroadcast(msgspec.Struct, frozen=True, omit_defaults=True):
    """A member refuses a field that it does not know, because that may be a privacy rule."""

    kind: Literal["counting", "rules"]
    round_index: int  # The count of rounds that the job has committed.
    class_totals: tuple[float, float]  # This and the next two are as in `Broadcast`.
    batch_limits: tuple[int, int]
    max_scores: tuple[float, float]
    sum_noise: HistogramNoise | None
    request: bytes  # An encoded `RoundRequest`.
    rotation: Rotation | None = None
    share_check: ShareCheck | None = None
    weight_ratio: int = 1  # See fraud_weights.py.

    @property
    def row_sensitivities(self) -> tuple[float, float]:
        return decode_request(self.request).max_row_norms


@lru_cache(maxsize=2)  # Many simulated members share a process.
def decode_boosting_broadcast(data: bytes) -> BoostingBroadcast:
    return decode_strictly(data, BoostingBroadcast)


def split_broadcast(data: bytes) -> tuple[BoostingBroadcast, list[memoryview]]:
    """Return the two arguments of `join_broadcast`."""
    _, request, increments = read_envelope(data)
    return decode_boosting_broadcast(request), increments
