"""A consortium whose fraud unit lacks the optional column `device`."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

COLUMN_KINDS: dict[str, Callable[[NDArray[np.float64]], NDArray[np.generic]]] = {
    "number": lambda values: values,
    "flag": lambda values: values > 0.5,
    "count": lambda values: np.digitize(values, [-1, 0, 1, 2]),
    "category": lambda values: np.array(list("abcd"))[np.digitize(values, [-1, 0, 1])],
}


def write_optional_tables(
    directory: Path,
    kind: str,
    missing_share: float,
    correlation: float = 0,
    absent_share: float = 1,
) -> None:
    """Member 5 holds only fraud rows, of which `absent_share` lack the optional column."""
    (directory / "members").mkdir()
    tables = {"holdout": (2000, 10_000), "members/5": (1500, 0)}
    tables |= {f"members/{index}": (700, 2000) for index in range(5)}
    for seed, (name, row_counts) in enumerate(tables.items()):
        generator = np.random.default_rng(seed)
        labels = generator.permutation(np.repeat([1, 0], row_counts))
        values = generator.standard_normal((4, len(labels))) + 0.8 * labels
        optional = correlation * values[0] + (1 - correlation**2) ** 0.5 * values[3]
        is_null = generator.random(len(labels)) < (missing_share if row_counts[1] else absent_share)
        columns = dict(zip(("amount", "age", "risk"), values, strict=False), label=labels)
        if not is_null.all():
            columns["device"] = pa.array(COLUMN_KINDS[kind](optional), mask=is_null)
        pq.write_table(pa.table(columns), directory / f"{name}.parquet")
