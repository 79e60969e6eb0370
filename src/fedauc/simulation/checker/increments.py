"""Checks the boosting stage's increments, from docs/reference/formats-training.md.

Invariant: a boosting version's model is its parent's plus one increment, over an unchanged network.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard

from fedauc.simulation.checker.events import ModelReceived
from fedauc.simulation.checker.records import JobStarted, Snapshot, VersionCommitted
from fedauc.simulation.checker.violations import Violations

MASK_BYTES = 32

Value = TypeVar("Value")


class _Increment(msgspec.Struct):
    ensemble: bytes
    weights: bytes = b""
    parent_ensemble: bytes = b""
    rule_map: bytes = b""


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

    def add_ensemble(self, ensemble: _Ensemble) -> None:
        """Raises `ValueError` if `ensemble` is malformed."""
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
        summary.add_ensemble(_decode_value(ensemble, _Ensemble))
    return summary


def _decode_value(data: bytes, value_type: type[Value]) -> Value:
    try:
        return msgspec.msgpack.decode(zstandard.decompress(data), type=value_type)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise ValueError(str(error)) from error


def _compute_kept_rules(increment: _Increment) -> _Ensemble:
    """A stored mask has the bins at which its condition changes."""
    parent = _decode_value(increment.parent_ensemble, _Ensemble)
    fields = _decode_value(increment.rule_map, dict[str, Any])
    value_factor = np.float32(fields.pop("value_factor"))
    arrays = {key: np.frombuffer(item[2], item[0]).reshape(item[1]) for key, item in fields.items()}
    depths, is_kept = np.frombuffer(parent.nodes[0], np.uint8), arrays["is_kept"]
    columns = np.frombuffer(parent.nodes[1], "<u2")[is_kept.repeat(depths)]
    changes = np.frombuffer(parent.nodes[2], np.uint8).reshape(-1, MASK_BYTES)
    bits = np.unpackbits(changes[is_kept.repeat(depths)], axis=1, bitorder="little")
    bits = np.bitwise_xor.accumulate(bits, axis=1)
    bits = np.take_along_axis(bits, arrays["source_bins"][columns], axis=1)
    masks = np.packbits(np.diff(bits == 1, axis=1, prepend=False), axis=1, bitorder="little")
    nodes = depths[is_kept].tobytes(), arrays["column_indexes"][columns].tobytes(), masks.tobytes()
    values = (np.frombuffer(parent.values, "<f4")[is_kept] * value_factor).tobytes()
    return _Ensemble(parent.network_weight - 1, [], nodes, values)


@dataclass
class _Stage:
    """One job's increments."""

    summary: ModelSummary = field(default_factory=lambda: ModelSummary(b""))
    crc32s: list[int] = field(default_factory=list)
    counts: dict[int, int] = field(default_factory=dict)  # By version.
    parent_crc32: int | None = None  # Of the ensemble whose rules an increment may still keep.

    def add_increment(self, snapshot: Snapshot) -> None:
        """Raises `ValueError` or `msgspec.DecodeError`."""
        if not snapshot.increments:
            raise ValueError("it adds no increment")
        self.crc32s.append(zlib.crc32(snapshot.increments[-1]))
        increment = msgspec.msgpack.decode(snapshot.increments[-1], type=_Increment)
        if (count := len(self.crc32s)) == 1:
            self.summary = ModelSummary(increment.weights)
        ensemble = _decode_value(increment.ensemble, _Ensemble)
        self.summary.add_ensemble(ensemble)
        if increment.rule_map:
            if zlib.crc32(increment.parent_ensemble) != self.parent_crc32:
                raise ValueError("it keeps rules twice, or not those of its job's parent")
            self.summary.add_ensemble(_compute_kept_rules(increment))
            self.parent_crc32 = None
        if snapshot.increment_count != count or snapshot.is_final:
            raise ValueError(f"increment_count is {snapshot.increment_count} after {count - 1}")
        if list(map(zlib.crc32, snapshot.increments)) != self.crc32s[-(count & -count) :]:
            raise ValueError("it does not repeat the earlier increments that it must store")
        if increment.weights != snapshot.weights or bool(snapshot.weights) != (count == 1):
            raise ValueError("only the first increment must have weights, those of its version")
        coefficients = np.frombuffer(snapshot.coefficients, "<f4")
        has_sums = count > 1 and coefficients[0::2].any() and coefficients[1::2].any()
        if ensemble.values and not has_sums:
            raise ValueError("it adds rules without a boosting sum of each class")


class IncrementChecker:
    """Receives every version in order, and then the models that members received."""

    def __init__(self, violations: Violations) -> None:
        self._violations = violations
        self._stages: dict[int, _Stage] = defaultdict(_Stage)  # By job.
        self._ensemble_crc32s: dict[object, int] = {}  # By version.

    def start_job(self, record: JobStarted, start_version: int) -> None:
        """A warm start that keeps its network has the first increment before its first version."""
        stage = self._stages[record.job_id]
        stage.parent_crc32 = self._ensemble_crc32s.get(record.spec.warm_start_version)
        stage.counts[start_version] = record.snapshot.increment_count
        try:
            if record.snapshot.increment_count:
                stage.add_increment(record.snapshot)
        except (ValueError, msgspec.DecodeError) as error:
            self._violations.add_violation("increments", f"job {record.job_id}: {error}")

    def check_version(self, record: VersionCommitted) -> int:
        """Return the checksum of the version's whole model."""
        snapshot, stage = record.snapshot, self._stages[record.job_id]
        stage.counts[record.version] = snapshot.increment_count
        if snapshot.ensemble:
            self._ensemble_crc32s[record.version] = zlib.crc32(snapshot.ensemble)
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
