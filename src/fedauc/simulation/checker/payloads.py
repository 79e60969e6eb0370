"""Recomputes a job's coefficients, aggregates and score pools from the payloads that were sent.

The formats and rules are those of docs/reference/formats-training.md. A correct list of update
IDs says nothing about what was summed, and a correct sum says nothing about its coefficients, so
all three are checked.
"""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from fedauc.simulation.checker import masked_sum
from fedauc.simulation.checker.events import PayloadLocation
from fedauc.simulation.checker.masked_sum import (
    FULL_LEVEL,
    FULL_SCALE_ROWS,
    MAX_OVERSIZED_SHARE_GAIN,
    Payload,
)
from fedauc.simulation.checker.records import JobSpec, Snapshot, SumAnnounced, VersionCommitted
from fedauc.simulation.checker.rotation import RotationChecker
from fedauc.simulation.checker.sum_noise import (
    NOISE_TOLERANCE,
    ClassNoise,
    decode_row_deviations,
    limit_short_batches,
)
from fedauc.simulation.checker.suspects import SuspectTracker, find_suspect_violation
from fedauc.simulation.checker.violations import Rule, Violations
from fedauc.simulation.checker.weights import ClassWeights

OPENED_TERM = np.dtype([("weight", "<u4"), ("level", "u1"), ("scale_rows", "<u2")])
POOL_HEADER = struct.Struct("<II")
POOL_GROUP = struct.Struct("<qIfHH")
POOL_FORMAT_VERSION = 2
MAX_VERSION_SCORE_COUNT = 2**20
COEFFICIENT_TOLERANCE = 1e-4


@dataclass(frozen=True)
class PayloadFiles:
    directory: Path

    def read_payload(self, location: PayloadLocation) -> bytes:
        name, offset, length = location
        with (self.directory / name).open("rb", buffering=0) as file:
            file.seek(offset)
            return file.read(length)


class _Request(msgspec.Struct):
    fold_index: int | None = None


class _Broadcast(msgspec.Struct):
    round_index: int = 0
    request: bytes = b""  # Only a boosting round has one.


def _read_fold(broadcast: bytes) -> str | None:
    """Return the subject of a counting round's announcement."""
    request = msgspec.msgpack.decode(broadcast, type=_Broadcast).request
    if not request:
        return None
    index = msgspec.msgpack.decode(zstandard.decompress(request), type=_Request).fold_index
    return None if index is None else f"fold {index}"


class PayloadChecker:
    """Receives every version of one job, in order."""

    def __init__(
        self,
        spec: JobSpec,
        snapshot: Snapshot,
        row_ceilings: list[tuple[int, int] | None],
        secret: bytes,
        violations: Violations,
    ) -> None:
        self._spec, self._rotation = spec, RotationChecker(row_ceilings, secret)
        self._gradient_norms, self._broadcast = snapshot.gradient_norms, snapshot.broadcast
        self._is_waiting_round = snapshot.is_waiting_round
        self._violations = violations
        self._suspects, self._has_closed_count = SuspectTracker(), False
        self._announcements: dict[str, SumAnnounced] = {}  # The newest, by subject.
        self._pool: dict[int, NDArray[np.int64]] = {}  # Each entry's scoring version, newest first.

    def add_announcement(self, record: SumAnnounced) -> None:
        """A later announcement of a fold may only add a class."""
        if not record.terms:  # That of an evaluation.
            return
        earlier = self._announcements.setdefault(record.subject, record)
        old, new = (np.frombuffer(x.terms, OPENED_TERM).reshape(-1, 2) for x in (earlier, record))
        is_opened = old["weight"].any(axis=0)
        if earlier.member_indexes != record.member_indexes or (old != new)[:, is_opened].any():
            detail = f"job {record.job_id} announces two different sums of {record.subject}"
            self._violations.add_violation("coefficients", detail)
        self._announcements[record.subject] = record

    def check_version(
        self,
        record: VersionCommitted,
        member_weights: ClassWeights,
        sent: Iterable[tuple[bytes, bytes, bytes]],
        is_repeated: bool = False,
    ) -> None:
        """`sent` has each update's two payloads and mask key."""
        encoded_length = len(record.snapshot.aggregate) // 8
        member_indexes = [update.member_index for update in record.updates]
        class_weights = member_weights.values[member_indexes]
        member_count = len(member_weights.values)
        is_dominated = member_weights.find_dominated_classes(member_indexes)
        is_dominated &= not self._is_waiting_round
        lacks_members = member_weights.values.any(axis=1).sum() > class_weights.any(axis=1).sum()
        try:
            is_dominated |= self._may_close_count(record, lacks_members)
            payloads = [
                masked_sum.unmask_payload(*fields, update.base_version, encoded_length)
                for update, fields in zip(record.updates, sent, strict=True)
            ]
            for update, payload in zip(record.updates, payloads, strict=True):
                if payload.row_counts != update.row_counts:
                    detail = f"lists {update}, whose payload declares {payload.row_counts}"
                    self._add_violation("update-origin", record, detail)
            batch_sizes = np.array([payload.batch_sizes for payload in payloads])
            round_rows = self._spec.positive_batch_rows, self._spec.negative_batch_rows
            if error := self._rotation.find_violation(
                record, payloads, self._broadcast, self._is_waiting_round
            ):
                self._add_violation("coefficients", record, error)
            factors = self._rotation.compute_weight_factors(self._broadcast)[member_indexes]
            class_weights = (factors > 0) * limit_short_batches(
                class_weights, batch_sizes, self._broadcast, round_rows, member_count
            )
            announced = self._read_announced_weights(record)
            levels = np.frombuffer(record.masking.levels, np.uint8).reshape(-1, 2)
            if announced is not None and 1 in levels.max(axis=0):  # A class repeats a lost sum.
                weights = announced.astype(np.float64)
                self._suspects.record_version(record)
            else:
                weights = self._check_levels(
                    record, payloads, class_weights, batch_sizes, factors, is_dominated
                )
            if announced is not None and (weights != announced).any():
                self._add_violation("coefficients", record, "differs from the announced weights")
            self._check_aggregate(record, payloads, weights, batch_sizes)
            if not is_repeated:
                self._check_pool_entries(record, payloads)
        except (ValueError, struct.error) as error:
            self._add_violation("aggregate", record, f"is malformed: {error}")
        self._gradient_norms = record.snapshot.gradient_norms
        self._broadcast = record.snapshot.broadcast
        self._is_waiting_round = record.snapshot.is_waiting_round

    def _may_close_count(self, record: VersionCommitted, lacks_members: bool) -> bool:
        """Return whether the round counts a fold, and has a reason to leave its sum closed."""
        if (fold := _read_fold(self._broadcast)) is None or any(record.masking.levels):
            return False
        # Once in a job, a counting round may stay closed until absent members return.
        may_close = lacks_members and not self._has_closed_count
        may_close |= fold in self._announcements
        self._has_closed_count |= may_close
        return may_close

    def _read_announced_weights(self, record: VersionCommitted) -> NDArray[np.uint32] | None:
        """Return the weights of an opened count's terms, or None for any other round."""
        if (fold := _read_fold(self._broadcast)) is None:
            return None
        levels = np.frombuffer(record.masking.levels, np.uint8).reshape(-1, 2)
        announcement = self._announcements.get(fold)
        if announcement and announcement.member_indexes == [u.member_index for u in record.updates]:
            weights = np.frombuffer(announcement.terms, OPENED_TERM).reshape(-1, 2)["weight"]
            return np.asarray(weights * levels.any(axis=0))
        if levels.any():
            detail = f"opens {fold} with other members than the log announced"
            self._add_violation("coefficients", record, detail)
        return None

    def _add_violation(self, rule: Rule, record: VersionCommitted, detail: str) -> None:
        self._violations.add_violation(rule, f"version {record.version} {detail}")

    def _check_levels(
        self,
        record: VersionCommitted,
        payloads: list[Payload],
        class_weights: NDArray[np.float64],
        batch_sizes: NDArray[np.int64],
        weight_factors: NDArray[np.int64],
        is_dominated: NDArray[np.bool_],
    ) -> NDArray[np.float64]:
        """Return the terms' integer weights."""
        levels = np.frombuffer(record.masking.levels, np.uint8).reshape(batch_sizes.shape)
        base_weights = masked_sum.compute_base_weights(class_weights, batch_sizes, weight_factors)
        excluded = {f.member_index for f in record.snapshot.findings if f.action == "excluded"}
        multipliers = np.frombuffer(record.snapshot.multipliers, np.uint8)
        multipliers = multipliers * [item.member_index not in excluded for item in record.updates]
        if (levels > np.minimum(multipliers, FULL_LEVEL)[:, None]).any():
            self._add_violation("coefficients", record, "has a level above screening's multiplier")
        row_counts = np.minimum(batch_sizes, np.ceil(class_weights)) * (base_weights > 0)
        row_counts *= ~is_dominated & (row_counts.sum(axis=0) >= self._spec.min_sum_rows)
        if levels[:, is_dominated].any():
            self._add_violation("coefficients", record, "opens a sum that one member dominates")
        round_index = msgspec.msgpack.decode(self._broadcast, type=_Broadcast).round_index
        is_omitted = self._suspects.find_omitted_terms(
            record, round_index, class_weights * weight_factors, row_counts, self._spec.min_sum_rows
        )
        if levels[is_omitted].any():
            self._add_violation("coefficients", record, "has a term that must be left out")
        row_counts[is_omitted] = 0
        planned_weights = base_weights * (row_counts > 0)
        is_screened, screened_levels = (multipliers != FULL_LEVEL).any(), levels.copy()
        declared_row_counts = np.array([update.row_counts for update in record.updates])
        declared_row_counts *= weight_factors
        for index, row_deviation in enumerate(decode_row_deviations(self._broadcast)):
            full, actual = FULL_LEVEL * planned_weights[:, index], (levels * base_weights)[:, index]
            rows = class_weights[:, index], batch_sizes[:, index], self._spec.min_sum_rows
            factors = weight_factors[:, index]
            if actual.any() and not masked_sum.is_spread(actual, *rows):
                self._add_violation("coefficients", record, f"isolates rows of class {index}")
            noise = ClassNoise(
                self._spec.sum_noise,
                row_deviation,
                declared_row_counts[:, index],
                batch_sizes[:, index],
                class_weights[:, index],
            )
            scales = np.minimum(batch_sizes[:, index] / FULL_SCALE_ROWS, 1)
            if (ratio := noise.compute_noise_ratio(actual * scales)) < 1 - NOISE_TOLERANCE:
                detail = f"opens class {index} with {ratio:.3f} of the noise that its rows require"
                self._add_violation("sum-noise", record, detail)
            gain = masked_sum.compute_oversized_gain(actual, full > 0, *rows, factors)
            if not is_screened and gain > MAX_OVERSIZED_SHARE_GAIN + COEFFICIENT_TOLERANCE:
                detail = f"gives a member {gain:.3f} more of class {index} than its weight"
                self._add_violation("coefficients", record, detail)
            if is_screened or (full.any() and not masked_sum.is_spread(full, *rows)):
                continue
            lacks_noise = noise.compute_noise_ratio(full * scales) < 1 + NOISE_TOLERANCE
            gain = masked_sum.compute_oversized_gain(full, full > 0, *rows, factors)
            is_oversized = gain > MAX_OVERSIZED_SHARE_GAIN - COEFFICIENT_TOLERANCE
            if (actual != full).any() and (actual.any() or not (lacks_noise or is_oversized)):
                self._add_violation("coefficients", record, "lowers a weight without a cause")
            if not is_oversized:
                screened_levels[:, index] = FULL_LEVEL * (full > 0)
        coefficients = planned_weights * np.minimum(batch_sizes / FULL_SCALE_ROWS, 1)
        if error := find_suspect_violation(
            record, screened_levels, coefficients, row_counts, payloads
        ):
            self._add_violation("coefficients", record, error)
        self._suspects.record_version(record)
        return levels * base_weights

    def _check_aggregate(
        self,
        record: VersionCommitted,
        payloads: list[Payload],
        weights: NDArray[np.float64],
        batch_sizes: NDArray[np.int64],
    ) -> None:
        snapshot = record.snapshot
        sums = np.zeros((2, len(snapshot.aggregate) // 8))
        for payload, row in zip(payloads, weights, strict=True):
            for class_index, gradient in payload.gradients.items():
                sums[class_index] += row[class_index] * gradient
        noise_limits = weights.max(axis=0)[:, None] / 2
        scaled_weights = weights * np.minimum(batch_sizes / FULL_SCALE_ROWS, 1)
        factors = 1 / np.maximum(scaled_weights.sum(axis=0), 1e-9)
        if record.masking.has_wrapped:
            factors[:] = 0
            if (np.abs(sums) + noise_limits).max() < 2**31:
                self._add_violation("aggregate", record, "discards a sum that did not wrap around")

        coefficients = np.frombuffer(snapshot.coefficients, "<f4").reshape(weights.shape)
        if not np.allclose(coefficients, scaled_weights * factors, COEFFICIENT_TOLERANCE, 0):
            self._add_violation("coefficients", record, "differs from the declared rows' weights")
        units = (factors * self._gradient_norms / masked_sum.TYPICAL_NORM)[:, None]
        errors = np.abs(np.frombuffer(snapshot.aggregate, "<f4").reshape(2, -1) - units * sums)
        is_valid = errors <= units * (1.001 * noise_limits + 1e-6 * np.abs(sums))
        if not is_valid.all():
            detail = f"differs in {np.count_nonzero(~is_valid)} values, by up to {errors.max():.3g}"
            self._add_violation("aggregate", record, detail)

    def _check_pool_entries(self, record: VersionCommitted, payloads: list[Payload]) -> None:
        """A masked batch's entries may be absent, or be those of other masked batches."""
        data = record.snapshot.pool_entries
        format_version, group_count = POOL_HEADER.unpack_from(data)
        groups_end = POOL_HEADER.size + group_count * POOL_GROUP.size
        code_data, offset = _decompress_score_codes(data[groups_end:]), 0
        groups, scoring_versions = {}, []
        for group in POOL_GROUP.iter_unpack(data[POOL_HEADER.size : groups_end]):
            groups[group] = code_data[offset : offset + 2 * group[3]]
            offset += 2 * group[3]
            scoring_versions += [group[0]] * group[3]
        is_valid = (format_version, offset, group_count) == (
            POOL_FORMAT_VERSION,
            len(code_data),
            len(groups),
        )

        coefficients = np.frombuffer(record.snapshot.coefficients, "<f4").reshape(-1, 2).tolist()
        unused_counts = np.zeros((2, masked_sum.HISTOGRAM_BYTES - 1), np.int64)
        limit, limited_count = max((group[3] for group in groups), default=1), 0
        for update, payload, row in zip(record.updates, payloads, coefficients, strict=True):
            for index in payload.gradients:
                source, count = (
                    (update.base_version, update.member_index),
                    payload.score_counts[index],
                )
                codes = groups.pop((*source, row[index], min(count, limit), index), b"")
                limited_count += bool(codes) and count > limit
                if index in payload.histograms:
                    unused_counts[index] += payload.histograms[index]
                    points, remainders = np.divmod(np.frombuffer(codes, "<i2") + 8192, 16)
                    np.subtract.at(unused_counts[index], points, 1)
                    is_valid &= not remainders.any() and (row[index] > 0 or not codes)
                else:
                    expected = _select_quantiles(payload.score_codes[index], min(count, limit))
                    is_valid &= codes == (expected if row[index] > 0 else b"")
        capacity = min(self._spec.pool_capacity, MAX_VERSION_SCORE_COUNT)
        is_valid &= len(scoring_versions) <= capacity or limit == 1
        is_valid &= not limited_count or len(scoring_versions) + limited_count > capacity
        if groups or not is_valid or (unused_counts < 0).any():
            detail = "has pool_entries that differ from the scores and versions that were sent"
            self._add_violation("score-pool", record, detail)
        self._check_pool(record, np.array(scoring_versions, np.int64))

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


def _decompress_score_codes(frame: bytes) -> bytes:
    """Return the int16 codes, or no bytes if `frame` is malformed."""
    try:
        planes = np.frombuffer(zstandard.decompress(frame), np.uint8).reshape(2, -1)
    except (zstandard.ZstdError, ValueError):
        return b""
    return np.frombuffer(planes.T.tobytes(), "<i2").cumsum(dtype="<i2").tobytes()


def _select_quantiles(data: bytes, count: int) -> bytes:
    codes = np.frombuffer(data, "<i2")
    return codes[(2 * np.arange(count) + 1) * len(codes) // (2 * count)].tobytes()
