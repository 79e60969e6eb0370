"""Checks the boosting stage's increments, from docs/reference/formats-training.md.

Invariant: a boosting version's model is its parent's plus one increment, over an unchanged network.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
import zstandard

from fedauc.simulation.checker.events import ModelReceived
from fedauc.simulation.checker.records import Snapshot, VersionCommitted
from fedauc.simulation.checker.violations import Violations

MASK_BYTES = 32


class _Increment(msgspec.Struct):
    ensemble: bytes
    weights: bytes = b""


class _Ensemble(msgspec.Struct):
    network_weight: float
    columns: list[msgspec.Raw]
    nodes: tuple[bytes, bytes, bytes]  # Each rule's depth; each condition's column; its mask.
    values: bytes


class ModelSummary:
    """A model's checksum, which does not depend on how its rules are divided into ensembles."""

    def __init__(self, weights: bytes) -> None:
        self.weights, self.rule_count, self._column_count = weights, 0, 0
        self._network_weight, self._crc32s = 0.0, list[int]()

    def add_ensemble(self, data: bytes) -> None:
        """Raises `ValueError` if `data` is malformed."""
        try:
            ensemble = msgspec.msgpack.decode(zstandard.decompress(data), type=_Ensemble)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise ValueError(str(error)) from error
        depths, columns, masks = ensemble.nodes
        values, indexes = np.frombuffer(ensemble.values, "<f4"), np.frombuffer(columns, "<u2")
        self._column_count += len(ensemble.columns)
        lengths = len(depths), len(indexes), len(masks)
        if lengths != (len(values), sum(depths), MASK_BYTES * sum(depths)):
            raise ValueError("its rules' arrays have inconsistent lengths")
        if (indexes >= self._column_count).any():
            raise ValueError("a rule tests a column that does not exist")
        if not np.isfinite([ensemble.network_weight, *values]).all():
            raise ValueError("a value is not finite")
        self.rule_count += len(values)
        self._network_weight += ensemble.network_weight
        arrays = b"".join(ensemble.columns), *ensemble.nodes, ensemble.values
        self._crc32s = list(map(zlib.crc32, arrays, self._crc32s or [0] * len(arrays)))

    def compute_crc32(self) -> int:
        rules = np.array([self._network_weight, *self._crc32s], "<f8") if self._crc32s else b""
        return zlib.crc32(bytes(rules), zlib.crc32(self.weights))


def summarize_weights(weights: bytes, ensemble: bytes) -> ModelSummary:
    summary = ModelSummary(weights)
    if ensemble:
        summary.add_ensemble(ensemble)
    return summary


@dataclass
class _Stage:
    """One job's increments."""

    summary: ModelSummary = field(default_factory=lambda: ModelSummary(b""))
    crc32s: list[int] = field(default_factory=list)
    counts: dict[int, int] = field(default_factory=dict)  # By version.

    def add_increment(self, snapshot: Snapshot) -> None:
        """Raises `ValueError` or `msgspec.DecodeError`."""
        if not snapshot.increments:
            raise ValueError("it adds no increment")
        self.crc32s.append(zlib.crc32(snapshot.increments[-1]))
        increment = msgspec.msgpack.decode(snapshot.increments[-1], type=_Increment)
        if (count := len(self.crc32s)) == 1:
            self.summary = ModelSummary(increment.weights)
        rule_count = self.summary.rule_count
        self.summary.add_ensemble(increment.ensemble)
        if snapshot.increment_count != count or snapshot.is_final:
            raise ValueError(f"increment_count is {snapshot.increment_count} after {count - 1}")
        if list(map(zlib.crc32, snapshot.increments)) != self.crc32s[-(count & -count) :]:
            raise ValueError("it does not repeat the earlier increments that it must store")
        if increment.weights != snapshot.weights or bool(snapshot.weights) != (count == 1):
            raise ValueError("only the first increment must have weights, those of its version")
        coefficients = np.frombuffer(snapshot.coefficients, "<f4")
        has_sums = count > 1 and coefficients[0::2].any() and coefficients[1::2].any()
        if self.summary.rule_count > rule_count and not has_sums:
            raise ValueError("it adds rules without a boosting sum of each class")


class IncrementChecker:
    """Receives every version in order, and then the models that members received."""

    def __init__(self, violations: Violations) -> None:
        self._violations = violations
        self._stages: dict[int, _Stage] = defaultdict(_Stage)  # By job.

    def check_version(self, record: VersionCommitted) -> int:
        """Return the checksum of the version's whole model."""
        snapshot, stage = record.snapshot, self._stages[record.job_id]
        stage.counts[record.version] = snapshot.increment_count
        is_last, summary = bool(stage.crc32s) and snapshot.is_final, stage.summary
        try:
            if snapshot.increment_count or snapshot.increments or (stage.crc32s and not is_last):
                stage.add_increment(snapshot)
            elif is_last and snapshot.weights != stage.summary.weights:
                raise ValueError("the network's weights changed during the boosting stage")
            elif not snapshot.weights:
                raise ValueError("it has neither weights nor increments")
            if snapshot.ensemble and not is_last:
                raise ValueError("it has an ensemble, but does not end a boosting stage")
            if snapshot.weights:
                summary = summarize_weights(snapshot.weights, snapshot.ensemble)
            expected_count = summary.rule_count if is_last or not snapshot.weights else None
            if snapshot.rule_count != expected_count:
                raise ValueError(f"rule_count is {snapshot.rule_count}; expected {expected_count}")
        except (ValueError, msgspec.DecodeError) as error:
            self._violations.add_violation("increments", f"version {record.version}: {error}")
        return summary.compute_crc32()

    def check_attempt(self, attempt: Snapshot, parent: Snapshot) -> None:
        expected = parent.increment_count, parent.increments, b""
        if (attempt.increment_count, attempt.increments, attempt.ensemble) != expected:
            self._violations.add_violation("increments", "a repeated round changes the rules")

    def check_deliveries(self, events: Iterable[ModelReceived]) -> None:
        for event in events:
            stage, (start, end, crc32) = self._stages[event.job_id], event.increments
            expected = stage.counts.get(event.version, 0), join_crc32s(stage.crc32s[start:end])
            if event.broadcast_crc32 is not None and (end, crc32) != expected:
                detail = f"the log has other increments than {event}"
                self._violations.add_violation("increments", detail)


def join_crc32s(crc32s: Sequence[int]) -> int:
    return zlib.crc32(np.array(crc32s, "<u4").tobytes())
