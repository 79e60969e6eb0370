"""An `Engine` without learning, in which each member's gradient has a coordinate of its own.

It makes a schedule several times faster than the real engine does, and a payload that is summed
twice or not at all shows exactly.
"""

import hashlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.metrics import Metrics, compute_metrics
from fedauc.masking.plan import create_plan
from fedauc.masking.quantization import quantize_vectors
from fedauc.masking.summaries import Summaries
from fedauc.rounds.state.records import VersionCommitted
from fedauc.screening.interface import LevelRatios
from fedauc.training.contract.increments import Increments
from fedauc.training.contract.interface import MemberPlan, OpenedSum, Snapshot, TrainingPlan
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.contract.request import read_envelope
from fedauc.training.engine import TrainingEngine
from testing.deterministic.scheduler import ViolationError

_PARAMETER_COUNT = 16
_VECTOR_COUNT = 12
_POOL_VERSION_COUNT = 3
_METRICS = compute_metrics(np.array([1, 3], np.float32), np.array([0, 2], np.float32))


def create_update(member_index: int, base_version: int, row_counts: tuple[int, int]) -> LocalUpdate:
    gradients = np.zeros((2, _PARAMETER_COUNT), np.float32)
    gradients[:, 1 + member_index] = _compute_gradient_value(base_version)
    positive, negative = (np.zeros(min(count, 1), np.int16) for count in row_counts)
    return LocalUpdate(row_counts, row_counts, gradients, (positive, negative))


def check_aggregate(record: VersionCommitted) -> None:
    expected = np.zeros((_PARAMETER_COUNT - 1, 2))  # A second payload differs in coordinate 0.
    for update in record.updates:
        expected[update.member_index] = update.row_counts
    expected *= _compute_gradient_value(record.version - 1) / expected.sum(axis=0)
    aggregate = np.frombuffer(record.snapshot.aggregate, np.float32).reshape(2, -1)
    if not np.allclose(aggregate[:, 1:], expected.T, rtol=0.01, atol=1e-3):
        raise ViolationError(f"version {record.version} did not sum exactly its listed updates")


def _compute_gradient_value(base_version: int) -> float:
    return 1 + base_version % 8 / 8


class _Evaluator:
    def score_holdout(self, weights: bytes) -> bytes:
        return weights

    def score_increments(self, increments: Increments, increment_count: int) -> bytes:
        return increments[-1]


class _Trainer:
    def __init__(self, plan: TrainingPlan, version: int, weights: bytes) -> None:
        self._plan = plan
        self._version = version
        self._weights = weights
        self._aggregate = self._coefficients = self._problem = self._solver = b""

    def create_reference_tasks(self, max_task_count: int) -> list[bytes]:
        return [self._weights] * max_task_count

    def create_candidate_request(self, worker_count: int) -> bytes:
        return self._weights

    def start_round(self, candidate_results: Sequence[bytes] = ()) -> None:
        self._problem = self._weights

    def prepare_step(self) -> None:
        self._solver = self._problem

    def prepare_round(
        self, generator: np.random.Generator, reference_results: Sequence[bytes] = ()
    ) -> Any:
        if set(reference_results) != {self._weights}:
            raise ViolationError(f"version {self._version} got another version's reference")
        values = generator.standard_normal((_VECTOR_COUNT, _PARAMETER_COUNT), np.float32)
        vectors = quantize_vectors(values, _VECTOR_COUNT, generator)
        return SimpleNamespace(vectors=vectors, weight_factors=np.ones(2, np.int64))

    def plan_sum(
        self,
        summaries: Summaries,
        key_indexes: NDArray[np.int64],
        has_screener: bool,
        generator: np.random.Generator,
    ) -> Any:
        counts = summaries.batch_sizes, summaries.row_counts.astype(np.float64)
        is_distrusted = np.zeros(len(key_indexes), np.bool_)
        plan = create_plan(
            summaries.member_indexes,
            key_indexes,
            *counts,
            is_distrusted,
            has_screener,
            generator,
            self._plan.settings.min_sum_rows,
        )
        return SimpleNamespace(plan=plan, screening_request=self._encode_screening_request())

    def _encode_screening_request(self) -> bytes:
        return msgspec.msgpack.encode({"kind": "tracing", "weights": self._weights})

    def apply_step(self, opened: OpenedSum) -> Any:
        if self._solver != self._weights:
            raise ViolationError(f"version {self._version} got another version's solver")
        if opened.screening_reply != self._encode_screening_request():
            raise ViolationError(f"the screener did not answer version {self._version}'s request")
        self._version += 1
        self._aggregate = opened.aggregate.gradients.tobytes()
        self._coefficients = opened.aggregate.coefficients.tobytes()
        # Hexadecimal text, because the history checker requires finite float32 values.
        self._weights = hashlib.sha256(self._weights + self._aggregate).hexdigest().encode()
        return SimpleNamespace(weights=self._weights, increments=())

    def finish_round(self) -> tuple[Snapshot, "_Trainer"]:
        return self.create_snapshot(), self

    def create_snapshot(self) -> Snapshot:
        start_version = self._plan.start_version
        versions = list(range(start_version + 1, self._version + 1))[-_POOL_VERSION_COUNT:]
        return Snapshot(
            weights=self._weights,
            broadcast=self._weights,
            gradient_norms=(1.0, 1.0),
            state=b"%d" % self._version,
            pool_entries=b"%d" % self._version,
            pool_versions=versions,
            pool_size=len(versions),
            pool_mean_age=0.0,
            coefficients=self._coefficients,
            aggregate=self._aggregate,
            findings=[],
            is_final=self._version == start_version + self._plan.settings.get_round_limit(),
        )


class TracingEngine:
    def create_initial_snapshot(
        self, plan: TrainingPlan, weights: bytes | None, chunks: Iterable[bytes] = ()
    ) -> Snapshot:
        return _Trainer(
            plan, plan.start_version, weights or bytes(4 * _PARAMETER_COUNT)
        ).create_snapshot()

    def create_trainer(
        self,
        plan: TrainingPlan,
        version: int,
        snapshot: Snapshot,
        pool: Mapping[int, bytes],
        chunks: Iterable[bytes] = (),
        increments: Increments = (),
    ) -> _Trainer:
        expected_pool = {key: b"%d" % key for key in snapshot.pool_versions}
        if pool != expected_pool or snapshot.state != b"%d" % version:
            raise ViolationError(f"version {version} resumed with another version's state or pool")
        return _Trainer(plan, version, snapshot.weights)

    def screen_products(
        self,
        request: bytes,
        products: NDArray[np.float64],
        compute_level_ratios: LevelRatios | None = None,
    ) -> tuple[NDArray[np.float64], bytes]:
        if read_envelope(request).kind == "tracing":
            return np.ones(len(products)), request
        return TrainingEngine().screen_products(request, products, compute_level_ratios)

    def create_evaluator(self, plan: TrainingPlan, chunks: Sequence[bytes]) -> _Evaluator:
        return _Evaluator()

    def create_candidate_scorer(
        self, plan: TrainingPlan, chunks: Sequence[bytes]
    ) -> Callable[[bytes], bytes]:
        return bytes

    def create_reference_runner(self, plan: TrainingPlan) -> Callable[[bytes], bytes]:
        return bytes

    def compute_metrics(
        self, shard_scores: Sequence[bytes], keeps_alert_threshold: bool = False
    ) -> Metrics:
        if len(set(shard_scores)) != 1:
            raise ViolationError("the held-out shards were scored with different weights")
        return _METRICS

    def create_member_plan(self, plan: TrainingPlan, member_index: int) -> MemberPlan:
        member_count = len(plan.row_ceilings)
        return MemberPlan(plan.settings, plan.input_width, member_index, member_count, (0, 0))
