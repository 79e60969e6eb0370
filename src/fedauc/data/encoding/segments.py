"""A value has one segment in every spelling that the model reads as that value.

The leader imports this module, so it must not import PyArrow.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
)
from fedauc.data.features.spellings import (
    BOOLEAN_DIGITS,
    MISSING_CATEGORY,
    MISSING_SPELLINGS,
    compute_key,
    expand_java_code,
    fold_text,
)
from fedauc.data.features.value_matching import KeyRules, ValueMatcher

if TYPE_CHECKING:
    from fedauc.data.batches.batch import Batch

SegmentKey = str | float  # Equal for the spellings of one value.


class SegmentMatcher:
    def __init__(self, spec: FeatureSpec, column: str, values: Sequence[str] = ()) -> None:
        """If `column` is no feature, its cells are matched as if `values` were its categories."""
        features = {normalize_column_name(feature.column): feature for feature in spec.features}
        self._column, self._feature = column, features.get(normalize_column_name(column))
        self._matcher = ValueMatcher(values, 0, KeyRules())
        if isinstance(self._feature, CategoricalFeature):
            self._matcher = self._feature.get_matcher()

    def compute_key(self, text: str) -> SegmentKey:
        if isinstance(self._feature, NumericFeature):
            key = compute_key(text)
            try:
                return _compute_number_key(float(BOOLEAN_DIGITS.get(key, key)))
            except ValueError:
                return MISSING_CATEGORY if key in MISSING_SPELLINGS else key
        if (listed := self._find_listed_text(text)) is not None:
            return listed if self._feature else self._matcher.compute_hashed_key(listed)
        has_no_categories = not (self._feature or self._matcher.values)
        if has_no_categories and "." in compute_key(expand_java_code(text)):
            return fold_text(text)  # As in `merge_spellings`, version 1.10 is not 1.1.
        is_missing = self._feature and fold_text(text) in MISSING_SPELLINGS
        return MISSING_CATEGORY if is_missing else self._matcher.compute_hashed_key(text)

    def read_keys(self, batch: "Batch") -> tuple[list[str], list[SegmentKey], NDArray[np.int32]]:
        """Return the texts of the column, their keys, and each row's index into both."""
        texts, indexes = batch.read_categories(self._column)
        if not isinstance(self._feature, NumericFeature):
            return texts, list(map(self.compute_key, texts)), indexes
        numbers = np.full(len(texts), np.nan)
        numbers[indexes] = batch.read_numbers(self._column)  # With the file's decimal mark.
        return texts, list(map(_compute_number_key, numbers.tolist())), indexes

    def _find_listed_text(self, text: str) -> str | None:
        """Unlike the model, do not match another value that merely has the same hash."""
        matcher = self._matcher
        if not isinstance(listed := matcher.find_value(text), str):
            return None
        key = matcher.compute_hashed_key(text)
        has_equal_hash = matcher.hash_text(text) == matcher.hash_text(listed)
        if has_equal_hash and key != matcher.compute_hashed_key(listed):
            return self._listed_texts.get(key)
        return listed

    @cached_property
    def _listed_texts(self) -> dict[str, str]:
        texts = reversed(self._matcher.indexes_by_text)
        return {self._matcher.compute_hashed_key(text): text for text in texts}


def _compute_number_key(number: float) -> SegmentKey:
    with np.errstate(over="ignore"):
        return MISSING_CATEGORY if np.isnan(number) else float(np.float32(number))
