"""A member's legitimate rows get the weight of its true volume, at whatever rate it samples them.

A member that knows its rate scales its declared count to the job's rate. Row counts cannot show an
undeclared rate, because a large member may have little fraud. So the held-out table decides: the
step rows are a mixture of the members' rows. If a member has the share w of that mixture, its mean
of any input differs from the mixture's by at most sqrt((1 - w) / w) standard deviations.

A member whose share of the legitimate rows far exceeds both that bound and its share of the fraud
rows declares only the latter. It does so itself, so its means stay secret, and the leader's limits
on every declaration still apply. See journal/decisions/sampling-rates.md.
"""

import math
from collections.abc import Sequence
from functools import cached_property

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.data.encoding.rows import MemberRows, list_distinct_rows
from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.screening.admission import compute_balanced_rows
from fedauc.training.contract.imputation import OptionalInputs
from fedauc.training.contract.interface import MemberPlan

MAX_MEASURED_ROW_COUNT = 16_384
MIN_STANDARD_ERRORS, MIN_SHARE_EXCESS = 4.0, 1.25
# An input whose bound is this far below even the balanced share shows drift, or a held-out table
# that lacks the member.
MAX_BOUND_DEFICIT = 4.0
STEPS_PER_DOUBLING = 4  # A lowered count is rounded, so that it ignores the others' small changes.


class InputMoments(msgspec.Struct, frozen=True):
    row_count: int
    values: bytes  # float16: the means, then the deviations. An input without one is not compared.


class ShareCheck(msgspec.Struct, frozen=True):
    moments: InputMoments  # Of the legitimate step rows.
    other_rows: dict[int, tuple[float, float]]  # By checked member: all others' class weights.


class ShareCheckPlanner:
    """The leader's side. A member that has been checked stays so until the job ends."""

    def __init__(
        self,
        optional_inputs: Sequence[OptionalInputs],
        step_rows: tuple[FloatArray, FloatArray] | None,
        member_indexes: list[int],
    ) -> None:
        self._optional_inputs, self._step_rows = optional_inputs, step_rows
        self.member_indexes = member_indexes

    def create_check(self, class_weights: NDArray[np.float64]) -> ShareCheck | None:
        other_rows = class_weights.sum(axis=0) - class_weights
        balanced = compute_balanced_rows(class_weights, other_rows, len(class_weights))
        added = np.flatnonzero(balanced < class_weights[:, 1]).tolist()
        self.member_indexes = sorted({*self.member_indexes, *added})
        if not (self.member_indexes and self._step_rows):
            return None
        pairs = {index: tuple(other_rows[index].tolist()) for index in self.member_indexes}
        return ShareCheck(self._moments, pairs)

    @cached_property
    def _moments(self) -> InputMoments:
        assert self._step_rows
        rows = self._step_rows[1]
        rows = rows[:: math.ceil(len(rows) / MAX_MEASURED_ROW_COUNT)]
        values = np.array([rows.mean(axis=0, dtype=np.float64), rows.std(axis=0)], np.float32)
        for inputs in self._optional_inputs:  # The table may have them for members that do not.
            inputs.get_block(values)[:] = 0
        return InputMoments(len(rows), values.astype(np.float16).tobytes())


class MemberVolume:
    """The member's side. A result depends only on its `ShareCheck`, and so survives a restart."""

    def __init__(
        self, plan: MemberPlan, rows: MemberRows, min_class_rows: int, sampling_rate: float | None
    ) -> None:
        self._plan, self._min_class_rows = plan, min_class_rows
        job_rate = plan.settings.legitimate_sampling_rate
        self._is_declared = bool(job_rate and sampling_rate)
        self.factor = compute_volume_factor(job_rate, sampling_rate)
        self.rows = self._scale_rows(rows, self.factor)

    def select_rows(self, check: ShareCheck | None) -> MemberRows:
        """Return `rows`, with fewer legitimate ones if `check` refutes their share."""
        plan, rows = self._plan, self.rows
        pair = check.other_rows.get(plan.member_index) if check else None
        if not (check and pair and rows.row_counts[1]) or self._is_declared:
            return rows
        counts = np.minimum(rows.row_counts, plan.row_ceilings or np.inf, dtype=np.float64)
        balanced = float(compute_balanced_rows(counts, np.array(pair), plan.member_count))
        if balanced == counts[1]:
            return rows
        share, balanced_share = (count / (count + pair[1]) for count in (counts[1], balanced))
        bounds = self._compute_share_bounds(check.moments)
        is_refuted = MIN_SHARE_EXCESS * bounds < share
        if not (is_refuted & (MAX_BOUND_DEFICIT * bounds > balanced_share)).any():
            return rows
        step_count = round(STEPS_PER_DOUBLING * math.log2(balanced / rows.row_counts[1]))
        return self._scale_rows(rows, 2 ** (step_count / STEPS_PER_DOUBLING))

    def _compute_share_bounds(self, moments: InputMoments) -> NDArray[np.float64]:
        """Return, by compared input, the member's largest possible share of the step rows."""
        rows = self.rows.negative[:MAX_MEASURED_ROW_COUNT]
        means, deviations = np.frombuffer(moments.values, np.float16).reshape(2, -1)
        differences = np.abs(rows.mean(axis=0, dtype=np.float64) - means)[deviations > 0]
        error = MIN_STANDARD_ERRORS * math.sqrt(1 / len(rows) + 1 / moments.row_count)
        distances = (differences / deviations[deviations > 0] - error).clip(0)
        return np.asarray(1 / (1 + distances**2))

    def _scale_rows(self, rows: MemberRows, factor: float) -> MemberRows:
        """No batch may exceed its declared count, so a lower count also shortens the sample."""
        distinct_indexes = list_distinct_rows(rows.negative, self._min_class_rows)
        count = scale_count(rows.row_counts[1], factor, 1 + max(distinct_indexes, default=0))
        return rows._replace(negative=rows.negative[:count], row_counts=(rows.row_counts[0], count))


def compute_volume_factor(job_rate: float | None, member_rate: float | None) -> float:
    """Return the weight of a legitimate row. Both are values of `legitimate_sampling_rate`."""
    return (job_rate or 1) / member_rate if member_rate else 1


def scale_count(count: int, factor: float, min_count: int) -> int:
    """A smaller sample keeps enough rows to fill a group, and at least `min_count`."""
    return max(round(factor * count), min(count, max(MIN_GROUP_ROWS, min_count)))
