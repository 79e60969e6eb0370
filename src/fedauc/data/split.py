"""How a model's lineage split its held-out tables. A spec stores this, so it needs no PyArrow."""

import msgspec
import numpy as np
from numpy.typing import NDArray

DEFAULT_REFERENCE_FRACTION = 0.5


class SplitRule(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects the reference rows by a hash of `split_column`, or else of `columns`."""

    columns: tuple[str, ...]
    split_column: str | None
    reference_fraction: float
    constant_columns: tuple[str, ...] = ()  # fedauc 0.2 also hashed the numbers in these.

    def list_columns(self) -> list[str]:
        return [*self.columns, *self.constant_columns, *filter(None, [self.split_column])]


class Sketch(msgspec.Struct, frozen=True):
    """The smallest digests of a few columns of one job's reference fraud rows."""

    columns: tuple[str, ...]
    digests: tuple[int, ...]


class Split(msgspec.Struct, frozen=True):
    """A row may have trained the model if any of `rules` selects it. The newest come first."""

    rules: tuple[SplitRule, ...] = ()
    sketches: tuple[Sketch, ...] = ()
    own_sketch_count: int = 0  # The others belong to the model's ancestors.

    def list_columns(self) -> list[str]:
        columns = [name for rule in self.rules for name in rule.list_columns()]
        return columns + [name for sketch in self.sketches for name in sketch.columns]


def resolve_reference_fraction(
    reference_fraction: float | None, has_reference_table: bool
) -> float:
    if reference_fraction is None:
        return 0.0 if has_reference_table else DEFAULT_REFERENCE_FRACTION
    return reference_fraction


def mark_reference_rows(row_hashes: NDArray[np.uint64], fraction: float) -> NDArray[np.bool_]:
    """A hash whose high half is 0 is marked at every `fraction`."""
    return (row_hashes >> 32) < max(fraction * 2**32, 1)
