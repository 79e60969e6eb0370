"""What every member receives for a boosting round, beside the increments that it lacks."""

from functools import lru_cache

import msgspec

from fedauc.training.contract.histogram_noise import HistogramNoise
from fedauc.training.contract.increments import JoinedBroadcast
from fedauc.training.contract.rotation import Rotation
from fedauc.wire import decode_strictly


class BoostingBroadcast(msgspec.Struct, frozen=True, tag=True, omit_defaults=True):
    """A member refuses a field that it does not know, because that may be a privacy rule."""

    round_index: int  # The count of rounds that the job has committed.
    class_totals: tuple[float, float]  # This and the next two are as in `Broadcast`.
    batch_limits: tuple[int, int]
    max_scores: tuple[float, float]
    sum_noise: HistogramNoise | None
    request: bytes  # An encoded `RoundRequest`.
    rotation: Rotation | None = None
    ignorable_fields: tuple[str, ...] = ()


@lru_cache(maxsize=2)  # Many simulated members share a process.
def decode_boosting_broadcast(data: bytes) -> BoostingBroadcast:
    return decode_strictly(data, BoostingBroadcast)


def split_broadcast(data: bytes) -> tuple[BoostingBroadcast, list[memoryview]]:
    """Return the two arguments of `join_broadcast`."""
    joined = msgspec.msgpack.decode(data, type=JoinedBroadcast)
    return decode_boosting_broadcast(bytes(joined.broadcast)), joined.increments
