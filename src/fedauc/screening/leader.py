"""The leader's side of screening. Everything that a later round depends on is in `encode_state`."""

import msgspec
import numpy as np
from ml_dtypes import bfloat16

from fedauc.algorithms.model import FloatArray
from fedauc.screening import scores
from fedauc.screening.cohort import Vector
from fedauc.screening.interface import (
    MULTIPLIER_DENOMINATOR,
    VECTOR_COUNT,
    Decision,
    Finding,
    Reference,
    RoundUpdates,
)
from fedauc.screening.messages import UPDATE_DTYPE, ReferenceSummary, Reply, Request
from fedauc.screening.screener import SCREENS
from fedauc.screening.settings import ScreeningSettings
from fedauc.screening.vectors import Whitening, create_vectors

DISCREPANCY_DECAYS = 0.7, 0.0  # The second average follows an attack that changes in every round.


class ScreeningState(msgspec.Struct):
    discrepancies: bytes = b""  # bfloat16 [len(DISCREPANCY_DECAYS), parameter_count]
    penalties: dict[str, bytes] = {}  # uint8 [member_count] by screen name, unless all are 0.


class LeaderScreening:
    def __init__(
        self,
        settings: ScreeningSettings,
        member_count: int,
        parameter_count: int,
        state: bytes = b"",
    ) -> None:
        """Start a job, or resume from the result of `encode_state`."""
        decoded = msgspec.msgpack.decode(state, type=ScreeningState) if state else ScreeningState()
        data = decoded.discrepancies or bytes(2 * len(DISCREPANCY_DECAYS) * parameter_count)
        self._discrepancies = np.frombuffer(data, bfloat16).reshape(-1, parameter_count)
        self._penalties = {
            name: np.frombuffer(bytearray(decoded.penalties.get(name, member_count)), np.uint8)
            for name in (screen.name for screen in SCREENS)
            if settings.enabled and getattr(settings, name)
        }
        # Of the open round:
        self._reference: Reference | None = None
        self._error_norms = np.zeros(2, np.float32)
        self._member_indexes = np.empty(0, np.int64)

    def create_vectors(
        self, reference: Reference | None, whiten: Whitening, generator: np.random.Generator
    ) -> FloatArray:
        """Open a round, and return [VECTOR_COUNT, parameter_count]. `generator` must be secret."""
        self._reference, discrepancies = reference, self._discrepancies.astype(np.float32)
        if reference is None:
            shape = VECTOR_COUNT, discrepancies.shape[1]
            return whiten(generator.standard_normal(shape, np.float32))
        vectors, self._error_norms = create_vectors(
            reference.shard_gradients, discrepancies, whiten, generator
        )
        return vectors

    def create_request(self, vectors: FloatArray, updates: RoundUpdates) -> bytes:
        """`vectors` are those with which the products are computed, after any quantization."""
        self._member_indexes = updates.member_indexes
        rows, summary = np.zeros(len(updates.member_indexes), UPDATE_DTYPE), None
        for name in ("class_weights", "batch_sizes", "group_indexes"):
            rows[name] = getattr(updates, name)
        if reference := self._reference:
            rows["outlier_share"] = scores.compute_outlier_shares(updates, reference.class_scores)
            summary = ReferenceSummary(
                (reference.shard_gradients.mean(axis=0) @ vectors.T).tolist(),
                (self._error_norms * np.sqrt(list(map(len, reference.class_scores)))).tolist(),
            )
        penalties = {
            name: values[updates.member_indexes].tobytes()
            for name, values in self._penalties.items()
        }
        request = Request(rows.tobytes(), penalties, summary, updates.is_degraded)
        return msgspec.msgpack.encode(request)

    def create_decision(self, encoded_reply: bytes) -> Decision:
        reply = msgspec.msgpack.decode(encoded_reply, type=Reply)
        for name, values in reply.penalties.items():
            self._penalties[name][self._member_indexes] = np.frombuffer(values, np.uint8)
        multipliers = np.frombuffer(reply.multipliers, np.uint8) / MULTIPLIER_DENOMINATOR
        findings = [
            Finding(
                int(self._member_indexes[index]),
                "clipped" if multipliers[index] else "excluded",
                reason,
            )
            for index, reason in reply.reasons.items()
        ]
        excluded = [finding.member_index for finding in findings if finding.action == "excluded"]
        return Decision(multipliers, findings, np.array(excluded, np.int64))

    def record_aggregate(self, aggregate: FloatArray) -> None:
        """`aggregate` is the members' weighted mean of both classes, without the reference."""
        if self._reference and "reference" in self._penalties:
            newest = (aggregate - self._reference.shard_gradients.mean(axis=0)).sum(axis=0)
            decays = np.array(DISCREPANCY_DECAYS, np.float32)[:, None]
            self._discrepancies = (decays * self._discrepancies + newest).astype(bfloat16)

    def limit_histograms(
        self, histograms: Vector, scale: float = 1.0, shift: float = 0.0
    ) -> Vector:
        """Limit normalized histograms of `scale * score + shift`, for the open round's scores."""
        if self._reference is None or "scores" not in self._penalties:
            return histograms
        positive, negative = (scale * values + shift for values in self._reference.class_scores)
        return scores.limit_histograms(histograms, (positive, negative))

    def encode_state(self) -> bytes:
        penalties = {name: row.tobytes() for name, row in self._penalties.items() if row.any()}
        discrepancies = self._discrepancies.tobytes() if self._discrepancies.any() else b""
        return msgspec.msgpack.encode(ScreeningState(discrepancies, penalties))
