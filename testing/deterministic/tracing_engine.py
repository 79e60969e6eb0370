"""An `Engine` without arithmetic, whose aggregate lists the payloads that went into it.

It makes a schedule several times faster than the real engine does, and a payload that is summed
twice or not at all shows exactly.
"""

import hashlib
import struct
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.protocol.member_messages import compute_payload_digest
from fedauc.rounds.records import VersionCommitted
from fedauc.training.interface import MemberPlan, Snapshot, TrainingPlan
from testing.deterministic.scheduler import ViolationError

_PAYLOAD = struct.Struct("<IIII8s")  # Member index, base version, row counts, random bytes.
_POOL_VERSION_COUNT = 3
_METRICS = compute_metrics(np.array([1, 3], np.float32), np.array([0, 2], np.float32))


def create_payload(
    member_index: int, base_version: int, row_counts: tuple[int, int], salt: bytes
) -> bytes:
    return _PAYLOAD.pack(member_index, base_version, *row_counts, salt)


def check_aggregate(record: VersionCommitted) -> None:
    aggregate = bytes.fromhex(record.snapshot.aggregate.decode())
    payloads = [_PAYLOAD.pack(*fields) for fields in _PAYLOAD.iter_unpack(aggregate)]
    if sorted(map(compute_payload_digest, payloads)) != sorted(u.digest for u in record.updates):
        raise ViolationError(f"version {record.version} did not sum exactly its listed updates")


class _Decoded(NamedTuple):
    payload: bytes
    row_counts: tuple[int, int]


class _Worker:
    """The aggregator and the evaluator."""

    def load_context(self, context: bytes) -> None:
        self._context = context

    def decode_update(self, member_index: int, base_version: int, payload: bytes) -> _Decoded:
        fields = _PAYLOAD.unpack(payload)
        if fields[:2] != (member_index, base_version):
            raise ViolationError(f"update {fields[:2]} was taken for {member_index, base_version}")
        return _Decoded(payload, fields[2:4])

    def summarize_updates(self, updates: Sequence[Any]) -> list[bytes]:
        return [self._context for _ in updates]

    def sum_updates(self, updates: Sequence[Any], coefficients: NDArray[np.float32]) -> bytes:
        return b"".join(update.payload for update in updates)

    def score_holdout(self, weights: bytes) -> bytes:
        return weights


class _Trainer:
    def __init__(self, plan: TrainingPlan, version: int, weights: bytes) -> None:
        self._plan = plan
        self._version = version
        self._weights = weights
        self._aggregate = b""
        self._update_count = 0

    def prepare_round(self) -> None:
        pass

    def compute_coefficients(
        self,
        member_indexes: NDArray[np.int64],
        base_versions: NDArray[np.int64],
        summaries: Sequence[bytes],
    ) -> NDArray[np.float32]:
        if set(summaries) != {self._weights}:
            raise ViolationError(f"a summary was not computed on version {self._version}")
        self._update_count = len(summaries)
        return np.ones((len(summaries), 2), np.float32)

    def apply_step(self, partial_sums: Sequence[bytes]) -> bytes:
        self._version += 1
        # Hexadecimal text, because the history checker requires finite float32 values.
        self._aggregate = b"".join(partial_sums).hex().encode()
        self._weights = hashlib.sha256(self._weights + self._aggregate).hexdigest().encode()
        return self._weights

    def create_snapshot(self) -> Snapshot:
        start_version = self._plan.start_version
        versions = list(range(start_version + 1, self._version + 1))[-_POOL_VERSION_COUNT:]
        return Snapshot(
            weights=self._weights,
            broadcast=self._weights,
            context=self._weights,
            state=b"%d" % self._version,
            pool_entries=b"%d" % self._version,
            pool_versions=versions,
            pool_size=len(versions),
            pool_mean_age=0.0,
            coefficients=np.ones((self._update_count, 2), np.float32).tobytes(),
            aggregate=self._aggregate,
            findings=[],
            is_final=self._version == start_version + self._plan.settings.get_round_limit(),
        )


class TracingEngine:
    def create_initial_snapshot(
        self, plan: TrainingPlan, weights: bytes | None, chunks: Iterable[bytes] = ()
    ) -> Snapshot:
        return _Trainer(plan, plan.start_version, weights or bytes(32)).create_snapshot()

    def create_trainer(
        self,
        plan: TrainingPlan,
        version: int,
        snapshot: Snapshot,
        pool: Mapping[int, bytes],
        chunks: Iterable[bytes] = (),
    ) -> _Trainer:
        expected_pool = {key: b"%d" % key for key in snapshot.pool_versions}
        if pool != expected_pool or snapshot.state != b"%d" % version:
            raise ViolationError(f"version {version} resumed with another version's state or pool")
        return _Trainer(plan, version, snapshot.weights)

    def create_aggregator(self, plan: TrainingPlan) -> _Worker:
        return _Worker()

    def create_evaluator(self, plan: TrainingPlan, chunks: Sequence[bytes]) -> _Worker:
        return _Worker()

    def compute_metrics(self, shard_scores: Sequence[bytes]) -> Metrics:
        if len(set(shard_scores)) != 1:
            raise ViolationError("the held-out shards were scored with different weights")
        return _METRICS

    def create_member_plan(self, plan: TrainingPlan, member_index: int) -> MemberPlan:
        member_count = len(plan.row_ceilings)
        return MemberPlan(plan.settings, plan.input_width, member_index, member_count, (0, 0))
