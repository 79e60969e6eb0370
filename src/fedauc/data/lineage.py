"""Finds the rows of a table on which a model or its ancestors may have trained.

A split rule finds them exactly while their cells stay the same. Sketches show whether a table has
such rows at all, and whether changed cells have hidden them from the rules. See
journal/split-lineage.md and journal/table-recognition.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.row_hashes import (
    Hashes,
    compute_row_digests,
    hash_keys,
    hash_rows,
    separate_equal_rows,
)
from fedauc.data.sketches import (
    MAX_ROW_COLLISION_RATE,
    Mask,
    count_occurrences,
    estimate_collision_rate,
)
from fedauc.data.spec import normalize_column_name
from fedauc.data.split import (
    DIGEST_MODULUS,
    ClassSketch,
    RowKey,
    Sketch,
    Split,
    SplitRule,
    TrainedTable,
    decode_digests,
    mark_reference_rows,
)

MIN_MATCH_COUNT = 4  # Of whole rows. Fewer may be chance.
MIN_KEY_MATCH_COUNT = 8  # Fewer may be corrections of single rows.
_FILTER_SIZE = 1 << 22


class LineageError(DataError):
    """The table has, or may have, reference rows of a model that its rules cannot find."""


class _KeyRows(NamedTuple):
    rows: NDArray[np.intp]
    hashes: Hashes


class BatchHashes(NamedTuple):
    row_count: int
    rule_hashes: dict[SplitRule, tuple[Hashes, Hashes]]  # For the split, and of the whole row.
    key_rows: dict[RowKey, _KeyRows]


class _Evidence(NamedTuple):
    has_overlap: bool | None  # None if no digest applies.
    has_hidden_rows: bool = False


class RowTracer:
    """Collects the hashes of a table's rows under those rules and keys whose columns it has."""

    def __init__(self, splits: Sequence[Split], column_names: Collection[str]) -> None:
        self._names = set(map(normalize_column_name, column_names))
        rules = [r for s in splits for r in s.rules if not self._list_missing(r.list_columns())]
        self._rules, keys = list(dict.fromkeys(rules)), []
        self._released_keys: set[RowKey] = set()  # These need the hashes of all fraud rows.
        self._is_sketched = np.zeros(_FILTER_SIZE, np.bool_)  # By the low bits of a key's hash.
        for table in (table for split in splits for table in split.list_tables()):
            self._released_keys |= {RowKey(item.columns, None) for item in table.sketch.sketches}
            for key in (key for sketch in table.sketch.classes for key in sketch.keys):
                keys.append(key.get_row_key(table.rules[0]))
                self._is_sketched[decode_digests(key.digests) % _FILTER_SIZE] = True
        self._keys = [
            key
            for key in self._released_keys.union(keys)
            if not self._list_missing(filter(None, [*key.columns, key.split_column]))
        ]
        self.row_hashes: dict[SplitRule, Hashes] = {}
        self.row_digests: dict[SplitRule, Hashes] = {}
        self._key_rows: dict[RowKey, _KeyRows] = {}
        self._class_digests: dict[tuple[SplitRule, bool], Hashes] = {}  # Sorted.
        self._labels = np.empty(0, np.bool_)

    def hash_batch(self, batch: Batch, labels: Mask) -> BatchHashes:
        """Threads may call this concurrently."""
        result = BatchHashes(len(batch), {}, {})
        for rule in self._rules:
            hashes = hash_rows(batch, rule)
            result.rule_hashes[rule] = hashes, compute_row_digests(batch, rule, hashes)
        for key, hashes in zip(self._keys, hash_keys(batch, self._keys), strict=True):
            is_released = key in self._released_keys
            rows = np.flatnonzero(
                labels if is_released else self._is_sketched[hashes % _FILTER_SIZE]
            )
            result.key_rows[key] = _KeyRows(rows, hashes[rows])
        return result

    def set_hashes(self, batch_hashes: Iterable[BatchHashes], labels: Mask) -> None:
        """`batch_hashes` has the result of `hash_batch` for each batch of the table."""
        self._labels = labels
        if not (batches := list(batch_hashes)):
            return
        for rule in self._rules:
            parts = zip(*(batch.rule_hashes[rule] for batch in batches), strict=True)
            hashes, self.row_digests[rule] = map(np.concatenate, parts)
            self.row_hashes[rule] = (
                hashes if rule.split_column else separate_equal_rows(hashes, labels)
            )
        starts = list(accumulate((batch.row_count for batch in batches[:-1]), initial=0))
        for key in self._keys:
            rows, key_hashes = zip(*(batch.key_rows[key] for batch in batches), strict=True)
            self._key_rows[key] = _KeyRows(
                np.concatenate(list(map(np.add, rows, starts))), np.concatenate(key_hashes)
            )

    def find_trained_rows(self, split: Split) -> tuple[Mask, list[SplitRule]]:
        """Return the rows that the rules of overlapping tables select, and those rules.

        Raise `LineageError` if other rows may have trained the model too.
        """
        is_trained, rules, overlapping = np.zeros_like(self._labels), [], []
        for index, table in enumerate(split.list_tables()):
            has_overlap = self._match_table(table, is_trained).has_overlap
            if has_overlap is None:  # An older table must not require its columns for ever.
                has_overlap = index == 0 or not table.sketch.is_recognizable()
            if has_overlap:
                overlapping.append(table)
                if not table.sketch.is_separate:
                    is_trained |= self._apply_rules(table)
                    rules += [rule for rule in table.rules if rule in self.row_hashes]
        is_found = is_trained.copy()
        for rule in {r for table in overlapping for r in table.rules[1:] if not r.split_column}:
            if rule in self.row_digests:  # It selects a share of equal rows, not particular ones.
                is_found |= count_occurrences(self.row_digests[rule]) > 1
        if any(self._match_table(table, is_found).has_hidden_rows for table in overlapping):
            raise LineageError(
                "rows that trained the model cannot be told from the others, because their values "
                "have changed or they were in its `reference` table; remove or restore them"
            )
        return is_trained, rules

    def _apply_rules(self, table: TrainedTable) -> Mask:
        is_selected, groups = np.zeros_like(self._labels), table.sketch.reference_groups
        for rule in table.rules:
            if (hashes := self.row_hashes.get(rule)) is not None:
                is_selected |= (
                    np.isin(hashes % DIGEST_MODULUS, decode_digests(groups))
                    if groups
                    else mark_reference_rows(hashes, rule.reference_fraction)
                )
            elif (groups or rule.reference_fraction) and (
                missing := self._list_missing(rule.list_columns())
            ):
                raise LineageError(
                    f"the table lacks the column {missing[0]!r}, which is needed to find the rows "
                    "that trained the model; keep it in the table, under features.ignore if unused"
                )
        return is_selected

    def _match_table(self, table: TrainedTable, is_trained: Mask) -> _Evidence:
        if table.sketch.sketches:
            return self._match_released_sketches(table.sketch.sketches, is_trained)
        results = [self._match_class(table, sketch, is_trained) for sketch in table.sketch.classes]
        overlaps = [result.has_overlap for result in results if result.has_overlap is not None]
        if not (overlaps and table.sketch.is_recognizable()):
            return _Evidence(None)
        return _Evidence(any(overlaps), any(result.has_hidden_rows for result in results))

    def _match_class(self, table: TrainedTable, sketch: ClassSketch, is_trained: Mask) -> _Evidence:
        rule, digests = table.rules[0], decode_digests(sketch.digests)
        is_class = self._labels == sketch.is_fraud
        is_present = np.zeros(len(digests), np.bool_)
        has_overlap, has_hidden_rows = None, False
        if rule in self.row_digests:
            is_present = self._mark_present_digests(rule, sketch.is_fraud, digests)
            rate = min(sketch.collision_rate, MAX_ROW_COLLISION_RATE)
            has_overlap = _is_significant(is_present, rate, MIN_MATCH_COUNT)
            # A `reference` table has no rule, and an inherited rule may hash other columns.
            if has_overlap and (table.sketch.is_separate or len(table.rules) > 1):
                is_hidden = is_present & ~_mark_members(
                    digests, np.sort(self.row_digests[rule][is_class & is_trained])
                )
                has_hidden_rows = _is_significant(is_hidden, sketch.collision_rate, MIN_MATCH_COUNT)

        scale = max(1.0, float(is_class.sum()) / sketch.row_count)
        results = defaultdict[bool, list[_Evidence]](list)  # By `is_partial`.
        for key in sketch.keys:
            if (key_rows := self._key_rows.get(key.get_row_key(rule))) is None:
                continue
            # A row that is present has not changed, whichever other rows have its key.
            absent = decode_digests(key.digests)
            absent = absent[(absent != 0) & ~is_present[: len(absent)]]
            rows, hashes = (values[is_class[key_rows.rows]] for values in key_rows)
            is_changed = _is_significant(
                np.isin(absent, hashes % DIGEST_MODULUS),
                scale * key.collision_rate,
                MIN_KEY_MATCH_COUNT,
            )
            untrained = hashes[~is_trained[rows]] % DIGEST_MODULUS
            results[key.is_partial].append(
                _Evidence(is_changed, is_changed and bool(np.isin(absent, untrained).any()))
            )
        for is_partial, evidence in results.items():
            changed = [item for item in evidence if item.has_overlap]
            is_changed = len(changed) > (len(evidence) / 2 if is_partial else 0)
            has_overlap = has_overlap or is_changed
            has_hidden_rows |= is_changed and any(item.has_hidden_rows for item in changed)
        return _Evidence(has_overlap, has_hidden_rows)

    def _mark_present_digests(self, rule: SplitRule, is_fraud: bool, digests: Hashes) -> Mask:
        if (present := self._class_digests.get((rule, is_fraud))) is None:
            present = np.sort(self.row_digests[rule][self._labels == is_fraud])
            self._class_digests[rule, is_fraud] = present
        return _mark_members(digests, present)

    def _match_released_sketches(self, sketches: Iterable[Sketch], is_trained: Mask) -> _Evidence:
        """fedauc 0.3 stored no collision rates, so this table's fraud rows give them."""
        matched_rows = defaultdict[bool, set[int]](set)  # By whether the columns identify a row.
        has_hidden_rows = False
        for sketch in sketches:
            if (key_rows := self._key_rows.get(RowKey(sketch.columns, None))) is None:
                continue
            is_used = self._labels[key_rows.rows] & (key_rows.hashes != 0)
            rows, digests = key_rows.rows[is_used], key_rows.hashes[is_used] >> np.uint64(32)
            stored, rate = np.array(sketch.digests, np.uint64), estimate_collision_rate(digests)
            matched_rows[rate <= MAX_ROW_COLLISION_RATE].update(rows[np.isin(digests, stored)])
            absent = np.setdiff1d(stored, digests[is_trained[rows]])
            has_hidden_rows |= _is_significant(np.isin(absent, digests), rate, MIN_MATCH_COUNT)
        if not matched_rows:
            return _Evidence(None)
        has_overlap = len(matched_rows[max(matched_rows)]) >= MIN_MATCH_COUNT
        return _Evidence(has_overlap or has_hidden_rows, has_hidden_rows)

    def _list_missing(self, columns: Iterable[str]) -> list[str]:
        return [name for name in columns if normalize_column_name(name) not in self._names]


def _mark_members(digests: Hashes, sorted_digests: Hashes) -> Mask:
    return sorted_digests.searchsorted(digests, "right") > sorted_digests.searchsorted(digests)


def _is_significant(is_match: Mask, collision_rate: float, min_count: int) -> bool:
    """Return whether the matches exceed twice their chance count by `min_count`."""
    return bool(is_match.sum() >= min_count + int(2 * collision_rate * len(is_match)))
