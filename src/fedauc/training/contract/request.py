"""What the requests of all kinds of round have in common. See `fedauc.training.kinds`.

A broadcast and a screening request are MessagePack maps whose field `kind` names their kind.
"""

from typing import NamedTuple, Protocol

import msgspec

from fedauc.training.contract.volumes import ShareCheck


class Request(Protocol):
    """A decoded broadcast. Pairs are by class."""

    @property
    def round_index(self) -> int:
        """The count of rounds that the job has committed."""

    @property
    def max_scores(self) -> tuple[float, float]:
        """The limits to which members clamp the scores that they share."""

    @property
    def share_check(self) -> ShareCheck | None:
        """Lets a member find that it samples its legitimate rows at a higher rate than others."""

    @property
    def row_sensitivities(self) -> tuple[float, float]:
        """The largest norm of one row's term in a member's sum, or `math.inf` if it has no limit.

        The norm is the one in which the kind's noise is isotropic.
        """


class Envelope(NamedTuple):
    kind: str
    request: bytes
    increments: list[memoryview]  # All of the job's.


class _Fields(msgspec.Struct):
    """Those of a request, or else of a `JoinedBroadcast`."""

    kind: str = ""
    broadcast: memoryview | None = None
    increments: list[memoryview] = []


def read_envelope(data: bytes) -> Envelope:
    """`data` is a request, or the result of `join_broadcast`."""
    fields = msgspec.msgpack.decode(data, type=_Fields)
    if fields.broadcast is None:
        return Envelope(fields.kind, data, [])
    return read_envelope(bytes(fields.broadcast))._replace(increments=fields.increments)
