"""A worker's state for one connection of an authenticated member."""

from collections.abc import Callable
from dataclasses import dataclass, field

from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL, Identity
from fedauc.protocol.member_messages import Position, Proposal, ReplicaMessage, WorkerHost
from fedauc.protocol.promoted_model import PromotedModel
from fedauc.rounds.worker.shard import HeldUpdate

# A correct member sends one message per model. The rest of the allowance is for retries.
MESSAGES_PER_MODEL = 16


class ProtocolError(FedaucError):
    """The member's connection is closed with this message."""


@dataclass(eq=False, slots=True)
class MemberLink:
    identity: Identity
    send: Callable[[ReplicaMessage], None]
    close: Callable[[str], None]
    model_name: str = DEFAULT_MODEL  # As the member requested it. That model may not exist.
    has_joined: bool = False  # Whether it may learn anything about that model.
    worker_host: WorkerHost | None = None
    member_index: int = -1  # In the model's roster, or -1 until that has the member.
    is_enrollment_revoked: bool = False  # See `SetRoster.revoked_names`.
    is_model_requested: bool = False
    newest: Position | None = None  # As the member claims.
    newest_sent: Position = (0, 0, False)
    read_id: int = 0  # No model is sent until this linearizable read is confirmed.
    # Those without an answer, by job ID and base version, in the order of their arrival.
    updates: dict[tuple[int, int], HeldUpdate] = field(default_factory=dict)
    proposal: Proposal | None = None  # The one that was sent since the newest model.
    noticed_job_id: int = 0
    announced_spec: bytes = b""  # Of the last announcement since the member subscribed.
    held_model: PromotedModel | None = None  # The last one that the member has received or named.
    has_declined: bool = False
    message_allowance: int = MESSAGES_PER_MODEL

    @property
    def name(self) -> str:
        return self.identity.name
