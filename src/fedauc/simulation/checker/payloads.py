"""Recomputes a job's coefficients, aggregates and score pools from the payloads that were sent.

The formats and rules are those of docs/formats-training.md. A correct list of update IDs says
nothing about what was summed, and a correct sum says nothing about its coefficients, so all three
are checked.
"""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedauc.simulation.checker.events import PayloadLocation
from fedauc.simulation.checker.records import JobSpec, VersionCommitted
from fedauc.simulation.checker.violations import Violations

PAYLOAD_HEADER = struct.Struct("<I2I2H2H")
POOL_HEADER = struct.Struct("<II")
POOL_GROUP = struct.Struct("<qIfHH")
FORMAT_VERSION = 1
MULTIPLIER_DENOMINATOR = 16
COEFFICIENT_TOLERANCE = 1e-4
# Relative to the sum of the terms' magnitudes. A float32 sum of 1,000 terms errs by about 1e-6.
AGGREGATE_TOLERANCE = 2e-5


@dataclass(frozen=True)
class PayloadFiles:
    directory: Path

    def read_payload(self, location: PayloadLocation) -> bytes:
        name, offset, length = location
        with (self.directory / name).open("rb", buffering=0) as file:
            file.seek(offset)
            return file.read(length)


@dataclass(frozen=True)
class _Payload:
    row_counts: tuple[int, int]
    gradients: list[NDArray[np.float32]]  # By class; empty if absent.
    score_codes: list[bytes]


def _decode_payload(data: bytes, parameter_count: int) -> _Payload:
    format_version, positive_rows, negative_rows, *counts = PAYLOAD_HEADER.unpack_from(data)
    lengths = [2 * parameter_count * (size > 0) for size in counts[:2]] + [
        2 * count for count in counts[2:]
    ]
    if format_version != FORMAT_VERSION or len(data) != PAYLOAD_HEADER.size + sum(lengths):
        raise ValueError(f"format_version={format_version}, counts={counts}, {len(data)} bytes")
    fields, offset = [], PAYLOAD_HEADER.size
    for length in lengths:
        fields.append(data[offset : offset + length])
        offset += length
    gradients = [
        (np.frombuffer(field, "<u2").astype(np.uint32) << 16).view(np.float32)
        for field in fields[:2]
    ]
    return _Payload((positive_rows, negative_rows), gradients, fields[2:])


class PayloadChecker:
    """Receives every version of one job, in order."""

    def __init__(self, spec: JobSpec, violations: Violations) -> None:
        self._spec = spec
        self._violations = violations
        self._pool: dict[int, NDArray[np.int64]] = {}  # Each entry's scoring version, newest first.

    def check_version(
        self,
        record: VersionCommitted,
        class_weights: NDArray[np.float64],
        payloads: Iterable[bytes],
    ) -> None:
        """`payloads` follows `record.updates`; `class_weights` is by member index."""
        coefficients = np.frombuffer(record.snapshot.coefficients, "<f4")
        if len(coefficients) != 2 * len(record.updates):
            detail = f"has {len(coefficients)} coefficients for {len(record.updates)} updates"
            self._violations.add_violation("coefficients", f"version {record.version} {detail}")
            return
        coefficients = coefficients.reshape(-1, 2)
        self._check_coefficients(record, coefficients, class_weights)
        try:
            self._recompute_version(record, coefficients, payloads)
        except (ValueError, struct.error) as error:
            self._violations.add_violation(
                "aggregate", f"version {record.version} is malformed: {error}"
            )

    def _check_coefficients(
        self,
        record: VersionCommitted,
        coefficients: NDArray[np.float32],
        class_weights: NDArray[np.float64],
    ) -> None:
        member_indexes = np.array([update.member_index for update in record.updates], int)
        multipliers = np.frombuffer(record.snapshot.multipliers, np.uint8) / MULTIPLIER_DENOMINATOR
        if len(multipliers) != len(member_indexes):
            multipliers = np.ones(len(member_indexes))
        excluded = [f.member_index for f in record.snapshot.findings if f.action == "excluded"]
        multipliers = np.minimum(multipliers, ~np.isin(member_indexes, excluded))
        weights = class_weights[member_indexes] * multipliers[:, None]

        for class_index, (actual, full) in enumerate(zip(coefficients.T, weights.T, strict=True)):
            expected = full / (full.sum() or 1)
            is_valid = abs(actual - expected) <= COEFFICIENT_TOLERANCE * expected
            source = f"version {record.version}, class {class_index}"
            for position in np.flatnonzero(~is_valid):
                detail = f"{actual[position]:.6g}, expected {expected[position]:.6g}"
                self._violations.add_violation(
                    "coefficients", f"{source}, member index {member_indexes[position]}: {detail}"
                )

    def _recompute_version(
        self, record: VersionCommitted, coefficients: NDArray[np.float32], payloads: Iterable[bytes]
    ) -> None:
        snapshot = record.snapshot
        parameter_count = len(snapshot.weights) // 4
        aggregate, magnitudes = np.zeros((2, 2, parameter_count))
        groups, score_codes, scoring_versions = [], [], []
        for update, row, data in zip(record.updates, coefficients.tolist(), payloads, strict=True):
            payload = _decode_payload(data, parameter_count)
            if payload.row_counts != update.row_counts:
                detail = f"{update}, whose payload declares {payload.row_counts}"
                self._violations.add_violation(
                    "update-origin", f"version {record.version} lists {detail}"
                )
            for class_index, coefficient in enumerate(row):
                gradient, codes = payload.gradients[class_index], payload.score_codes[class_index]
                if coefficient <= 0 or not len(gradient):
                    continue
                term = coefficient * gradient
                aggregate[class_index] += term
                magnitudes[class_index] += np.abs(term)
                source = update.base_version, update.member_index
                groups.append(POOL_GROUP.pack(*source, coefficient, len(codes) // 2, class_index))
                score_codes.append(codes)
                scoring_versions.append(update.base_version)

        errors = np.abs(np.frombuffer(snapshot.aggregate, "<f4").reshape(2, -1) - aggregate)
        is_valid = errors <= AGGREGATE_TOLERANCE * magnitudes + np.finfo(np.float32).tiny * 1e4
        if not is_valid.all():
            detail = f"{np.count_nonzero(~is_valid)} values differ, by up to {errors.max():.3g}"
            self._violations.add_violation("aggregate", f"version {record.version}: {detail}")
        header = POOL_HEADER.pack(FORMAT_VERSION, len(groups))
        if snapshot.pool_entries != b"".join([header, *groups, *score_codes]):
            detail = "pool_entries differ from the scores and base versions that were sent"
            self._violations.add_violation("score-pool", f"version {record.version}: {detail}")
        score_counts = [len(codes) // 2 for codes in score_codes]
        self._check_pool(record, np.repeat(np.array(scoring_versions, np.int64), score_counts))

    def _check_pool(self, record: VersionCommitted, new_entries: NDArray[np.int64]) -> None:
        pool, size, age_sum = {}, 0, 0
        for version, entries in ({record.version: new_entries} | self._pool).items():
            ages = record.version - entries
            ages = ages[ages <= self._spec.max_score_age][: self._spec.pool_capacity - size]
            if len(ages):
                pool[version] = entries
                size, age_sum = size + len(ages), age_sum + int(ages.sum())
        self._pool = pool
        snapshot = record.snapshot
        expected = sorted(pool), size, round(age_sum / max(1, size), 6)
        actual = snapshot.pool_versions, snapshot.pool_size, round(snapshot.pool_mean_age, 6)
        if actual != expected:
            detail = f"(pool_versions, pool_size, pool_mean_age) is {actual}, expected {expected}"
            self._violations.add_violation("score-pool", f"version {record.version}: {detail}")
