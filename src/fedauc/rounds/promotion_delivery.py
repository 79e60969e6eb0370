"""A worker's delivery of the promoted model to its subscribers, during one term."""

from collections.abc import Callable
from dataclasses import dataclass

from fedauc.protocol.promoted_model import HeldPromotion, PromotedModel
from fedauc.rounds.worker_messages import SetPromotedModel


@dataclass(slots=True)
class _Subscriber:
    send: Callable[[PromotedModel], None]
    held: HeldPromotion


class PromotionDelivery:
    def __init__(self) -> None:
        self._promoted: PromotedModel | None = None
        self._subscribers: dict[str, _Subscriber] = {}

    def set_model(self, message: SetPromotedModel) -> None:
        self._promoted = PromotedModel(message.model)
        for subscriber in list(self._subscribers.values()):
            self._send_model(subscriber)

    def add_subscriber(
        self, name: str, send: Callable[[PromotedModel], None], held: HeldPromotion
    ) -> None:
        self._subscribers[name] = _Subscriber(send, held)
        self._send_model(self._subscribers[name])

    def remove_subscriber(self, name: str) -> None:
        del self._subscribers[name]

    def _send_model(self, subscriber: _Subscriber) -> None:
        if self._promoted and subscriber.held != self._promoted.model.version:
            subscriber.held = self._promoted.model.version
            subscriber.send(self._promoted)
