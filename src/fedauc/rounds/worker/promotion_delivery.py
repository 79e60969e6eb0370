"""A worker's delivery of the newest promotion to its subscribers, during one term.

A member that has restarted does not know the log index of the model in its file. So it is answered
only after a linearizable read, which a deposed leader cannot complete.
"""

from dataclasses import dataclass

import msgspec

from fedauc.protocol.promoted_model import NO_PROMOTION, ModelDigest, PromotedModel
from fedauc.rounds.worker.member_link import MemberLink


@dataclass(slots=True)
class _Subscriber:
    link: MemberLink
    digest: ModelDigest  # From its `Subscribe`, until that is answered.
    read_id: int
    log_index: int = 0  # Of the newest promotion whose model it has.


class PromotionDelivery:
    def __init__(self) -> None:
        self._promoted: PromotedModel | None = None
        self._subscribers: dict[str, _Subscriber] = {}
        self._confirmed_read_id = 0

    def set_promotion(self, promoted: PromotedModel) -> None:
        self._promoted = promoted
        for subscriber in list(self._subscribers.values()):
            self._send_promotion(subscriber)

    def confirm_read(self, read_id: int) -> None:
        previous_read_id, self._confirmed_read_id = self._confirmed_read_id, read_id
        for subscriber in list(self._subscribers.values()):
            if subscriber.read_id > previous_read_id:
                self._send_promotion(subscriber)

    def add_subscriber(self, link: MemberLink, digest: ModelDigest, read_id: int) -> None:
        """`read_id` is 0 if the subscription needs no linearizable read."""
        self._subscribers[link.name], link.held_model = _Subscriber(link, digest, read_id), None
        self._send_promotion(self._subscribers[link.name])

    def remove_subscriber(self, name: str) -> None:
        del self._subscribers[name]

    def _send_promotion(self, subscriber: _Subscriber) -> None:
        promoted = self._promoted
        if subscriber.read_id > self._confirmed_read_id:
            return
        if promoted is None and subscriber.digest and subscriber.read_id:
            subscriber.digest = b""  # It names a model that a restore has discarded.
            subscriber.link.send(NO_PROMOTION)
        if promoted is None or promoted.log_index == subscriber.log_index:
            return
        subscriber.link.held_model = promoted
        if promoted.digest == subscriber.digest:
            promoted = msgspec.structs.replace(promoted, data=b"")
        if promoted.digest:
            subscriber.log_index, subscriber.digest = promoted.log_index, b""
        subscriber.link.send(promoted)
