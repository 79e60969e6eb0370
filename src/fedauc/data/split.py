"""How a model's lineage split its held-out tables. A spec stores this, so it needs no PyArrow."""

from collections.abc import Iterable
from itertools import compress, islice
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

DEFAULT_REFERENCE_FRACTION = 0.5
DIGEST_SIZE, TAG_SIZE = 5, 2
DIGEST_MODULUS = np.uint64(256**DIGEST_SIZE)
# The newest tables keep all digests, recent ones fewer, and older ones only a few of whole rows.
FULL_TABLE_COUNT, RECENT_TABLE_COUNT, MAX_TABLE_COUNT = 2, 32, 400
ROW_DIGEST_COUNT, KEY_DIGEST_COUNT = 256, 64  # Per class.
RECENT_DIGEST_COUNTS = 64, 32
MIN_DIGEST_COUNT = 16
UNUSED_ROW_HASH = 0  # Of a row that is in neither the reference nor the report.


class SplitRule(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects the reference rows by a hash of `split_column`, or else of `columns`."""

    columns: tuple[str, ...]
    split_column: str | None
    reference_fraction: float
    constant_columns: tuple[str, ...] = ()  # fedauc 0.2 also hashed the numbers in these.
    constant_hash: int = 0  # Replaces `constant_columns`, whose values a later table may change.
    id_column: str | None = None  # See `divide_patterns`. A later table need not have it.

    def list_columns(self) -> list[str]:
        return [*self.columns, *self.constant_columns, *filter(None, [self.split_column])]


class RowKey(NamedTuple):
    """Columns that identify a row although others have changed."""

    columns: tuple[str, ...]
    split_column: str | None
    is_salted: bool = False  # See `hash_keys`.


class Sketch(msgspec.Struct, frozen=True):
    """From fedauc 0.3: the smallest digests of a few columns of one job's reference fraud rows."""

    columns: tuple[str, ...]
    digests: tuple[int, ...]


class KeySketch(msgspec.Struct, frozen=True, array_like=True):
    column_mask: bytes  # One bit for each of the rule's `columns`, and one for its `split_column`.
    digests: bytes  # Of the first rows of `ClassSketch.digests`; 0 if another row had that key.
    collision_rate: float  # The share of `digests` that a new table of the same size would match.
    # Recurring cards or payments may match this share of `digests`, but not in both classes.
    max_recurring_share: float
    tags: tuple[bytes, ...] = ()  # See `ClassSketch.tags`.
    # One bit per digest, packed: whether its values are too many to enumerate. Empty if none is.
    public_mask: bytes = b""

    def get_row_key(self, rule: SplitRule) -> RowKey:
        mask = np.unpackbits(np.frombuffer(self.column_mask, np.uint8)).tolist()
        split_column = rule.split_column if mask[len(rule.columns)] else None
        return RowKey(tuple(compress(rule.columns, mask)), split_column, bool(self.public_mask))


class ClassSketch(msgspec.Struct, frozen=True, array_like=True):
    """A sample of those reference rows of one class that are unlikely to recur by chance."""

    is_fraud: bool
    row_count: int  # The table's distinct rows of this class.
    digests: bytes  # Of whole rows.
    collision_rate: float
    keys: tuple[KeySketch, ...]
    # For each of `TableSketch.identifiers`, one result of `compute_tags` per digest, or 0.
    tags: tuple[bytes, ...] = ()
    public_mask: bytes = b""  # One bit per digest, packed: whether a model file may have its tags.

    def truncate_digests(self, row_count: int, key_row_count: int) -> "ClassSketch":
        keys = [_truncate_sketch(key, key_row_count) for key in self.keys]
        return replace(_truncate_sketch(self, row_count), keys=tuple(k for k in keys if k.digests))


TaggedSketch = TypeVar("TaggedSketch", KeySketch, ClassSketch)


class IdentifierSketch(msgspec.Struct, frozen=True, array_like=True):
    """A sample of the reference rows' transaction IDs or timestamps, not linked to a class."""

    column: str
    is_timestamp: bool
    digests: bytes
    # For some feature columns, one result of `compute_cell_bits` per digest, packed.
    cell_bits: tuple[tuple[str, bytes], ...] = ()
    modulus: int = 0  # If set, `digests` has only the remainders by it, so other values match too.
    hours: tuple[int, int] | None = None  # The first and last Unix hour of the sampled timestamps.
    # For an ID in a table with timestamps: like `cell_bits`, for the result of `hash_minutes`.
    minute_bits: bytes = b""

    def truncate_digests(self, row_count: int, key_row_count: int) -> "IdentifierSketch":
        """A sketch without keys detects no change, so it needs no `cell_bits` either."""
        bits = tuple((c, b[: row_count // 8]) for c, b in self.cell_bits if key_row_count)
        digests = self.digests[: row_count * DIGEST_SIZE]
        minute_bits = self.minute_bits[: row_count // 8] if bits else b""
        return replace(self, digests=digests, cell_bits=bits, minute_bits=minute_bits)


class FrequentRowSketch(msgspec.Struct, frozen=True, array_like=True):
    """How a rule with an `id_column` divided a table's patterns: see `divide_patterns`."""

    uses_ids: bool
    columns: tuple[str, ...] = ()  # All features, which tell the rows of a pattern apart.
    timestamp_column: str | None = None  # The identifier of the tags in `classes`.
    classes: tuple[ClassSketch, ...] = ()  # Of `columns` in the divided reference rows.
    patterns: bytes = b""  # Digests whose lowest bit is 1 if the pattern is divided.
    override_count: int = 0  # The first `patterns`, whose bit differs from their row count's.

    def get_rule(self) -> SplitRule:
        return SplitRule(self.columns, None, 0.0)

    def list_columns(self) -> list[str]:
        return [*self.columns, *filter(None, [self.timestamp_column])]

    def truncate_digests(self, row_count: int, key_row_count: int) -> "FrequentRowSketch":
        """A newer table has the `patterns` too."""
        classes = tuple(item.truncate_digests(row_count, key_row_count) for item in self.classes)
        return replace(self, classes=classes, patterns=b"", override_count=0)


class TableSketch(msgspec.Struct, frozen=True, omit_defaults=True):
    """Recognizes the rows of one table that trained the model or an ancestor."""

    classes: tuple[ClassSketch, ...] = ()
    is_separate: bool = False  # A `reference` table. No rule selects its rows.
    reference_groups: bytes = b""  # If set, the rule's hashes of exactly the reference rows.
    sketches: tuple[Sketch, ...] = ()
    rule_indexes: tuple[int, ...] = ()  # Into `Split.rules`.
    identifiers: tuple[IdentifierSketch, ...] = ()
    frequent_rows: FrequentRowSketch | None = None

    def is_recognizable(self) -> bool:
        digest_counts = [len(sketch.digests) // DIGEST_SIZE for sketch in self.classes]
        return bool(self.sketches) or max(digest_counts, default=0) >= MIN_DIGEST_COUNT


class TrainedTable(NamedTuple):
    rules: tuple[SplitRule, ...]  # They select its reference rows. The first is its job's own.
    sketch: TableSketch


class Split(msgspec.Struct, frozen=True):
    """The tables that trained a model and its ancestors. The newest rule and table come first."""

    rules: tuple[SplitRule, ...] = ()
    sketches: tuple[Sketch, ...] = ()
    tables: tuple[TableSketch, ...] | None = None  # None up to fedauc 0.3.

    def list_tables(self) -> list[TrainedTable]:
        if self.tables is None:
            sketch = TableSketch(sketches=self.sketches)
            return [TrainedTable(self.rules, sketch)] if self.rules else []
        return [
            TrainedTable(tuple(self.rules[index] for index in sketch.rule_indexes), sketch)
            for sketch in self.tables
        ]

    def list_columns(self) -> list[str]:
        columns = [name for rule in self.rules for name in rule.list_columns()]
        columns += self.list_identifier_columns()
        sketches = [sketch for table in self.list_tables() for sketch in table.sketch.sketches]
        return columns + [name for sketch in sketches for name in sketch.columns]

    def list_identifier_columns(self) -> list[str]:
        """Return the identifying columns that no rule hashes. A later table need not have them."""
        columns = {item.column for table in self.tables or () for item in table.identifiers}
        columns |= {rule.id_column for rule in self.rules if rule.id_column}
        columns.update(*(item.list_columns() for item in self.list_frequent_row_sketches()))
        return sorted(columns.difference(*(rule.list_columns() for rule in self.rules)))

    def list_frequent_row_sketches(self) -> list[FrequentRowSketch]:
        return [table.frequent_rows for table in self.tables or () if table.frequent_rows]


def create_split(rule: SplitRule, tables: Iterable[TrainedTable]) -> Split:
    """`rule` is the job's own. Older `tables` keep fewer digests, which bounds a model's size."""
    rule_indexes, sketches = {rule: 0}, dict[TableSketch, None]()
    for rules, sketch in islice(tables, MAX_TABLE_COUNT):
        is_recent, classes = len(sketches) < RECENT_TABLE_COUNT, sketch.classes
        if len(sketches) >= FULL_TABLE_COUNT:
            limits = RECENT_DIGEST_COUNTS if is_recent else (MIN_DIGEST_COUNT, 0)
            classes = tuple(item.truncate_digests(*limits) for item in classes)
            identifiers = [item.truncate_digests(*limits) for item in sketch.identifiers]
            frequent_rows = sketch.frequent_rows and sketch.frequent_rows.truncate_digests(*limits)
            sketch = replace(sketch, identifiers=tuple(identifiers), frequent_rows=frequent_rows)
        if is_recent or classes:
            indexes = tuple(rule_indexes.setdefault(item, len(rule_indexes)) for item in rules)
            sketches[replace(sketch, classes=classes, rule_indexes=indexes)] = None
    return Split(tuple(rule_indexes), tables=tuple(sketches))


def _truncate_sketch(sketch: TaggedSketch, row_count: int) -> TaggedSketch:
    tags = tuple(item[: row_count * TAG_SIZE] for item in sketch.tags)
    return replace(sketch, digests=sketch.digests[: row_count * DIGEST_SIZE], tags=tags)


def encode_digests(digests: NDArray[np.uint64]) -> bytes:
    """Keep each digest's remainder by `DIGEST_MODULUS`."""
    return digests.astype("<u8").view(np.uint8).reshape(-1, 8)[:, :DIGEST_SIZE].tobytes()


def decode_digests(data: bytes) -> NDArray[np.uint64]:
    digits = np.frombuffer(data, np.uint8).reshape(-1, DIGEST_SIZE)
    return np.asarray(digits @ 256 ** np.arange(DIGEST_SIZE, dtype=np.uint64))


def resolve_reference_fraction(
    reference_fraction: float | None, has_reference_table: bool
) -> float:
    if reference_fraction is None:
        return 0.0 if has_reference_table else DEFAULT_REFERENCE_FRACTION
    return reference_fraction


def mark_reference_rows(row_hashes: NDArray[np.uint64], fraction: float) -> NDArray[np.bool_]:
    """A hash whose high half is 0 is marked at every `fraction`."""
    return (row_hashes >> 32) < max(fraction * 2**32, 1)


def mark_report_rows(
    row_hashes: NDArray[np.uint64], labels: NDArray[np.bool_], fraction: float
) -> NDArray[np.bool_]:
    """A report that would lack a class gets all rows but those that trained an earlier model."""
    is_report = ~mark_reference_rows(row_hashes, fraction)
    has_both_classes = len(np.unique(labels[is_report])) == 2
    return is_report if has_both_classes else ~mark_reference_rows(row_hashes, 0)
