"""Selects the listed values and the bucket count of each categorical column.

Invariant: unless its column is public, a text is listed only if a held-out table had it in many
rows.
"""

import re
from collections import Counter
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from fedauc.data.batches.batch import POINT_GROUPED_CODE
from fedauc.data.features.spec import (
    MAX_BUCKET_COUNT,
    MAX_COUNTED_BUCKET_COUNT,
    MAX_LOOKUP_VALUES,
    MAX_TEXT_LENGTH,
    CategoricalFeature,
)
from fedauc.data.features.spellings import (
    FALSE_SPELLINGS,
    MISSING_SPELLINGS,
    TRUE_SPELLINGS,
    compute_canonical_key,
    compute_key,
    expand_java_code,
)
from fedauc.data.features.value_matching import KeyRules, Value
from fedauc.data.fitting.inference import MAX_CATEGORIES, MAX_CODE_COUNT, MIN_CATEGORY_ROWS

MIN_CATEGORIES_PER_COLUMN = 8  # Raises MAX_CATEGORIES for a table with many text columns.
# A column with more listed values has LARGE_COLUMN_CATEGORIES indicators.
MAX_CATEGORIES_PER_COLUMN = 128
LARGE_COLUMN_CATEGORIES = 16
# No customer has this many of a consortium's held-out rows, so such a value names no person.
MIN_LISTED_ROWS, MIN_LISTED_SHARE = 50, 0.005
# A held-out table is a sample, so it has fewer rows than this of nearly every customer.
MIN_IMPERSONAL_ROWS = 10
ALWAYS_LISTED_SHARE = 0.1  # Applies to tables of under 500 rows.
FITTED_BUCKET_SHARE = 0.75  # Of the most buckets that a spec may have.
BUCKETS_PER_VALUE = 32  # Within the limit, about 3% of the values share a bucket.
# Without lookup weights, a column gets this many per value of all members, and the spare ones.
COUNTED_BUCKETS_PER_VALUE, SPARE_BUCKET_COUNT = 4, 2048
_KEY_RULES = KeyRules(True)
_IMPERSONAL_KEYS = {"0", "1", *TRUE_SPELLINGS, *FALSE_SPELLINGS, *MISSING_SPELLINGS}


def compute_min_listed_rows(row_count: int) -> float:
    return min(max(MIN_LISTED_ROWS, MIN_LISTED_SHARE * row_count), ALWAYS_LISTED_SHARE * row_count)


class CategoricalColumn:
    """The values of a held-out column that a spec may have."""

    def __init__(self, counts: Counter[str], is_public: bool) -> None:
        self._counts, self._is_public = _expand_java_codes(counts), is_public
        repeated = [text for text, count in self._counts.items() if count >= MIN_CATEGORY_ROWS]
        min_row_count = 0 if is_public else compute_min_listed_rows(counts.total())
        texts = [
            text
            for text in repeated
            if len(text) <= MAX_TEXT_LENGTH
            and (self._counts[text] >= min_row_count or compute_key(text) in _IMPERSONAL_KEYS)
        ]
        texts.sort(key=lambda text: (-self._counts[text], compute_canonical_key(text), text))
        self.values: list[Value] = [*texts]  # The most frequent comes first.
        # Buckets serve only a column in which an unlisted value recurs.
        has_buckets = not is_public and len(repeated) > len(texts)
        self._hashed_count = len(self._counts) if has_buckets else 0
        self._listed_texts = set(texts)

    def may_hold_customers(self) -> bool:
        """Return whether the column would get buckets for many values of very few rows."""
        if not self._hashed_count:
            return False
        counts = [count for text, count in self._counts.items() if text not in self._listed_texts]
        impersonal_count = sum(count for count in counts if count >= MIN_IMPERSONAL_ROWS)
        return len(counts) > MAX_CODE_COUNT and 2 * impersonal_count < sum(counts)

    def withhold_buckets(self) -> None:
        self._hashed_count = 0

    def select_categories(self, width: int) -> list[Value]:
        return sorted(
            self.values[:width], key=lambda text: (compute_canonical_key(str(text)), text)
        )

    def request_bucket_count(self, has_lookup_weights: bool) -> int:
        """Return a power of two, so the count reveals only the magnitude of the value count."""
        count = BUCKETS_PER_VALUE * self._hashed_count
        if not has_lookup_weights:
            # Chao's estimate (1984) adds the values that the held-out table lacks.
            frequencies = Counter(self._counts.values())
            value_count = self._hashed_count + frequencies[1] ** 2 // (2 * frequencies[2] + 2)
            count = min(count, COUNTED_BUCKETS_PER_VALUE * value_count + SPARE_BUCKET_COUNT)
        return count and 1 << (count - 1).bit_length()

    def create_feature(
        self, name: str, categories: list[Value], lookup_values: list[Value], bucket_count: int
    ) -> CategoricalFeature:
        feature = CategoricalFeature(
            name,
            tuple(categories),
            tuple(lookup_values),
            bucket_count=bucket_count,
            omits_rare_values=not self._is_public,
            has_long_hashes=True,
        )
        if not feature.has_unlisted_values:
            return feature
        listed_texts = feature.get_matcher().indexes_by_text
        rare_texts = (text for text in self._counts if "." in text and text not in listed_texts)
        has_point_codes = any(map(re.compile(POINT_GROUPED_CODE).match, rare_texts))
        return replace(
            feature,
            has_hidden_point_codes=has_point_codes,
            has_long_codes=_KEY_RULES.expands_java_codes,
            folds_sharp_s=_KEY_RULES.folds_sharp_s,
        )


def _expand_java_codes(counts: Counter[str]) -> Counter[str]:
    if not any(expand_java_code(text) != text for text in counts if "." in text):
        return counts
    expanded = Counter[str]()
    for text, count in counts.items():
        expanded[expand_java_code(text)] += count
    return expanded


def create_categorical_features(
    columns: Mapping[str, CategoricalColumn], max_width: int
) -> list[CategoricalFeature]:
    """`max_width` limits the indicators of all columns."""
    sizes = [len(column.values) for column in columns.values()]
    limit = min(max(MAX_CATEGORIES, MIN_CATEGORIES_PER_COLUMN * len(sizes)), max_width)
    widths = _share_limit(
        [size if size <= MAX_CATEGORIES_PER_COLUMN else LARGE_COLUMN_CATEGORIES for size in sizes],
        max(limit, len(sizes)),
    )
    indicators, current = [], []
    for column, width in zip(columns.values(), widths, strict=True):
        indicators.append(column.select_categories(width))
        indicator_set = set(indicators[-1])
        current.append([value for value in column.values if value not in indicator_set])
    current = _truncate_lists(current, MAX_LOOKUP_VALUES)
    bucket_counts = share_buckets(list(columns.values()), True, [0] * len(columns))
    features = zip(columns.items(), indicators, current, bucket_counts, strict=True)
    return [
        column.create_feature(name, categories, lookup_values, bucket_count)
        for (name, column), categories, lookup_values, bucket_count in features
        if categories or lookup_values or bucket_count
    ]


def share_buckets(
    columns: list[CategoricalColumn], has_lookup_weights: bool, min_counts: list[int]
) -> list[int]:
    """Double the count that removes the most collisions per added bucket, while one can double.

    The share of colliding values is about `request / count`, so counts follow the square roots of
    the requests.
    """
    counts = list(min_counts)
    requests = [column.request_bucket_count(has_lookup_weights) for column in columns]
    limit = FITTED_BUCKET_SHARE * (
        MAX_BUCKET_COUNT if has_lookup_weights else MAX_COUNTED_BUCKET_COUNT
    )
    while indexes := [
        index
        for index, count in enumerate(counts)
        if count < requests[index] and sum(counts) + max(count, 1) <= limit
    ]:
        index = max(indexes, key=lambda index: requests[index] / (counts[index] + 1) ** 2)
        counts[index] = max(2 * counts[index], 1)
    return counts


def _truncate_lists(lists: list[list[Value]], limit: int) -> list[list[Value]]:
    sizes = _share_limit(list(map(len, lists)), limit)
    return [values[:size] for values, size in zip(lists, sizes, strict=True)]


def _share_limit(requests: list[int], limit: int) -> list[int]:
    """Return max-min fair shares, so that no column loses all its values to other columns."""
    shares = [0] * len(requests)
    for rank, index in enumerate(np.argsort(requests, kind="stable")):
        shares[index] = min(requests[index], limit // (len(requests) - rank))
        limit -= shares[index]
    return shares
