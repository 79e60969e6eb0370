"""A model and its ancestors trained only on the held-out rows that its stored rule selects.

A spec stores these types, so this module needs no PyArrow.
"""

from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

DEFAULT_REFERENCE_FRACTION = 0.5
MEMBER_ROWS_FRACTION = 0.75  # The default with `has_member_rows`. Members lose all other rows.
UNUSED_ROW_HASH = 0  # Of a row that is in neither the reference nor the report.

DateOrder = Literal["day_first", "month_first"]
IdFormat = Literal["17", "17,0", "17,00", "1.7e+11"]  # Each is an example of its spelling.


class SplitRule(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects the reference rows by their key. `hash_rows` defines the key."""

    columns: tuple[str, ...]
    split_column: str | None
    reference_fraction: float
    id_column: str | None = msgspec.field(default=None, name="declared_id_column")
    time_column: str | None = None
    date_order: DateOrder | None = None  # Of a text such as `03/04/2026`. With None, it is no date.
    expands_java_codes: bool = False  # In `split_column`. Earlier releases hashed the spelling.
    time_zone: str | None = None  # Of the days: see `read_days` and `select_time_zone`.
    keeps_float_ids: bool = False  # The table has IDs such as `17,0`, which count as spelled.
    id_format: IdFormat | None = (
        None  # Integer IDs count as if written in it, whatever their spelling.
    )
    # Only rules of earlier releases have the remaining fields.
    constant_columns: tuple[str, ...] = ()  # fedauc 0.2 also hashed the numbers in these.
    constant_hash: int = 0  # The hash of `constant_columns`, if 0.3 or 0.4 replaced them by it.
    # fedauc 0.4 divided equal rows by this column, in a way that depended on earlier tables.
    guessed_id_column: str | None = msgspec.field(default=None, name="id_column")

    @property
    def key_column(self) -> str | None:
        """None if a row's key is its values in `columns`."""
        return self.split_column or self.time_column or self.id_column

    def list_columns(self) -> list[str]:
        keys = filter(None, [self.split_column, self.time_column, self.id_column])
        return [*keys, *self.columns, *self.constant_columns]

    def get_day_rule(self) -> "SplitRule":
        """Return the rule whose only key is the day."""
        rule = SplitRule((), None, self.reference_fraction, None, self.time_column, self.date_order)
        return msgspec.structs.replace(rule, time_zone=self.time_zone)

    def describe_key(self) -> str:
        if self.time_column:
            return f"the day of {self.time_column!r}"
        return repr(self.key_column) if self.key_column else "feature values"


class Split(msgspec.Struct, frozen=True, omit_defaults=True):
    """Decoding skips the row digests that fedauc 0.3 and 0.4 stored in further fields."""

    # The first selects the reference rows. The others differ in `time_zone` or `id_format`, and
    # select rows that members may have trained on. Releases 0.3 and 0.4 added the ancestors' rules.
    rules: tuple[SplitRule, ...] = ()
    table_digest: str = ""  # Of all row hashes together. It recognizes an unchanged table.
    file_digest: str = ""  # The table's SHA-256, if an earlier release stored no `table_digest`.
    last_day: int | None = None  # Since 1970. No row of a later day in `time_column` has trained.
    # They reveal a false declaration of row identity: see `splitting/trained_hashes.py`.
    # Only the job's log record has them: see `create_member_spec`.
    trained_row_hashes: bytes = b""
    has_member_rows: bool = False  # Set when the model is read from the log: see `Job`.
    # Of `bound_chance_match_share`, for a job without an `id_column`. No model has it.
    chance_match_share: float | None = None

    def list_selecting_rules(self) -> list[SplitRule]:
        return [rule for rule in self.rules if rule.reference_fraction]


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
