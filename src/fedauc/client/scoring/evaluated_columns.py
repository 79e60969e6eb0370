"""Reads the columns that only an evaluation uses: segments, weights and a bank's own scores."""

from decimal import Decimal, InvalidOperation
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.segments import SegmentKey, SegmentMatcher
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.spellings import compute_key
from fedauc.data.splitting.row_hashes import Mask

MAX_SEGMENT_COUNT = 1000
MIN_ROUNDED_INTEGER = 2**53  # From here on, two integers can be one float64.

Numbers = NDArray[np.float64]


class EvaluatedColumns:
    """Collects one value per labelled row for each column that is named."""

    def __init__(
        self,
        spec: FeatureSpec,
        segment_column: str | None = None,
        weight_column: str | None = None,
        score_column: str | None = None,
        amount_column: str | None = None,
    ) -> None:
        """`amount_column` is a `weight_column` in which a fraud row too may be negative."""
        self.segment_column, self.weight_column = segment_column, amount_column or weight_column
        self.score_column, self._has_amounts = score_column, bool(amount_column)
        self._matcher = SegmentMatcher(spec, segment_column or "")
        self._segment_indexes: dict[SegmentKey, int] = {}
        self._segment_names: dict[SegmentKey, str] = {}  # The first spelling of each.
        self._segments: list[NDArray[np.intp]] = [np.empty(0, np.intp)]
        self._weights: list[Numbers] = [np.empty(0)]
        self._scores: list[NDArray[Any]] = [np.empty(0)]  # See `_read_exact_scores`.

    def list_names(self) -> list[str]:
        return list(filter(None, [self.segment_column, self.weight_column, self.score_column]))

    def add_batch(self, batch: Batch, labels: Mask) -> None:
        if column := self.segment_column:
            self._segments.append(self._read_segments(batch, column))
        if column := self.weight_column:
            weights = _read_numbers(batch, column)
            is_valid = ~labels | ~(np.isinf(weights) | (weights < 0) & (not self._has_amounts))
            _require_rows(batch, column, is_valid, "a fraud row's weight must be finite and >= 0")
            self._weights.append(np.fmax(weights, 0))
        if column := self.score_column:
            scores = _read_numbers(batch, column)
            _require_rows(batch, column, np.isfinite(scores), "every row needs a finite score")
            self._scores.append(_read_exact_scores(batch, column, scores))

    def keep_rows(self, rows: NDArray[np.intp]) -> None:
        if self.segment_column:
            self._segments = [np.concatenate(self._segments)[rows]]
        if self.weight_column:
            self._weights = [np.concatenate(self._weights)[rows]]
        if self.score_column:
            self._scores = [np.concatenate(self._scores)[rows]]

    def get_weights(self) -> Numbers | None:
        """A missing or negative weight is 0."""
        return np.concatenate(self._weights) if self.weight_column else None

    def get_scores(self) -> Numbers:
        """Ranks replace scores that float64 rounds, or that overflow the metrics' float32."""
        scores, limits = np.concatenate(self._scores), np.finfo(np.float32)
        magnitudes = np.abs(scores[scores != 0].astype(np.float64))
        is_out_of_range = (magnitudes < limits.smallest_subnormal) | (magnitudes > limits.max)
        if scores.dtype == object or is_out_of_range.any():
            return np.unique(scores, return_inverse=True)[1].astype(np.float64)
        return scores

    def split_segments(self, is_kept: Mask) -> dict[str, NDArray[np.intp]]:
        """Return the indexes of the kept rows by segment, from the largest segment."""
        if not self.segment_column:
            return {}
        rows = np.flatnonzero(is_kept)
        segments = np.concatenate(self._segments)[rows]
        ends = np.bincount(segments, minlength=len(self._segment_indexes)).cumsum()
        parts = np.split(rows[segments.argsort(kind="stable")], ends)
        names = self._segment_names.values()
        pairs = [pair for pair in zip(names, parts, strict=False) if len(pair[1])]
        return dict(sorted(pairs, key=lambda pair: (-len(pair[1]), pair[0])))

    def _read_segments(self, batch: Batch, column: str) -> NDArray[np.intp]:
        (texts, keys, indexes), known = self._matcher.read_keys(batch), self._segment_indexes
        used, inverse = np.unique(indexes, return_inverse=True)
        segments = [known.setdefault(keys[index], len(known)) for index in used]
        for index in used:
            self._segment_names.setdefault(keys[index], texts[index])
        if len(known) > MAX_SEGMENT_COUNT:
            reason = f"--by needs a column of at most {MAX_SEGMENT_COUNT:,} values"
            raise DataError(reason, batch.path, column=column)
        return np.array(segments, np.intp)[inverse]


def _read_numbers(batch: Batch, column: str) -> Numbers:
    numbers, is_invalid = batch.parse_numbers(column)
    if is_invalid is not None:
        raise batch.create_number_error(column, int(is_invalid.argmax()))
    return numbers.astype(np.float64)


def _read_exact_scores(batch: Batch, column: str, scores: Numbers) -> NDArray[Any]:
    """Return `scores`, or objects with a `Decimal` for each from `MIN_ROUNDED_INTEGER` on."""
    rows = np.flatnonzero(np.abs(scores) >= MIN_ROUNDED_INTEGER)
    if not len(rows) or pa.types.is_floating(batch.get_column(column).type):
        return scores
    (texts, indexes), exact_scores = batch.read_categories(column), scores.astype(object)
    for row, index, score in zip(rows, indexes[rows].tolist(), scores[rows].tolist(), strict=True):
        try:
            number = Decimal(compute_key(texts[index]).replace(batch.decimal_mark or ".", "."))
        except InvalidOperation:
            number = Decimal("NaN")
        if float(number) != score:
            reason = "a score of 2^53 or more must be written as a plain number"
            raise batch.create_cell_error(reason, column, int(row))
        exact_scores[row] = number
    return exact_scores


def _require_rows(batch: Batch, column: str, is_valid: Mask, reason: str) -> None:
    if not is_valid.all():
        raise batch.create_cell_error(reason, column, int(is_valid.argmin()))
