"""The kinds of round. Whoever receives a request finds its code here, by the request's `kind`.

The masked sum, the quorum and the log treat all kinds alike. See CONTRIBUTING.md to add one.
"""

from collections.abc import Callable
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import numpy as np

from fedauc.evaluation.layout import decode_task
from fedauc.evaluation.validity import screen_counts
from fedauc.masking.screener import ScreenProducts
from fedauc.screening.screener import screen_gradient_products, screen_histogram_products
from fedauc.training.boosting.trainer import StageInputs, resume_boosting, resume_network
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.interface import BaseVersion, Trainer
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.request import Request, read_envelope
from fedauc.training.member.boosting import BoostingMember
from fedauc.training.member.data import MemberData
from fedauc.training.member.evaluation import RowCounter
from fedauc.training.member.network import NetworkMember
from fedauc.wire import require_no_names

KindRequest = TypeVar("KindRequest", bound=Request)
_Received = TypeVar("_Received", bound=Request, contravariant=True)


class MemberRole(Protocol[_Received]):
    def compute_update(
        self,
        request: _Received,
        increments: list[memoryview],
        generator: np.random.Generator,
        row_share: float,
        /,
    ) -> LocalUpdate:
        """Return each class's vector, within `request.row_sensitivities`. `generator` is secret."""


class RoundKind(NamedTuple, Generic[KindRequest]):
    decode_request: Callable[[bytes], KindRequest]
    create_member: Callable[[MemberData], MemberRole[KindRequest]]  # Once in a job.
    screen_products: ScreenProducts
    # Takes the step, from a version whose broadcast has this kind. None if the sum adds no version.
    create_trainer: Callable[[StageInputs, BaseVersion], Trainer] | None


_HISTOGRAMS = RoundKind(
    decode_boosting_broadcast, BoostingMember, screen_histogram_products, resume_boosting
)
ROUND_KINDS: dict[str, RoundKind[Any]] = {
    "network": RoundKind(decode_broadcast, NetworkMember, screen_gradient_products, resume_network),
    "counting": _HISTOGRAMS,
    "rules": _HISTOGRAMS,
    "evaluation": RoundKind(decode_task, RowCounter, screen_counts, None),
}


def get_round_kind(name: str) -> RoundKind[Any]:
    """Raises `UnsupportedFeatureError` for a kind of a newer release."""
    require_no_names("round kind", [] if name in ROUND_KINDS else [name])
    return ROUND_KINDS[name]


def decode_round_request(broadcast: bytes) -> Request:
    envelope = read_envelope(broadcast)
    request: Request = get_round_kind(envelope.kind).decode_request(envelope.request)
    return request
