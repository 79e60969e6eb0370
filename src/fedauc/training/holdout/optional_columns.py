"""Measures whether a model's thresholds hold both with and without its optional columns.

The thresholds come from the held-out table's mixture of rows. At a bank, all live rows may lack a
column, or all may have one that the table has only for its newest days. The same holds for a
column's recent values, such as an app's release.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import FloatArray, ModelSettings, compute_precise_scores
from fedauc.algorithms.thresholds import ALERT_RATE, MAX_ALERT_RATE_FACTOR
from fedauc.data.encoding.rows import compute_row_hashes
from fedauc.data.features.spec import FeatureSpec
from fedauc.training.contract.imputation import list_optional_inputs
from fedauc.training.holdout.chunks import Part, decode_part
from fedauc.trees.ensemble import decode_ensemble
from fedauc.trees.used_columns import list_used_columns

MAX_SUBSET_COUNT = 16  # Bounds the scoring passes: further optional columns share a subset.
MIN_ALERT_COUNT = 50  # A third of this count is over four standard errors below it.
MIN_MEASURED_ROW_COUNT = 2 * MIN_ALERT_COUNT
# If more rows have a column and alert a third as often, `list_needed_columns` finds it.
MAX_PARTIAL_SHARE = 0.75


class OptionalColumnEffects:
    """The scores of the legitimate rows in `chunks`, with and without optional columns."""

    def __init__(
        self,
        settings: ModelSettings,
        spec: FeatureSpec,
        weights: bytes,
        chunks: Sequence[bytes],
        ensemble: bytes = b"",
        recent_columns: Sequence[str] = (),
        recent_values: Mapping[str, Sequence[int]] | None = None,
    ) -> None:
        """`recent_columns` are measured like optional ones, except that no bank may lack them.

        `recent_values` has the `compute_row_hashes` of some encodings of each of its columns.
        """
        self._spec, self._model = spec, create_spec_model(settings, spec)
        self._weights = np.frombuffer(weights, np.float32)
        self._rules = decode_ensemble(ensemble) if ensemble else None
        parts = [decode_part(chunks, part, spec.input_width)[1] for part in Part]
        self._rows = np.concatenate(parts)
        self._scores = self._compute_scores(self._rows)
        used_columns = list_used_columns(settings, spec, weights, self._rules)
        measured_columns = {*spec.optional_columns, *recent_columns}
        all_inputs = list_optional_inputs(replace(spec, optional_columns=tuple(spec.column_names)))
        self._inputs = dict(zip(spec.column_names, all_inputs, strict=True))
        self._presence_masks = {
            column: ~inputs.find_missing_rows(self._rows)
            for column, inputs in self._inputs.items()
            if column in measured_columns and column in used_columns
        }
        self._value_masks = {
            column: np.isin(
                compute_row_hashes(self._inputs[column].get_block(self._rows)),
                np.array(hashes, np.uint64),
            )
            for column, hashes in (recent_values or {}).items()
            if column in used_columns
        }

    def list_unmeasured_columns(self) -> list[str]:
        """Return the columns that the model uses, and that too few rows have."""
        masks = self._presence_masks.items()
        return [column for column, mask in masks if mask.sum() < MIN_MEASURED_ROW_COUNT]

    def list_needed_columns(self) -> list[str]:
        """Return the columns on which the alert rate of all rows depends."""
        if len(self._rows) < MIN_MEASURED_ROW_COUNT:
            return []

        def changes_alert_rate(subset: tuple[str, ...]) -> bool:
            return self._has_other_alert_rate(self._scores, self._compute_cleared_scores(subset))

        columns = self._spec.optional_columns
        subsets = [columns[start::MAX_SUBSET_COUNT] for start in range(MAX_SUBSET_COUNT)]
        needed = [c for subset in subsets if subset and changes_alert_rate(subset) for c in subset]
        # Columns that are not needed separately may be needed together.
        others = tuple(column for column in columns if column not in needed)
        if others and others not in subsets and changes_alert_rate(others):
            return list(columns)
        return needed

    def list_shifting_columns(self) -> list[str]:
        """Return the columns that only some rows have, and that give those another alert rate.

        The columns are cleared together, because several that begin on one day share one shift.
        """
        if not (masks := _select_partial_masks(self._presence_masks)):
            return []
        scores = self._compute_cleared_scores(tuple(masks))
        return [column for column, mask in masks.items() if self._measure_shift(mask, scores)]

    def measure_value_shifts(self) -> dict[str, float]:
        """Return, by column, `_measure_shift` for the replacement of its recent values."""
        if not (masks := _select_partial_masks(self._value_masks)):
            return {}
        rows, generator = self._rows.copy(), np.random.default_rng(0)
        for column, mask in masks.items():
            block = self._inputs[column].get_block(rows)
            block[:] = block[generator.choice(np.flatnonzero(~mask), len(rows))]
        scores = self._compute_scores(rows)
        return {column: self._measure_shift(mask, scores) for column, mask in masks.items()}

    def _measure_shift(self, mask: NDArray[np.bool_], other_scores: FloatArray) -> float:
        """Return how far the scores of `mask` exceed `other_scores`, or 0 if the thresholds hold.

        Such rows have too few alerts to count. So the shift is measured at a higher rate, less that
        of the other rows, and applied to all rows.
        """
        scores, share = self._scores, mask.mean()
        rate = np.clip(MIN_ALERT_COUNT / min(mask.sum(), (~mask).sum()), ALERT_RATE, 0.5)
        with_shift, without_shift = (
            np.quantile(scores[rows], 1 - rate) - np.quantile(other_scores[rows], 1 - rate)
            for rows in (mask, ~mask)
        )
        shift = float(with_shift - without_shift)
        is_large = self._has_other_alert_rate(scores + (1 - share) * shift, scores - share * shift)
        return shift if is_large else 0

    def _has_other_alert_rate(self, first: FloatArray, second: FloatArray) -> bool:
        index = -max(MIN_ALERT_COUNT, int(ALERT_RATE * len(self._scores)))
        threshold = np.partition(self._scores, index)[index]
        low, high = sorted(int((scores >= threshold).sum()) for scores in (first, second))
        return high >= MAX_ALERT_RATE_FACTOR * low

    def _compute_cleared_scores(self, columns: tuple[str, ...]) -> FloatArray:
        rows = self._rows.copy()
        clear_optional_inputs(replace(self._spec, optional_columns=columns), rows)
        return self._compute_scores(rows)

    def _compute_scores(self, rows: FloatArray) -> FloatArray:
        scores = compute_precise_scores(self._model, self._weights, rows)
        return self._rules.compute_scores(rows, scores) if self._rules else scores


def _select_partial_masks(masks: dict[str, NDArray[np.bool_]]) -> dict[str, NDArray[np.bool_]]:
    return {
        column: mask
        for column, mask in masks.items()
        if MIN_MEASURED_ROW_COUNT <= mask.sum() < MAX_PARTIAL_SHARE * len(mask)
    }


def clear_optional_inputs(spec: FeatureSpec, rows: FloatArray) -> None:
    """Replace the inputs of each optional column by those of a missing value."""
    for inputs in list_optional_inputs(spec):
        inputs.get_block(rows)[:] = inputs.missing_encoding
