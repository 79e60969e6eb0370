"""Messages between the leader, the helper and the screener. docs/design/masking.md explains them.

Delivery is best effort. `Ping` and `Pong` count the other messages between the leader and each
peer, so a loss is noticed within one interval, and ends the epoch.
"""

import msgspec

from fedauc.masking.helper import MemberKey
from fedauc.masking.quantization import Vectors
from fedauc.masking.screener import ScreeningRequest, ScreeningResult
from fedauc.masking.shares import ProductShares, SumShare
from fedauc.pki.identity import DEFAULT_MODEL

EpochId = tuple[int, int]  # The leader's term, and a number that ascends within it.


class RoutedMessage(msgspec.Struct, tag=True, frozen=True, array_like=True, kw_only=True):
    model_name: str = DEFAULT_MODEL  # A model's `Environment` or `ModelWorker` sets it.


class Message(RoutedMessage, frozen=True):
    epoch_id: EpochId


class Ping(Message, frozen=True):
    """Leader to every peer."""

    job_id: int
    helper_id: int | None
    helper_key: bytes  # A helper that has restarted since it offered this key cannot serve.
    sent_count: int


class Pong(Message, frozen=True):
    public_key: bytes  # For the members, if this replica becomes the helper.
    signature: bytes
    has_noise_seed: bool
    is_intact: bool  # False once a message or a worker's state has been lost.
    sent_count: int
    has_workers: bool  # False while a worker hangs or cannot start. A helper needs all of them.


class NoiseSeed(Message, frozen=True):
    """Helper to every replica except the leader."""

    seed: bytes


class StartRound(Message, frozen=True):
    """Leader to helper."""

    version: int  # The base version of the round's updates.
    vectors: Vectors
    min_sum_rows: int
    open_length: int | None = None  # The rest of each class's sum needs an `OpenWithheld`.


class AddKeys(Message, frozen=True):
    """Leader to helper."""

    keys: list[MemberKey]


class NoisyProducts(Message, frozen=True):
    """Helper to leader."""

    version: int
    shares: ProductShares


class ScreenGroups(Message, frozen=True):
    """Leader to screener."""

    helper_id: int
    request: ScreeningRequest


class GroupsScreened(Message, frozen=True):
    """Screener to leader."""

    version: int
    result: ScreeningResult


class OpenScores(Message, frozen=True):
    """Leader to helper, after `ScreenGroups`. It fixes the round's plan."""

    version: int
    plan: bytes


class OpenSum(Message, frozen=True):
    """Screener to helper. The leader repeats it, in case that link is down."""

    version: int
    plan_digest: bytes
    levels: bytes


class MaskSum(Message, frozen=True):
    """Helper to leader: the histograms after `OpenScores`, and the gradients after `OpenSum`."""

    version: int
    partial_sum: SumShare


class OpenWithheld(Message, frozen=True):
    """Leader to helper, up to four times after the `MaskSum` of the first `open_length` values."""

    version: int
    selection: bytes  # One bit for each value of the sum.


class WithheldShare(Message, frozen=True):
    """Helper to leader."""

    version: int
    values: bytes  # uint32: the selected ones.


class RoleFailure(Message, frozen=True):
    """Helper or screener to leader, which fails the job."""

    reason: str


# These also pass between the helper's main process and its workers.
HelperRequest = StartRound | AddKeys | OpenScores | OpenSum
HelperResult = NoisyProducts | MaskSum

RoleRequest = Ping | NoiseSeed | HelperRequest | ScreenGroups | OpenWithheld
RoleResult = HelperResult | GroupsScreened | WithheldShare
RoleReply = Pong | RoleResult | RoleFailure
RoleMessage = RoleRequest | RoleReply

decode_role_message = msgspec.msgpack.Decoder(RoleMessage).decode
