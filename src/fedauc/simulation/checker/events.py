"""The events of `history.jsonl`: one JSON object per line, with its kind in `event`.

- `time` is in seconds on a clock that all recording processes share. A message is timed before it
  is sent and after it is received, so a delay never makes a correct history look wrong.
- The events of one member are in order. Those of different clients may interleave in any way, so
  the files of several processes can be concatenated.
- Digests are hexadecimal.
"""

from collections.abc import Iterator
from pathlib import Path

import msgspec

from fedauc.errors import FedaucError
from fedauc.simulation.checker.records import DEFAULT_MODEL

HISTORY_FORMAT_VERSION = 3  # Later versions only add events.
READ_SIZE_BYTES = 1 << 20

Position = tuple[int, int, bool]  # (job_order, version, whether the job has ended)
PayloadLocation = tuple[str, int, int]  # (file name beside the history, offset, length)


class HistoryError(FedaucError):
    """A history file cannot be decoded."""


class _ModelEvent(msgspec.Struct, frozen=True, gc=False, omit_defaults=True, kw_only=True):
    model: str = DEFAULT_MODEL  # A member has a separate session for each named model.


class BaseEvent(_ModelEvent, tag=True, tag_field="event", frozen=True):
    time: float


class RecordingStarted(BaseEvent, frozen=True):
    format_version: int


class MemberStarted(BaseEvent, frozen=True):
    """The member starts or restarts, with no memory and no connection."""

    member: str


class Disconnected(BaseEvent, frozen=True):
    member: str
    replica: int


class LeadershipReceived(BaseEvent, frozen=True):
    """The replica has dropped this connection's subscription. `term` is 0 unless it leads."""

    member: str
    replica: int
    term: int


class SubscribeSent(BaseEvent, frozen=True):
    member: str
    replica: int
    newest: Position | None


class UpdateComputed(BaseEvent, frozen=True):
    """The member's next new payload under this ID is computed from that model or proposal."""

    member: str
    job_id: int
    base_version: int
    content_crc32: int  # Of the broadcast, followed by the newest increment.


class HelperUploadSent(BaseEvent, frozen=True):
    """Masked values. The member's next update on that base version holds their key."""

    member: str
    replica: int
    base_version: int


class UpdateSent(BaseEvent, frozen=True):
    member: str
    replica: int
    job_id: int
    base_version: int
    digest: str
    payload: PayloadLocation | None = None
    mask_key: str = ""  # Recorded only with `payload`.
    # The member's newest upload to a helper, which `payload` may refer to.
    helper_payload: PayloadLocation | None = None


class ReceiptReceived(BaseEvent, frozen=True):
    member: str
    replica: int
    job_id: int
    base_version: int
    status: str
    digest: str


class ModelReceived(BaseEvent, frozen=True):
    member: str
    replica: int
    job_id: int
    version: int
    digest: str
    broadcast_crc32: int | None  # None once the job has ended.
    is_discarded: bool = False  # The member's session did not pass the model on to training.
    # The range of the job's increments that the message held, and `join_crc32s` of them.
    increments: tuple[int, int, int] = (0, 0, 0)
    job_order: int = 0  # The job's rank among its model's started jobs, if that is not `job_id`.


class VersionObserved(BaseEvent, frozen=True):
    """An operator was told that the version is committed."""

    job_id: int
    version: int
    digest: str
    holdout_auc: float


class PromotionObserved(BaseEvent, frozen=True):
    """An operator was told the promoted version, or 0, when the log ended at `log_index`."""

    log_index: int
    version: int


class ModelFileWritten(BaseEvent, frozen=True):
    """The member replaced its model file, for the promotion at `log_index`."""

    member: str
    log_index: int
    version: int
    weights_crc32: int


class ModelFileInspected(BaseEvent, frozen=True):
    """The member's file, once it had time to follow the log to `log_index`; 0 if unreadable."""

    member: str
    log_index: int
    version: int
    weights_crc32: int


PromotionEvent = PromotionObserved | ModelFileWritten | ModelFileInspected


class FaultInjected(BaseEvent, frozen=True):
    """For the reader of a history. No check depends on it."""

    action: str
    replicas: list[int]


class MajorityLost(BaseEvent, frozen=True):
    """From `time` to `end_time`, none of `replicas` could reach a majority of the replicas.

    `time` is taken after the fault is in force, and `end_time` before its repair begins.
    """

    end_time: float
    replicas: list[int]


Event = (
    RecordingStarted
    | MemberStarted
    | Disconnected
    | LeadershipReceived
    | SubscribeSent
    | UpdateComputed
    | HelperUploadSent
    | UpdateSent
    | ReceiptReceived
    | ModelReceived
    | VersionObserved
    | PromotionEvent
    | FaultInjected
    | MajorityLost
)


def read_events(path: Path) -> Iterator[Event]:
    decoder = msgspec.json.Decoder(Event)
    with path.open("rb") as file:
        while data := file.read(READ_SIZE_BYTES) + file.readline():
            try:
                yield from decoder.decode_lines(data)
            except msgspec.DecodeError as error:
                raise HistoryError(f"{path}: before byte {file.tell()}: {error}") from error
