"""Presents the workers of one worker host to their replica as a single worker, without I/O.

A broadcast crosses the replica's link once per host, and so does a partial sum. A `Relay` serves
one connection to the replica, and none of its workers restarts meanwhile.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from fedauc.masking.plan import SumPlan
from fedauc.masking.shares import SumCollector
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.rounds.messages.role_messages import (
    AddKeys,
    EpochId,
    MaskSum,
    NoisyProducts,
    StartRound,
)
from fedauc.rounds.messages.worker_messages import (
    ConfirmRead,
    CoordinatorMessage,
    OpenRound,
    PartialSum,
    Presence,
    RequestRead,
    SetTerm,
    SumGradients,
    SumScores,
    UpdateBatch,
    WorkerMessage,
)

StructT = TypeVar("StructT", bound=msgspec.Struct)


@dataclass
class _LeaderRound:
    round_id: int = 0
    # By member index and route: the worker whose update the leader saw first, and therefore uses.
    holder_indexes: dict[tuple[int, int], int] = field(default_factory=dict)
    batches: list[UpdateBatch] = field(default_factory=list)
    summing_indexes: list[int] = field(default_factory=list)  # The workers with planned updates.
    sums: SumCollector = field(default_factory=lambda: SumCollector(0))


@dataclass
class _HelperRound:
    round_key: tuple[EpochId, int]  # The epoch and the base version.
    sums: SumCollector
    products: list[NoisyProducts] = field(default_factory=list)


class Relay:
    """After each batch of worker messages, the caller sends `pop_messages()` to the replica."""

    def __init__(
        self, worker_count: int, send: Callable[[Sequence[int], CoordinatorMessage], None]
    ) -> None:
        self._worker_count, self._send = worker_count, send
        self._outbox: list[WorkerMessage] = []
        # By model name:
        self._leader_rounds: defaultdict[str, _LeaderRound] = defaultdict(_LeaderRound)
        self._helper_rounds: dict[str, _HelperRound] = {}
        self._key_holder_indexes: dict[tuple[str, int], int] = {}  # By model and member index.
        # The workers, by model and member name.
        self._subscriptions: defaultdict[tuple[str, str], set[int]] = defaultdict(set)
        self._read_ids = itertools.count(1)
        self._unrequested_reads: dict[int, int] = {}  # Each worker's newest read ID.
        self._requested_reads: dict[int, dict[int, int]] = {}  # The same, by the host's read ID.

    def handle_coordinator_message(self, message: CoordinatorMessage) -> None:
        match message:
            case ConfirmRead():
                self._confirm_reads(message.read_id)
            case SumScores():
                self._request_partial_sums(message)
            case SumGradients():
                self._send(self._leader_rounds[message.model_name].summing_indexes, message)
            case AddKeys():
                self._distribute_keys(message)
            case _:
                self._observe_broadcast(message)
                self._send(range(self._worker_count), message)

    def handle_worker_message(self, worker_index: int, message: WorkerMessage) -> None:
        match message:
            case UpdateBatch() | PartialSum():
                if message.round_id == self._leader_rounds[message.model_name].round_id:
                    self._add_leader_result(worker_index, message)
            case NoisyProducts() | MaskSum():
                current = self._helper_rounds.get(message.model_name)
                if current and (message.epoch_id, message.version) == current.round_key:
                    self._add_helper_result(current, message)
            case RequestRead():
                self._unrequested_reads[worker_index] = message.read_id
            case Presence():
                self._set_presence(worker_index, message)
            case _:
                self._outbox.append(message)

    def pop_messages(self) -> list[WorkerMessage]:
        messages, self._outbox = self._outbox, []
        if self._unrequested_reads:
            read_id = next(self._read_ids)
            self._requested_reads[read_id], self._unrequested_reads = self._unrequested_reads, {}
            messages.append(RequestRead(read_id))
        for leader_round in self._leader_rounds.values():
            if batches := leader_round.batches:
                messages.append(_concatenate_fields(batches))
                batches.clear()
        for helper_round in self._helper_rounds.values():
            if products := helper_round.products:
                messages.append(_concatenate_fields(products))
                products.clear()
        return messages

    def _observe_broadcast(self, message: CoordinatorMessage) -> None:
        match message:
            case OpenRound():
                self._leader_rounds[message.model_name] = _LeaderRound(message.round_id)
            case StartRound():
                round_key, sums = (
                    (message.epoch_id, message.version),
                    SumCollector(self._worker_count),
                )
                self._helper_rounds[message.model_name] = _HelperRound(round_key, sums)
            case SetTerm():
                self._subscriptions.clear()

    def _confirm_reads(self, confirmed_id: int) -> None:
        for read_id in [read_id for read_id in self._requested_reads if read_id <= confirmed_id]:
            for worker_index, worker_read_id in self._requested_reads.pop(read_id).items():
                self._send([worker_index], ConfirmRead(worker_read_id))

    def _request_partial_sums(self, message: SumScores) -> None:
        plan, current = SumPlan(message.plan), self._leader_rounds[message.model_name]
        is_held = np.isin(plan.member_indexes, list(message.member_indexes))
        held_members = defaultdict(set)
        for member_index, route in np.c_[plan.member_indexes, plan.routes][is_held].tolist():
            held_members[current.holder_indexes[member_index, route]].add(member_index)
        current.summing_indexes = list(held_members)
        current.sums = SumCollector(len(held_members))
        for worker_index, member_indexes in held_members.items():
            self._send([worker_index], replace(message, member_indexes=member_indexes))

    def _distribute_keys(self, message: AddKeys) -> None:
        holders, keys = self._key_holder_indexes, defaultdict(list)
        for key in message.keys:
            member = message.model_name, key.member_index
            keys[holders.setdefault(member, len(holders) % self._worker_count)].append(key)
        for worker_index, worker_keys in keys.items():
            self._send([worker_index], replace(message, keys=worker_keys))

    def _add_leader_result(self, worker_index: int, message: UpdateBatch | PartialSum) -> None:
        current = self._leader_rounds[message.model_name]
        if isinstance(message, UpdateBatch):
            current.batches.append(message)
            routes = np.frombuffer(message.headers, HEADER_DTYPE)["route"].tolist()
            for key in zip(message.member_indexes, routes, strict=True):
                current.holder_indexes.setdefault(key, worker_index)
        elif total := current.sums.add_part(message.data):
            self._outbox.append(replace(message, data=total))

    def _add_helper_result(self, current: _HelperRound, message: NoisyProducts | MaskSum) -> None:
        if isinstance(message, NoisyProducts):
            current.products.append(message)
        elif total := current.sums.add_part(message.partial_sum):
            self._outbox.append(replace(message, partial_sum=total))

    def _set_presence(self, worker_index: int, message: Presence) -> None:
        """A member's new connection can open before another worker notices the old one's end."""
        worker_indexes = self._subscriptions[message.model_name, message.name]
        if message.is_subscribed:
            worker_indexes.add(worker_index)
        else:
            worker_indexes.discard(worker_index)
        if message.is_subscribed or not worker_indexes:
            self._outbox.append(message)


def _concatenate_fields(messages: Sequence[StructT]) -> StructT:
    """Join the `bytes` and `list` fields, also in nested structs. All other fields are equal."""
    changes: dict[str, object] = {}
    for name in messages[0].__struct_fields__:
        values = [getattr(message, name) for message in messages]
        if isinstance(values[0], bytes):
            changes[name] = b"".join(values)
        elif isinstance(values[0], list):
            changes[name] = list(itertools.chain.from_iterable(values))
        elif isinstance(values[0], msgspec.Struct):
            changes[name] = _concatenate_fields(values)
    return replace(messages[0], **changes)
