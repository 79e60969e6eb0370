"""Finds the rows of a table on which a model or its ancestors may have trained.

A split rule finds them exactly while their cells stay the same. Sketches show whether a table has
such rows at all, and whether changed cells have hidden them from the rules. A transaction ID or a
timestamp tells shared rows from recurring ones. See journal/split-lineage.md,
journal/table-recognition.md and journal/row-identifiers.md.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from enum import Enum, auto
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.frequent_rows import Division, divide_patterns
from fedauc.data.id_matches import (
    MIN_AGREEING_COLUMN_COUNT,
    MIN_AGREEING_SHARE,
    MIN_Z_SCORE,
    IdMatches,
    count_remainders,
    is_sorted_column,
    shorten_hashes,
)
from fedauc.data.identifiers import (
    MIN_DISTINCT_SHARE,
    compute_cell_bits,
    has_row_numbers,
    hash_identifiers,
    hash_key_cells,
    hash_minutes,
    read_hours,
    starts_with_counter,
)
from fedauc.data.public_sketches import reduce_digests
from fedauc.data.row_hashes import (
    MIN_IDENTIFIED_SHARE,
    Hashes,
    compute_tags,
    hash_keys,
    hash_rows,
    hash_whole_rows,
)
from fedauc.data.sketches import (
    MAX_RECURRING_FRAUD_SHARE,
    MAX_RECURRING_KEY_SHARE,
    MAX_ROW_COLLISION_RATE,
    Mask,
    count_distinct,
    count_occurrences,
    estimate_collision_rate,
)
from fedauc.data.spec import normalize_column_name
from fedauc.data.split import (
    DIGEST_MODULUS,
    DIGEST_SIZE,
    MIN_DIGEST_COUNT,
    ROW_DIGEST_COUNT,
    ClassSketch,
    IdentifierSketch,
    KeySketch,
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
# Up to this share of the legitimate rows may be recurring payments, if no fraud row matches.
MAX_RECURRING_ROW_SHARE = 0.5
MIN_FRAUD_MATCH_RATIO = 0.25  # Of the fraud rows' match rate to the legitimate rows'.
MIN_TAG_MATCH_COUNT = 2
# Of the share of sampled rows that match with their ID to the share of sampled IDs that recur.
MIN_TAG_MATCH_RATIO = 0.5
# Unrelated rows agree in all their bits of a column with a probability of at most 0.75 ** 48.
MIN_CELL_MATCH_COUNT = 48
MAX_CHANGED_MINUTE_SHARE = (
    1 / 32
)  # Of `minute_bits`. Up to this, timestamps may have been corrected.
MIN_SORTED_SHARE = 1 / 3  # For `is_sorted_column`, given new timestamps. Pairs of rows give 1 / 2.
MAX_TIME_ZONE_HOURS = 14
MAX_MOVED_SHARE = 0.1  # Without more of its rows, a report no longer represents the table.
_FILTER_SIZE = 1 << 22


class LineageError(DataError):
    """The table has, or may have, reference rows of a model that its rules cannot find."""


class TrainedRows(NamedTuple):
    is_trained: Mask
    rules: list[SplitRule]  # Those of the overlapping tables.
    is_moved: (
        Mask  # Frequent rows in `is_trained` among which `rules` cannot find the trained ones.
    )


class _KeyRows(NamedTuple):
    rows: NDArray[np.intp]
    hashes: Hashes


class _SampledIds(NamedTuple):
    """The rows whose ID may be in an `IdentifierSketch`."""

    rows: NDArray[np.intp]
    cells: dict[str, Hashes]  # By column.
    previous_cells: dict[str, Hashes]  # Those of each row's predecessor in its batch.
    minutes: dict[str, Hashes]  # By timestamp column.


class BatchHashes(NamedTuple):
    row_count: int
    rule_hashes: dict[SplitRule, tuple[Hashes, Hashes]]  # For the split, and of the whole row.
    key_rows: dict[tuple[RowKey, bool], _KeyRows]  # By key and `is_fraud`.
    identifiers: dict[str, Hashes]
    sampled_ids: dict[str, _SampledIds]
    hours: dict[str, NDArray[np.float64]]  # By column. NaN for rows that need none.
    counter_columns: set[str]  # See `starts_with_counter`.
    feature_hashes: dict[SplitRule, Hashes]  # By `FrequentRowSketch.get_rule`.


class _Evidence(NamedTuple):
    has_overlap: bool | None  # None if no digest applies.
    has_hidden_rows: bool = False


class _Recurrence(Enum):
    """What the identifiers show about rows that match in their values but not in their tags."""

    UNKNOWN = auto()  # No identifier is present, or its values recur in other rows.
    LIKELY = auto()  # The only identifier has new values, as it would after a renumbering too.
    CONFIRMED = auto()  # Shared rows have kept their IDs, or both IDs and timestamps are new.


class _KeyMatch(NamedTuple):
    key: RowKey
    is_plausible: bool  # Together with such a match in the other class.
    is_conclusive: bool  # Without a match in the other class.
    is_significant: bool  # Otherwise it only confirms a match in the other class.
    has_hidden_rows: bool


class RowTracer:
    """Collects the hashes of a table's rows under those rules and keys whose columns it has."""

    def __init__(self, splits: Sequence[Split], column_names: Collection[str]) -> None:
        self._names = set(map(normalize_column_name, column_names))
        rules = [r for s in splits for r in s.rules if not self._list_missing(r.list_columns())]
        self._rules = list(dict.fromkeys(rules))
        keys = defaultdict[bool, set[RowKey]](set)  # By `is_fraud`.
        self._is_sketched = np.zeros(_FILTER_SIZE, np.bool_)  # By the low bits of a key's hash.
        for table in (table for split in splits for table in split.list_tables()):
            keys[True] |= {RowKey(item.columns, None) for item in table.sketch.sketches}
            for sketch in table.sketch.classes:
                self._is_sketched[decode_digests(sketch.digests) % _FILTER_SIZE] = True
                for key in sketch.keys:
                    keys[sketch.is_fraud].add(key.get_row_key(table.rules[0]))
                    self._is_sketched[decode_digests(key.digests) % _FILTER_SIZE] = True
        self._fraud_keys, self._legitimate_keys = (
            [
                key
                for key in keys[is_fraud]
                if not self._list_missing(filter(None, [*key.columns, key.split_column]))
            ]
            for is_fraud in (True, False)
        )
        self.row_hashes: dict[SplitRule, Hashes] = {}
        self.whole_row_hashes: dict[SplitRule, Hashes] = {}
        self._row_digests: dict[SplitRule, Hashes] = {}
        identifiers = [i for s in splits for t in s.list_tables() for i in t.sketch.identifiers]
        self._bit_columns = defaultdict[str, set[str]](set)  # By the ID's column.
        self._shortened_ids = defaultdict[str, list[IdentifierSketch]](list)
        for item in identifiers:
            if item.cell_bits and not self._list_missing([item.column]):
                if item.modulus:
                    self._shortened_ids[item.column].append(item)
                else:
                    self._is_sketched[decode_digests(item.digests) % _FILTER_SIZE] = True
                present = {c for c, _ in item.cell_bits if not self._list_missing([c])}
                self._bit_columns[item.column] |= present
        self._sampled_ids: dict[str, _SampledIds] = {}
        self._counter_columns: set[str] = set()
        columns = {item.column for item in identifiers}
        columns |= {rule.id_column for rule in self._rules if rule.id_column}
        frequent = [item for split in splits for item in split.list_frequent_row_sketches()]
        self.earlier_patterns = decode_digests(b"".join(item.patterns for item in frequent))
        self.divisions: dict[SplitRule, Division] = {}  # For the rules with an `id_column`.
        frequent = [i for i in frequent if i.classes and not self._list_missing(i.columns)]
        self._feature_hashes = {item.get_rule(): np.empty(0, np.uint64) for item in frequent}
        for sketch in (sketch for item in frequent for sketch in item.classes):
            self._is_sketched[decode_digests(sketch.digests) % _FILTER_SIZE] = True
        columns |= {item.timestamp_column for item in frequent if item.timestamp_column}
        self._identifier_columns = columns.difference(self._list_missing(columns))
        timestamps = [
            i for i in identifiers if i.is_timestamp and i.column in self._identifier_columns
        ]
        self._minute_columns = {item.column for item in timestamps}
        self._time_columns = {item.column for item in timestamps if item.hours}
        self._hours: dict[str, NDArray[np.float64]] = {}  # NaN for rows that need none.
        self._identifiers: dict[str, Hashes] = {}
        self._identifier_digests: dict[str, Hashes] = {}  # Sorted.
        self._key_rows: dict[tuple[RowKey, bool], _KeyRows] = {}
        self._sketched_rows: dict[SplitRule, _KeyRows] = {}
        self._id_columns: set[str] = set()  # Each `split_column` that has one value per row.
        self._class_digests: dict[tuple[SplitRule, bool], Hashes] = {}  # Sorted.
        self._labels = np.empty(0, np.bool_)

    def hash_batch(self, batch: Batch, labels: Mask) -> BatchHashes:
        """Threads may call this concurrently."""
        result = BatchHashes(len(batch), {}, {}, {}, {}, {}, set(), {})
        for rule in self._feature_hashes:
            result.feature_hashes[rule] = hash_rows(batch, rule)
        is_sketched = np.zeros(len(batch), np.bool_)
        for column in self._identifier_columns:
            result.identifiers[column] = hash_identifiers(batch, column)
        for column, columns in self._bit_columns.items():
            hashes = result.identifiers[column]
            is_sampled = self._is_sketched[hashes % _FILTER_SIZE]
            for item in self._shortened_ids.get(column, ()):
                is_sampled |= np.isin(shorten_hashes(hashes, item), decode_digests(item.digests))
            rows = np.flatnonzero(is_sampled)
            samples = batch.take_rows(rows), batch.take_rows(np.maximum(rows - 1, 0))
            cells = [{name: hash_key_cells(item, name) for name in columns} for item in samples]
            cells.append({name: hash_minutes(samples[0], name) for name in self._minute_columns})
            result.sampled_ids[column] = _SampledIds(rows, *cells)
            is_sketched |= is_sampled
            if starts_with_counter(batch, column):
                result.counter_columns.add(column)
        for rule in self._rules:
            hashes = hash_rows(batch, rule)
            result.rule_hashes[rule] = hashes, hash_whole_rows(batch, rule, hashes)
            is_sketched |= self._is_sketched[result.rule_hashes[rule][1] % _FILTER_SIZE]
        for column in self._time_columns:
            result.hours[column] = hours = np.full(len(batch), np.nan)
            hours[is_sketched] = read_hours(batch.take_rows(np.flatnonzero(is_sketched)), column)
        keys, rows = self._fraud_keys, np.flatnonzero(labels)
        for key, hashes in zip(keys, hash_keys(batch.take_rows(rows), keys), strict=True):
            result.key_rows[key, True] = _KeyRows(rows, hashes)
        keys = self._legitimate_keys
        for key, hashes in zip(keys, hash_keys(batch, keys), strict=True):
            rows = np.flatnonzero(self._is_sketched[hashes % _FILTER_SIZE] & ~labels)
            result.key_rows[key, False] = _KeyRows(rows, hashes[rows])
        return result

    def set_hashes(self, batch_hashes: Iterable[BatchHashes], labels: Mask) -> None:
        """`batch_hashes` has the result of `hash_batch` for each batch of the table."""
        self._labels = labels
        if not (batches := list(batch_hashes)):
            return
        self._counter_columns = batches[0].counter_columns | batches[-1].counter_columns
        for rule in self._feature_hashes:
            self._feature_hashes[rule] = np.concatenate([b.feature_hashes[rule] for b in batches])
        ids = {}
        for column in self._identifier_columns:
            ids[column] = hashes = np.concatenate([batch.identifiers[column] for batch in batches])
            if np.count_nonzero(hashes) > MIN_IDENTIFIED_SHARE * len(hashes):
                self._identifiers[column] = hashes
                self._identifier_digests[column] = np.sort(hashes % DIGEST_MODULUS)
        for rule in self._rules:
            parts = zip(*(batch.rule_hashes[rule] for batch in batches), strict=True)
            hashes, self.whole_row_hashes[rule] = map(np.concatenate, parts)
            self._row_digests[rule] = self.whole_row_hashes[rule] % DIGEST_MODULUS
            self.row_hashes[rule] = hashes
            if not rule.split_column:
                earlier = self.earlier_patterns[: None if rule.id_column else 0]
                division = divide_patterns(hashes, labels, ids.get(rule.id_column or ""), earlier)
                self.row_hashes[rule] = division.row_hashes
                if rule.id_column:
                    self.divisions[rule] = division
            if rule.split_column and count_distinct(hashes) >= MIN_DISTINCT_SHARE * len(hashes):
                self._id_columns.add(rule.split_column)
        for column in self._time_columns:
            self._hours[column] = np.concatenate([batch.hours[column] for batch in batches])
        starts = list(accumulate((batch.row_count for batch in batches[:-1]), initial=0))
        for column in self._bit_columns:
            indexes, *cells = zip(*(batch.sampled_ids[column] for batch in batches), strict=True)
            self._sampled_ids[column] = _SampledIds(
                np.concatenate(list(map(np.add, indexes, starts))),
                *(
                    {n: np.concatenate([part[n] for part in item]) for n in item[0]}
                    for item in cells
                ),
            )
        for key in batches[0].key_rows:
            rows, key_hashes = zip(*(batch.key_rows[key] for batch in batches), strict=True)
            self._key_rows[key] = _KeyRows(
                np.concatenate(list(map(np.add, rows, starts))), np.concatenate(key_hashes)
            )

    def find_trained_rows(self, split: Split) -> TrainedRows:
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
            if rule in self._row_digests:  # It selects a share of equal rows, not particular ones.
                is_found |= count_occurrences(self._row_digests[rule]) > 1
        if any(self._match_table(table, is_found).has_hidden_rows for table in overlapping):
            raise LineageError(
                "rows that trained the model cannot be told from the others, because their values "
                "have changed or they were in its `reference` table; remove or restore them. If "
                "they are new transactions that resemble old ones, the tables need a transaction "
                "ID as `split_column`"
            )
        is_moved = np.zeros_like(is_trained)
        for table in (item for item in overlapping if self._has_moved_rows(item, is_trained)):
            is_moved |= self.divisions[table.rules[0]].is_divided
            if is_moved.mean() > MAX_MOVED_SHARE:
                raise LineageError(
                    "rows that trained the model cannot be told from others with the same required "
                    f"features, because the column {table.rules[0].id_column!r} was removed, added "
                    "or rewritten; restore it. If each export rewrites it, the tables need a "
                    "`split_column` that keeps its values"
                )
        return TrainedRows(is_trained | is_moved, rules, is_moved)

    def _has_moved_rows(self, table: TrainedTable, is_trained: Mask) -> bool:
        """Return whether divided reference rows of `table` are outside `is_trained`."""
        frequent, division = table.sketch.frequent_rows, self.divisions.get(table.rules[0])
        if not frequent or not division or frequent.get_rule() not in self._feature_hashes:
            return False
        hashes = self._feature_hashes[frequent.get_rule()]
        rows = np.flatnonzero(division.is_divided & self._is_sketched[hashes % _FILTER_SIZE])
        hashes, times = hashes[rows], self._identifiers.get(frequent.timestamp_column or "")
        has_moved = {}  # By `is_fraud`, for the classes with enough digests.
        for sketch in frequent.classes:
            # IDs may be rewritten daily, and a few unhashed values do not justify daily refusals.
            if frequent.uses_ids == division.uses_ids:
                sketch = reduce_digests(sketch)
            stored, digests = decode_digests(sketch.digests), hashes % DIGEST_MODULUS
            is_usable = stored != 0
            if times is not None:
                stored += np.frombuffer(sketch.tags[0], "<u2") * DIGEST_MODULUS
                digests += compute_tags(hashes, times[rows]) * DIGEST_MODULUS
            is_hidden = np.isin(stored, digests) & ~np.isin(stored, digests[is_trained[rows]])
            rate = sketch.collision_rate * max(
                1, (self._labels == sketch.is_fraud).sum() / sketch.row_count
            )
            is_significant = _is_significant(is_hidden[is_usable], rate, MIN_MATCH_COUNT)
            if is_significant or is_usable.sum() >= MIN_DIGEST_COUNT:
                has_moved[sketch.is_fraud] = is_significant
        # Without timestamps, matches in one class alone may be recurring payments.
        return len(has_moved) >= (2 if times is None else 1) and all(has_moved.values())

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
        if not table.sketch.is_recognizable():
            return _Evidence(None)
        identified, recurrence = self._match_identifiers(table, is_trained)
        results = (
            identified,
            self._match_whole_rows(table, is_trained, recurrence),
            self._match_keys(table, is_trained, recurrence),
        )
        overlaps = [result.has_overlap for result in results if result.has_overlap is not None]
        has_hidden_rows = any(result.has_hidden_rows for result in results)
        return _Evidence(any(overlaps) if overlaps else None, has_hidden_rows)

    def _match_identifiers(
        self, table: TrainedTable, is_trained: Mask
    ) -> tuple[_Evidence, _Recurrence]:
        """A sampled row is shared if a row has its identifier, and its values or those of a key."""
        evidence, is_new = _Evidence(None), []
        for index, identifier in enumerate(table.sketch.identifiers):
            if (digests := self._identifier_digests.get(identifier.column)) is None:
                continue
            recurring_share = _estimate_recurring_share(identifier, digests)
            match_count, hidden_count, share = 0, 0, 0.0
            for sketch in table.sketch.classes:
                matches, hidden = self._match_sampled_rows(table, sketch, index, is_trained)
                match_count += int(np.logical_or(*matches).sum())
                if identifier.is_timestamp:  # A card may have several transactions in one second.
                    matches, hidden = matches[:1], hidden[:1]
                is_match = np.logical_or.reduce(matches)
                key_count = max((len(key.digests) for key in sketch.keys), default=0) // DIGEST_SIZE
                has_tag = np.frombuffer(sketch.tags[index], "<u2") != 0
                for count in (None, key_count or None):
                    share = max(share, is_match[:count].sum() / max(has_tag[:count].sum(), 1))
                hidden_count += int(hidden.any(axis=0).sum())
            has_matches = match_count >= MIN_TAG_MATCH_COUNT
            is_stable = has_matches and share > MIN_TAG_MATCH_RATIO * recurring_share
            if identifier.modulus:
                cell_evidence = self._match_shortened_cell_bits(
                    table, identifier, recurring_share, is_trained, is_stable
                )
            else:
                cell_evidence = self._match_cell_bits(table, identifier, is_trained)
            if is_stable:
                # A model file may have no keys, which otherwise find the changed rows.
                has_changed_cells = bool(identifier.modulus) and cell_evidence.has_hidden_rows
                evidence = _Evidence(True, hidden_count >= MIN_MATCH_COUNT or has_changed_cells)
                if not identifier.is_timestamp:
                    return evidence, _Recurrence.CONFIRMED
            if cell_evidence.has_overlap:
                return cell_evidence, _Recurrence.CONFIRMED
            is_new.append(not (has_matches or recurring_share or _has_few_values(digests)))
        if not is_new or not all(is_new) or self._may_have_shared_rows(table):
            return evidence, _Recurrence.UNKNOWN
        return evidence, _Recurrence.CONFIRMED if len(is_new) > 1 else _Recurrence.LIKELY

    def _may_have_shared_rows(self, table: TrainedTable) -> bool:
        """Return whether whole rows match in a way that new identifiers do not explain.

        An export may have rewritten all identifiers of a sliding window. Its fraud rows match as
        often as its legitimate ones, which otherwise recur more. And in a model file, rows without
        tags may have kept identifiers that are too few for the shortened digests to show.
        """
        if (sketched := self._get_sketched_rows(table.rules[0])) is None:
            return False
        is_in_period = self._mark_rows_in_period(table, sketched.rows)
        fraud_digests = self._get_class_digests(table.rules[0], True)
        for sketch in (item for item in table.sketch.classes if item.is_fraud):
            is_match = _mark_members(decode_digests(sketch.digests), fraud_digests)
            # So much fraud does not recur, so the export may have shifted its dates.
            is_in_period |= is_match.mean() > MAX_RECURRING_FRAUD_SHARE
        rates, variance = {}, 0.0
        for sketch in table.sketch.classes:
            hashes = sketched.hashes[
                is_in_period & (self._labels[sketched.rows] == sketch.is_fraud)
            ]
            is_match = np.isin(decode_digests(sketch.digests), hashes % DIGEST_MODULUS)
            collision_rate = min(sketch.collision_rate, MAX_ROW_COLLISION_RATE)
            if _is_significant(is_match, collision_rate, MIN_MATCH_COUNT):
                has_tag = np.any([np.frombuffer(item, "<u2") for item in sketch.tags], axis=0)
                if 2 * has_tag[is_match].sum() < is_match.sum():
                    return True
                rates[sketch.is_fraud] = is_match.mean()
                variance += float(is_match.var()) / len(is_match)
        return len(rates) == 2 and bool(rates[False] - rates[True] <= 2 * np.sqrt(variance))

    def _mark_rows_in_period(self, table: TrainedTable, rows: NDArray[np.intp]) -> Mask:
        """Mark all `rows` but those whose timestamp is before or after those of `table`."""
        for item in table.sketch.identifiers:
            if item.hours and item.column in self._hours:
                hours = self._hours[item.column][rows]
                return ~((hours < item.hours[0]) | (hours > item.hours[1]))
        return np.ones(len(rows), np.bool_)

    def _match_cell_bits(
        self, table: TrainedTable, identifier: IdentifierSketch, is_trained: Mask
    ) -> _Evidence:
        """Return whether unchanged columns show that the rows with a sampled ID are shared.

        This finds rows in which so many columns have changed that no key matches.
        """
        if not identifier.cell_bits:
            return _Evidence(None)
        rows, cells, previous_cells, _ = self._sampled_ids[identifier.column]
        hashes = self._identifiers[identifier.column][rows]
        _, stored_indexes, indexes = np.intersect1d(
            decode_digests(identifier.digests), hashes % DIGEST_MODULUS, return_indices=True
        )
        agreeing_columns = [
            column
            for column, bits in identifier.cell_bits
            if column in cells
            and np.array_equal(
                np.unpackbits(np.frombuffer(bits, np.uint8))[stored_indexes],
                compute_cell_bits(cells[column], hashes)[indexes],
            )
        ]
        if len(indexes) < MIN_CELL_MATCH_COUNT or len(agreeing_columns) < MIN_AGREEING_COLUMN_COUNT:
            return _Evidence(None)
        # IDs that restart with each export agree in the sorted columns, but not in timestamps.
        if (
            self._may_restart(identifier.column)
            and self._has_new_timestamps(table, identifier)
            and all(
                is_sorted_column(cells[column], previous_cells[column], MIN_SORTED_SHARE)
                for column in agreeing_columns
            )
        ):
            return _Evidence(None)
        return _Evidence(True, int(np.count_nonzero(~is_trained[rows[indexes]])) >= MIN_MATCH_COUNT)

    def _may_restart(self, column: str) -> bool:
        return column in self._counter_columns or has_row_numbers(self._identifiers[column])

    def _has_same_timestamps(self, table: TrainedTable, id_share: float) -> bool:
        """Return whether the sampled timestamps recur about as often as the IDs, in any rows."""
        return any(
            _estimate_recurring_share(item, self._identifier_digests[item.column])
            > MIN_AGREEING_SHARE * id_share
            for item in table.sketch.identifiers
            if item.is_timestamp and item.column in self._identifier_digests
        )

    def _has_new_timestamps(self, table: TrainedTable, identifier: IdentifierSketch) -> bool:
        """Return whether the sampled IDs that recur have other timestamps than in `table`."""
        if not identifier.minute_bits:
            return False
        (timestamp,) = (item for item in table.sketch.identifiers if item.is_timestamp)
        times = self._identifier_digests.get(timestamp.column)
        if times is None or _has_few_values(times):
            return False
        sample, stored = self._sampled_ids[identifier.column], decode_digests(identifier.digests)
        hashes = self._identifiers[identifier.column][sample.rows]
        stored_indexes, indexes = np.nonzero(stored[:, None] == hashes % DIGEST_MODULUS)
        id_count = len(np.unique(stored_indexes))
        if len(indexes) > 1.5 * id_count:  # One of an ID's several rows would agree by chance.
            is_recurring = _mark_members(decode_digests(timestamp.digests), times)
            return bool(is_recurring.sum() < MIN_MATCH_COUNT)
        if timestamp.hours:  # A scheduled export may give each ID the same minute on every day.
            hours = self._hours[timestamp.column][sample.rows[indexes]]
            is_distant = np.abs(hours - hours.clip(*timestamp.hours)) > MAX_TIME_ZONE_HOURS
            if is_distant.mean() > MAX_CHANGED_MINUTE_SHARE:
                return True
        stored_bits = np.unpackbits(np.frombuffer(identifier.minute_bits, np.uint8))[stored_indexes]
        is_equal = (
            stored_bits == compute_cell_bits(sample.minutes[timestamp.column], hashes)[indexes]
        )
        return len(np.unique(stored_indexes[is_equal])) < (1 - MAX_CHANGED_MINUTE_SHARE) * id_count

    def _match_shortened_cell_bits(
        self,
        table: TrainedTable,
        identifier: IdentifierSketch,
        recurring_share: float,
        is_trained: Mask,
        is_stable: bool,
    ) -> _Evidence:
        """`is_stable`: tags show that the IDs are stable, even if they look like row numbers."""
        if not identifier.cell_bits:
            return _Evidence(None)
        rows, cells, previous_cells, _ = self._sampled_ids[identifier.column]
        hashes = self._identifiers[identifier.column]
        matches = IdMatches(identifier, hashes[rows], cells, previous_cells, is_trained[rows])
        is_trusted = is_stable or not has_row_numbers(hashes)
        is_split_column = identifier.column == table.rules[0].split_column
        is_agreeing = matches.mark_agreeing_columns(recurring_share)
        has_overlap = is_agreeing.sum() >= MIN_AGREEING_COLUMN_COUNT and (
            is_stable
            or (is_agreeing & ~matches.is_sorted).any()
            or (
                (is_split_column or not self._may_restart(identifier.column))
                and self._has_same_timestamps(table, recurring_share)
            )
        )
        if not has_overlap and (is_trusted or is_split_column):
            has_overlap = matches.has_shared_rows(~matches.is_sorted)
        return (
            _Evidence(True, matches.has_hidden_rows(is_agreeing))
            if has_overlap
            else _Evidence(None)
        )

    def _match_sampled_rows(
        self, table: TrainedTable, sketch: ClassSketch, identifier_index: int, is_trained: Mask
    ) -> tuple[Mask, Mask]:
        """Return which sampled rows match with their tag, and which match outside `is_trained`.

        Both results have one row for whole rows, and one for keys.
        """
        rule = table.rules[0]
        identifiers = self._identifiers[table.sketch.identifiers[identifier_index].column]
        matches, hidden = np.zeros((2, 2, len(sketch.digests) // DIGEST_SIZE), np.bool_)
        sources: list[tuple[ClassSketch | KeySketch, _KeyRows | None]] = [
            (key, self._key_rows.get((key.get_row_key(rule), sketch.is_fraud)))
            for key in sketch.keys
        ]
        sources.append((sketch, self._get_sketched_rows(rule)))
        for item, key_rows in sources:
            if key_rows is None:
                continue
            rows, hashes = (array[identifiers[key_rows.rows] != 0] for array in key_rows)
            stored_tags = np.frombuffer(item.tags[identifier_index], "<u2")
            stored = decode_digests(item.digests) + stored_tags * DIGEST_MODULUS
            values = compute_tags(hashes, identifiers[rows]) * DIGEST_MODULUS
            values += hashes % DIGEST_MODULUS
            indexes = int(item is not sketch), slice(len(stored))
            matches[indexes] |= np.isin(stored, values) & (stored_tags != 0)
            hidden[indexes] |= np.isin(stored, values[~is_trained[rows]]) & (stored_tags != 0)
        return matches, hidden

    def _get_sketched_rows(self, rule: SplitRule) -> _KeyRows | None:
        """Return a superset of the rows of both classes whose whole digest is in a sketch."""
        if rule in self._row_digests and rule not in self._sketched_rows:
            rows = np.flatnonzero(self._is_sketched[self._row_digests[rule] % _FILTER_SIZE])
            self._sketched_rows[rule] = _KeyRows(rows, self.whole_row_hashes[rule][rows])
        return self._sketched_rows.get(rule)

    def _match_whole_rows(
        self, table: TrainedTable, is_trained: Mask, recurrence: _Recurrence
    ) -> _Evidence:
        if (rule := table.rules[0]) not in self._row_digests:
            return _Evidence(None)
        digests = {item.is_fraud: decode_digests(item.digests) for item in table.sketch.classes}
        matches = {
            is_fraud: _mark_members(values, self._get_class_digests(rule, is_fraud))
            for is_fraud, values in digests.items()
        }
        has_overlap = self._confirm_row_matches(table, matches, MAX_ROW_COLLISION_RATE, recurrence)
        # A `reference` table has no rule, and an inherited rule may hash other columns.
        if not (has_overlap and (table.sketch.is_separate or len(table.rules) > 1)):
            return _Evidence(has_overlap)
        for is_fraud, values in digests.items():
            trained = self._row_digests[rule][(self._labels == is_fraud) & is_trained]
            matches[is_fraud] &= ~_mark_members(values, np.sort(trained))
        return _Evidence(True, self._confirm_row_matches(table, matches, np.inf, recurrence))

    def _confirm_row_matches(
        self,
        table: TrainedTable,
        matches: dict[bool, Mask],
        max_collision_rate: float,
        recurrence: _Recurrence,
    ) -> bool:
        """Return whether `matches`, by `is_fraud`, exceed chance and recurring payments."""
        rule, sketches = table.rules[0], {item.is_fraud: item for item in table.sketch.classes}
        significant_classes = {
            is_fraud
            for is_fraud, item in sketches.items()
            if _is_significant(
                matches[is_fraud], min(item.collision_rate, max_collision_rate), MIN_MATCH_COUNT
            )
        }
        majority_classes = {
            is_fraud
            for is_fraud in significant_classes
            if matches[is_fraud].mean()
            > MAX_RECURRING_ROW_SHARE
            * min(1, len(self._get_class_digests(rule, is_fraud)) / sketches[is_fraud].row_count)
        }
        if rule.split_column in self._id_columns:
            return bool(significant_classes)
        if recurrence != _Recurrence.UNKNOWN:
            if recurrence == _Recurrence.CONFIRMED:
                return True in majority_classes
            if significant_classes == {True}:
                return bool(majority_classes) or _exceeds_share(
                    matches[True], MAX_RECURRING_FRAUD_SHARE
                )
            if self._labels.any():
                majority_classes.discard(False)
        if significant_classes != {False}:
            return bool(significant_classes)
        if True not in sketches or (
            len(matches[True]) < MIN_DIGEST_COUNT
            and sketches[True].collision_rate > MAX_ROW_COLLISION_RATE
        ):
            return True  # Too few fraud rows are recognizable to contradict the legitimate ones.
        return bool(
            majority_classes
            or matches[True].mean() >= MIN_FRAUD_MATCH_RATIO * matches[False].mean()
        )

    def _match_keys(
        self, table: TrainedTable, is_trained: Mask, recurrence: _Recurrence
    ) -> _Evidence:
        rule, matches, is_applicable = table.rules[0], list[_KeyMatch](), False
        for sketch in table.sketch.classes:
            is_present = _mark_members(
                decode_digests(sketch.digests), self._get_class_digests(rule, sketch.is_fraud)
            )
            scale = max(1.0, float((self._labels == sketch.is_fraud).sum()) / sketch.row_count)
            for key in sketch.keys:
                row_key = key.get_row_key(rule)
                if (key_rows := self._key_rows.get((row_key, sketch.is_fraud))) is None:
                    continue
                is_applicable, hashes = True, key_rows.hashes % DIGEST_MODULUS
                # A row that is present has not changed, whichever other rows have its key.
                absent = decode_digests(key.digests)
                absent = absent[(absent != 0) & ~is_present[: len(absent)]]
                is_match, rate = np.isin(absent, hashes), scale * key.collision_rate
                max_share = key.max_recurring_share
                if rule.split_column in self._id_columns and not row_key.split_column:
                    max_share = max(max_share, MAX_RECURRING_KEY_SHARE)  # The IDs are new.
                min_share = min(max_share, MAX_RECURRING_FRAUD_SHARE)
                if _is_significant(is_match, rate, MIN_MATCH_COUNT) and (
                    not sketch.is_fraud
                    or is_match.mean() > min_share
                    or row_key.split_column in self._id_columns
                ):
                    is_plausible, is_conclusive = _classify_key_match(
                        float(is_match.mean()), max_share, sketch.is_fraud, recurrence
                    )
                    match = _KeyMatch(
                        row_key,
                        is_plausible,
                        is_conclusive or row_key.split_column in self._id_columns,
                        _is_significant(is_match, rate, MIN_KEY_MATCH_COUNT),
                        bool(np.isin(absent, hashes[~is_trained[key_rows.rows]]).any()),
                    )
                    matches.append(match)
        class_counts = Counter(match.key for match in matches if match.is_plausible)
        changes = [
            match
            for match in matches
            if match.is_significant and (match.is_conclusive or class_counts[match.key] == 2)
        ]
        has_hidden_rows = any(match.has_hidden_rows for match in changes)
        return _Evidence(bool(changes) if is_applicable else None, has_hidden_rows)

    def _get_class_digests(self, rule: SplitRule, is_fraud: bool) -> Hashes:
        """Return the sorted, distinct digests; none if the table lacks a column of `rule`."""
        if rule not in self._row_digests:
            return np.empty(0, np.uint64)
        if (rule, is_fraud) not in self._class_digests:
            digests = self._row_digests[rule][self._labels == is_fraud]
            self._class_digests[rule, is_fraud] = np.unique(digests, return_counts=True)[0]
        return self._class_digests[rule, is_fraud]

    def _match_released_sketches(self, sketches: Iterable[Sketch], is_trained: Mask) -> _Evidence:
        """fedauc 0.3 stored no collision rates, so this table's fraud rows give them."""
        matched_rows = defaultdict[bool, set[int]](set)  # By whether the columns identify a row.
        has_hidden_rows = False
        for sketch in sketches:
            if (key_rows := self._key_rows.get((RowKey(sketch.columns, None), True))) is None:
                continue
            is_used = key_rows.hashes != 0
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


def _classify_key_match(
    share: float, max_share: float, is_fraud: bool, recurrence: _Recurrence
) -> tuple[bool, bool]:
    """Return `is_plausible` and `is_conclusive` for a key that matches `share` of its digests."""
    if recurrence == _Recurrence.UNKNOWN:
        return True, share > max_share
    if recurrence == _Recurrence.CONFIRMED:
        max_share = max(max_share, MAX_RECURRING_KEY_SHARE)
    elif not is_fraud:
        return True, False
    return share > min(max_share, MAX_RECURRING_KEY_SHARE), is_fraud and share > max_share


def _estimate_recurring_share(identifier: IdentifierSketch, sorted_digests: Hashes) -> float:
    """Return the share of the sampled identifiers that recur, or 0 if chance explains it."""
    stored = decode_digests(identifier.digests)
    if not identifier.modulus:
        return float(_mark_members(stored, sorted_digests).mean())
    distinct = sorted_digests[np.r_[True, sorted_digests[1:] != sorted_digests[:-1]]]
    counts = count_remainders(distinct, identifier)
    share = counts[stored].mean() - counts.mean()
    return float(min(share, 1)) if share > MIN_Z_SCORE * counts.std() / len(stored) ** 0.5 else 0.0


def _has_few_values(sorted_digests: Hashes) -> bool:
    """Return whether an identifier is no longer one, as after a spreadsheet has rounded it."""
    sample = sorted_digests[:: max(len(sorted_digests) // ROW_DIGEST_COUNT, 1)]
    return count_distinct(sample) <= MIN_IDENTIFIED_SHARE * len(sample)


def _mark_members(digests: Hashes, sorted_digests: Hashes) -> Mask:
    return sorted_digests.searchsorted(digests, "right") > sorted_digests.searchsorted(digests)


def _exceeds_share(is_match: Mask, share: float) -> bool:
    """Return whether the share of matches exceeds `share` by two standard errors."""
    return bool(is_match.mean() > share + 2 * np.sqrt(share * (1 - share) / len(is_match)))


def _is_significant(is_match: Mask, collision_rate: float, min_count: int) -> bool:
    """Return whether the matches exceed twice their chance count by `min_count`."""
    return bool(is_match.sum() >= min_count + int(2 * collision_rate * len(is_match)))
