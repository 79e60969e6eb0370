"""Selects the values of the categorical columns, and decides which of them the spec lists as text.

Every value with `MIN_CATEGORY_ROWS` rows gets an indicator or a lookup weight, up to the limit on
lookup weights. In a warm start, a value keeps the one that it has in the parent.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fedauc.data.batch import POINT_GROUPED_CODE
from fedauc.data.inference import MAX_CATEGORIES, MIN_CATEGORY_ROWS
from fedauc.data.spec import MAX_LOOKUP_VALUES, MAX_TEXT_LENGTH, CategoricalFeature
from fedauc.data.spellings import (
    FALSE_SPELLINGS,
    TRUE_SPELLINGS,
    compute_canonical_key,
    compute_key,
    expand_java_code,
)
from fedauc.data.value_digests import Value, assign_digests, hash_value

MIN_CATEGORIES_PER_COLUMN = 8  # Raises MAX_CATEGORIES for a table with many text columns.
# A column with more values has LARGE_COLUMN_CATEGORIES indicators.
MAX_CATEGORIES_PER_COLUMN = 128
LARGE_COLUMN_CATEGORIES = 16
# No customer has this many of a consortium's held-out rows, so such a value names no person.
MIN_LISTED_ROWS, MIN_LISTED_SHARE = 50, 0.005
ALWAYS_LISTED_SHARE = 0.1  # Applies to tables of under 500 rows.
UNUSED_VALUE_PREFIX = "unused value #"  # With an index, it fills a position without a value.
_UNUSED_VALUE = re.compile(rf"{UNUSED_VALUE_PREFIX}\d+")
_LONG_CODE = re.compile(r"-?\d{8,15}")
_BOOLEAN_KEYS = {"0", "1", *TRUE_SPELLINGS, *FALSE_SPELLINGS}


def compute_min_listed_rows(row_count: int) -> float:
    return min(max(MIN_LISTED_ROWS, MIN_LISTED_SHARE * row_count), ALWAYS_LISTED_SHARE * row_count)


class CategoricalColumn:
    """A held-out column's values, the most frequent first, and their values in `parent`."""

    def __init__(
        self, counts: Counter[str], parent: CategoricalFeature | None, is_public: bool
    ) -> None:
        self._has_long_codes = bool(parent and parent.has_long_codes)
        if not (parent and _has_java_spellings(parent, counts)):
            counts = _expand_java_codes(counts)
            self._has_long_codes |= any(map(_LONG_CODE.fullmatch, counts))
        self._folds_sharp_s = any("ß" in text or "SS" in text for text in counts)
        if parent and parent.get_matcher().indexes_by_digest:
            self._folds_sharp_s = parent.folds_sharp_s
        self._counts, self._parent = counts, parent
        # `counts` is empty for a column of identifiers, whose inherited texts must all be hidden.
        self._min_listed_rows = 0 if is_public else compute_min_listed_rows(counts.total() or 1)
        self.parent_categories = parent.categories if parent else ()
        self.parent_lookup_values = parent.lookup_values if parent else ()
        texts = [v for v in counts if counts[v] >= MIN_CATEGORY_ROWS and len(v) <= MAX_TEXT_LENGTH]
        texts.sort(key=lambda text: (-counts[text], compute_canonical_key(text), text))
        parent_values = self.parent_categories + self.parent_lookup_values
        matcher = parent and parent.get_matcher()
        self.texts: dict[Value, str] = {}  # By the parent's value, or by itself if it has none.
        # The values that inherit each digest's weight. Any text that matches it may be its owner.
        successors: dict[Value, list[Value]] = {
            value: [] if is_public else [value] for value in parent_values if isinstance(value, int)
        }
        for text in texts:
            index = matcher.find_index(text) if matcher else -1
            value = text if index < 0 else parent_values[index]
            if isinstance(value, int) and (is_public or value in self.texts):
                successors[value].append(text)
                value = text
            self.texts.setdefault(text if value in self.texts else value, text)
        self.parent_categories, self.parent_lookup_values = (
            tuple(successor for value in values for successor in successors.get(value, [value]))
            for values in (self.parent_categories, self.parent_lookup_values)
        )
        if parent and not self.parent_categories:  # A feature needs an indicator.
            self.parent_categories = (f"{UNUSED_VALUE_PREFIX}0",)
        self._successors = successors

    def update_hidden_values(self, parent: CategoricalFeature) -> CategoricalFeature:
        """Hide or list the values of `parent` as a fit would, without moving any of them."""
        # A digest that several texts match stays, because any of them may own its weight.
        successors = {key: values for key, values in self._successors.items() if len(values) < 2}
        values = [
            next(iter(successors.get(value, [value])), f"{UNUSED_VALUE_PREFIX}{index}")
            for index, value in enumerate(parent.categories + parent.lookup_values)
        ]
        updated = tuple(
            f"{UNUSED_VALUE_PREFIX}{index}" if value is None else value
            for index, value in enumerate(self.hide_rare_values(values))
        )
        width = len(parent.categories)
        feature = replace(parent, categories=updated[:width], lookup_values=updated[width:])
        return self.mark_hidden_spellings(feature)

    def mark_hidden_spellings(self, feature: CategoricalFeature) -> CategoricalFeature:
        """Set the fields that describe the spellings of the hidden values."""
        matcher = feature.get_matcher()
        has_codes = any(
            re.match(POINT_GROUPED_CODE, text) and matcher.find_digest(text)
            for text in (*self.texts.values(), *self.parent_categories, *self.parent_lookup_values)
            if isinstance(text, str)
        )
        is_inherited = bool(self._parent and self._parent.has_hidden_point_codes)
        return replace(
            feature,
            has_hidden_point_codes=has_codes or is_inherited,
            folds_sharp_s=self._folds_sharp_s and bool(matcher.indexes_by_digest),
            has_long_codes=self._has_long_codes and bool(matcher.indexes_by_digest),
        )

    def select_categories(self, width: int, keeps_stale_inputs: bool) -> list[Value]:
        inherited = {*self.parent_categories, *self.parent_lookup_values}
        kept = [v for v in self.parent_categories if keeps_stale_inputs or v in self.texts]
        added = [self.texts[v] for v in list(self.texts)[:width] if v not in inherited]
        added.sort(key=lambda text: (compute_canonical_key(text), text))
        return [*kept, *added] or list(self.parent_categories[:1])

    def hide_rare_values(self, values: Sequence[Value]) -> list[Value | None]:
        """None replaces a text that has the digest of an earlier one."""
        row_counts: Counter[int] = Counter()  # By hash: `values` have the parent's spellings.
        for text in self.texts.values():
            if (text_hash := hash_value(text, self._folds_sharp_s)) is not None:
                row_counts[text_hash] += self._counts[text]
        hashes = {
            value: value_hash
            for value in values
            if isinstance(value, str)
            and (value_hash := hash_value(value, self._folds_sharp_s)) is not None
            and row_counts[value_hash] < self._min_listed_rows
            and compute_key(value) not in _BOOLEAN_KEYS
            and not _UNUSED_VALUE.fullmatch(value)
        }
        used_digests = {value for value in values if isinstance(value, int)}
        digests = assign_digests(set(hashes.values()), set(row_counts), used_digests)
        return [digests.pop(hashes[str(v)], None) if v in hashes else v for v in values]


def create_categorical_features(
    columns: Mapping[str, CategoricalColumn], max_width: int, keeps_stale_inputs: bool
) -> list[CategoricalFeature]:
    """`max_width` limits the indicators that this table requests. Inherited ones are added."""
    sizes = [len(column.texts) for column in columns.values()]
    limit = min(max(MAX_CATEGORIES, MIN_CATEGORIES_PER_COLUMN * len(sizes)), max_width)
    widths = _share_limit(
        [size if size <= MAX_CATEGORIES_PER_COLUMN else LARGE_COLUMN_CATEGORIES for size in sizes],
        max(limit, len(sizes)),
    )
    indicators, current, stale = [], [], []
    for column, width in zip(columns.values(), widths, strict=True):
        indicators.append(column.select_categories(width, keeps_stale_inputs))
        indicator_set = set(indicators[-1])
        current.append([value for value in column.texts if value not in indicator_set])
        stale.append([value for value in column.parent_lookup_values if value not in column.texts])
    current = _truncate_lists(current, MAX_LOOKUP_VALUES)
    stale = _truncate_lists(stale, MAX_LOOKUP_VALUES - sum(map(len, current)))

    features = []
    for index, (name, column) in enumerate(columns.items()):
        if width := len(indicators[index]):
            values = column.hide_rare_values(indicators[index] + current[index] + stale[index])
            categories, lookup_values = (
                tuple(value for value in part if value is not None)
                for part in (values[:width], values[width:])
            )
            feature = CategoricalFeature(name, categories, lookup_values)
            features.append(column.mark_hidden_spellings(feature))
    return features


def _has_java_spellings(parent: CategoricalFeature, counts: Counter[str]) -> bool:
    """Whether an earlier release fitted `parent` on codes such as `1.0082099E7`, as texts."""
    find_index = parent.get_matcher().find_index
    texts = [text for text in counts if expand_java_code(text) != text]
    expanded_count = sum(find_index(expand_java_code(text)) >= 0 for text in texts)
    return sum(find_index(text) >= 0 for text in texts) > expanded_count


def _expand_java_codes(counts: Counter[str]) -> Counter[str]:
    expanded: Counter[str] = Counter()
    for text, count in counts.items():
        expanded[expand_java_code(text)] += count
    return expanded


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
