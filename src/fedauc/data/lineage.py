"""Finds the rows of a table on which a model or its ancestors may have trained.

A split rule finds them exactly while their cells stay the same. Sketches show whether a table has
such rows at all, and whether changed cells have hidden them from the rules. See
journal/split-lineage.md.
"""

from collections.abc import Collection, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedauc.data.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.row_hashes import (
    Hashes,
    hash_cells,
    hash_rows,
    map_column_names,
    separate_equal_rows,
)
from fedauc.data.spec import FeatureSpec, NumericFeature, normalize_column_name
from fedauc.data.split import Sketch, Split, SplitRule, mark_reference_rows

SKETCH_SIZE = 32
SKETCHES_PER_JOB = 8  # Their columns are disjoint, so a change of a few columns leaves some valid.
MAX_SKETCH_COUNT = 32  # With one for each recent ancestor.
MIN_MATCH_COUNT = 4  # Fewer matches may be chance, or corrections of single rows.
MIN_DISTINCT_SHARE = 0.999  # Of a sample's rows, for columns to identify a row.
SAMPLE_ROW_COUNT = 4096
# Sketches keep three digits of a number, so that they survive an export with fewer decimals.
_IGNORED_BIT_COUNT = 14


class LineageError(DataError):
    """The table has, or may have, reference rows of a model that its rules cannot find."""


def get_split(spec: FeatureSpec, split_column: str | None, reference_fraction: float) -> Split:
    """fedauc 0.2 stored no split, so the given settings are assumed. 0.1 had no reference rows."""
    if spec.split or spec.statistics is None:
        return spec.split or Split()
    constant = tuple(name for name, reason in spec.ignored_columns.items() if reason == "constant")
    return Split((SplitRule(tuple(spec.column_names), split_column, reference_fraction, constant),))


class RowTracer:
    """Collects the hashes of a table's rows under those rules and sketches whose columns it has."""

    def __init__(self, splits: Sequence[Split], column_names: Collection[str]) -> None:
        self._keys = set(map(normalize_column_name, column_names))
        rules = [r for s in splits for r in s.rules if not self._list_missing(r.list_columns())]
        sketches = [k for s in splits for k in s.sketches if not self._list_missing(k.columns)]
        self._rules, self._sketches = list(dict.fromkeys(rules)), list(dict.fromkeys(sketches))
        self.row_hashes: dict[SplitRule, Hashes] = {}
        self._matches: list[tuple[Hashes, NDArray[np.intp]]] = []  # Digests and rows, per sketch.
        self._row_count = 0

    def hash_batch(self, batch: Batch, labels: NDArray[np.bool_]) -> list[Hashes]:
        """Threads may call this concurrently."""
        fraud_rows = batch.take_rows(np.flatnonzero(labels)) if self._sketches else batch
        hashes = [hash_rows(batch, rule) for rule in self._rules]
        return hashes + [_compute_digests([fraud_rows], s.columns) for s in self._sketches]

    def set_hashes(self, batch_hashes: Iterable[list[Hashes]], labels: NDArray[np.bool_]) -> None:
        """`batch_hashes` has the result of `hash_batch` for each batch of the table."""
        columns, self._row_count = map(np.concatenate, zip(*batch_hashes, strict=True)), len(labels)
        for rule, hashes in zip(self._rules, columns, strict=False):
            self.row_hashes[rule] = (
                hashes if rule.split_column else separate_equal_rows(hashes, labels)
            )
        for sketch, digests in zip(self._sketches, columns, strict=False):
            is_match = np.isin(digests, np.array(sketch.digests, np.uint64))
            self._matches.append((digests[is_match], np.flatnonzero(labels)[is_match]))

    def detect_overlap(self, split: Split, mask: NDArray[np.bool_] | None = None) -> bool | None:
        """Return whether the rows in `mask` include reference rows; None if no sketch applies."""
        counts = [
            len(np.unique(digests if mask is None else digests[mask[rows]]))
            for sketch, (digests, rows) in zip(self._sketches, self._matches, strict=False)
            if sketch in split.sketches
        ]
        # Corrections of single rows escape the rules each day, and must not add up to a refusal.
        return (sum if mask is None else max)(counts) >= MIN_MATCH_COUNT if counts else None

    def mark_trained_rows(self, split: Split) -> NDArray[np.bool_]:
        """Return the rows that a rule selects. Raise `LineageError` if others were selected too."""
        is_trained, missing_columns = np.zeros(self._row_count, np.bool_), []
        for rule in split.rules:
            if rule in self.row_hashes:
                is_trained |= mark_reference_rows(self.row_hashes[rule], rule.reference_fraction)
            elif rule.reference_fraction:
                missing_columns += self._list_missing(rule.list_columns())
        has_overlap = self.detect_overlap(split, ~is_trained)
        if missing_columns and has_overlap is not False:
            raise LineageError(
                f"the table lacks the column {missing_columns[0]!r}, which is needed to find the "
                "rows that trained the model; keep it in the table, under features.ignore if unused"
            )
        if has_overlap:
            raise LineageError(
                "rows that trained the model cannot be told from the others, because their values "
                "have changed or they were in its `reference` table; remove or restore them"
            )
        return is_trained

    def _list_missing(self, columns: Iterable[str]) -> list[str]:
        return [name for name in columns if normalize_column_name(name) not in self._keys]


def create_sketches(
    spec: FeatureSpec, sample: Batch, fraud_batches: Sequence[Batch]
) -> list[Sketch]:
    """`sample` has rows of the table, and `fraud_batches` the job's reference fraud rows."""
    sample = sample.take_rows(slice(SAMPLE_ROW_COUNT))
    cells = {name: hash_cells(sample, name, _IGNORED_BIT_COUNT) for name in spec.column_names}
    numeric = {feature.column for feature in spec.features if isinstance(feature, NumericFeature)}
    ranked = sorted(cells, key=lambda name: (name not in numeric, -_count_distinct([cells[name]])))
    min_count = MIN_DISTINCT_SHARE * max(_count_distinct(list(cells.values())), 0.99 * len(sample))
    sketches: list[Sketch] = []
    columns: list[str] = []
    for name in ranked:
        # Text could name a person, so it is hashed only if the numbers give no sketch.
        if len(sketches) == SKETCHES_PER_JOB or (sketches and name not in numeric):
            break
        columns.append(name)
        # One column more than the sample needs makes chance matches rare in a larger table too.
        tested = columns if name == ranked[-1] else columns[:-1]
        if tested and _count_distinct([cells[column] for column in tested]) >= min_count:
            digests = np.unique(_compute_digests(fraud_batches, columns))[:SKETCH_SIZE]
            sketches.append(Sketch(tuple(columns), tuple(digests.tolist())))
            columns = []
    return sketches


def inherit_sketches(sketches: Sequence[Sketch], parent: Split) -> tuple[Sketch, ...]:
    inherited = parent.sketches[:1] + parent.sketches[parent.own_sketch_count :]
    return tuple(dict.fromkeys([*sketches, *inherited]))[:MAX_SKETCH_COUNT]


def _count_distinct(columns: list[Hashes]) -> int:
    return 1 + int(np.count_nonzero(np.diff(np.sort(np.sum(columns, axis=0)))))


def _compute_digests(batches: Sequence[Batch], columns: Sequence[str]) -> Hashes:
    parts = [np.empty(0, np.uint64)]
    for batch in batches:
        names = map(map_column_names(batch).__getitem__, map(normalize_column_name, columns))
        parts.append(np.sum([hash_cells(batch, n, _IGNORED_BIT_COUNT) for n in names], axis=0))
    return np.concatenate(parts) >> np.uint64(32)
