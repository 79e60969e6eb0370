"""Held-out tables with transaction IDs, and the changes that later exports make to them."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.split import UNUSED_ROW_HASH
from fedauc.data.holdout.parts import SplitHoldout
from fedauc.data.holdout.reading import read_holdout
from fedauc.data.splitting.row_hashes import Mask
from fedauc.training.holdout.parts import compute_report_mask
from testing.card_tables import ID_COLUMN

NUMBER_COLUMNS = [f"x{index}" for index in range(6)]
FIRST_DAY = np.datetime64("2026-03-01", "s")


def create_table(seed: int, row_count: int = 1500) -> pa.Table:
    generator = np.random.default_rng(seed)
    return pa.table(
        {name: generator.lognormal(3, 1, row_count).round(3) for name in NUMBER_COLUMNS}
        | {
            "channel": generator.choice(["chip", "online"], row_count),
            "card_id": generator.integers(10**6, 10**6 + 400, row_count),
            ID_COLUMN: seed * row_count + np.arange(row_count),
            "label": generator.random(row_count) < 0.2,
        }
    )


def create_window(first_day: int, day_count: int, daily_row_count: int = 150) -> pa.Table:
    """Return a table with an `event_time`. Windows share the rows of their common days."""
    tables = []
    for day in range(first_day, first_day + day_count):
        seconds = day * 86_400 + np.random.default_rng(day).integers(0, 86_400, daily_row_count)
        tables.append(
            set_column(create_table(day, daily_row_count), "event_time", FIRST_DAY + seconds)
        )
    return pa.concat_tables(tables)


def set_column(table: pa.Table, name: str, values: object) -> pa.Table:
    return pa.table({column: table[column] for column in table.column_names} | {name: values})


def scale_columns(
    table: pa.Table, names: Iterable[str], is_changed: Mask | bool = True, factor: float = 1.5
) -> pa.Table:
    for name in names:
        table = set_column(table, name, table[name].to_numpy() * np.where(is_changed, factor, 1))
    return table


def renumber_rows(table: pa.Table, first_id: int) -> pa.Table:
    return set_column(table, ID_COLUMN, first_id + np.arange(len(table)))


# Each keeps the transaction ID and the event time.
VALUE_CHANGES: dict[str, Callable[[pa.Table], pa.Table]] = {
    "one_column": lambda table: scale_columns(table, ["x0"]),
    "all_columns": lambda table: scale_columns(table, NUMBER_COLUMNS),
    "eight_rows": lambda table: scale_columns(table, ["x0"], np.arange(len(table)) < 8),
    "fifth_of_rows": lambda table: scale_columns(table, ["x0"], np.arange(len(table)) % 5 == 0),
    "fraud_rows": lambda table: scale_columns(table, NUMBER_COLUMNS, table["label"].to_numpy()),
    "discrete_column": lambda table: set_column(table, "channel", table["channel"][::-1]),
    "emptied_column": lambda table: set_column(table, "x0", np.full(len(table), np.nan)),
}


def write_table(path: Path, table: pa.Table | dict[str, Any]) -> Path:
    pq.write_table(pa.table(table), path)
    return path


def write_daily_files(directory: Path, table: pa.Table, name: str, delay_days: int = 0) -> None:
    days = table["event_time"].to_numpy().astype("M8[D]") + delay_days
    for day in np.unique(days):
        (directory / f"date={day}").mkdir(parents=True, exist_ok=True)
        write_table(directory / f"date={day}" / name, table.filter(days == day))


def read_table(
    directory: Path,
    table: pa.Table | dict[str, Any],
    ignore: Iterable[str] = (),
    optional: Iterable[str] = (),
    **arguments: Any,
) -> SplitHoldout:
    path = write_table(directory / "holdout.parquet", table)
    settings = FeatureSettings(ignore=tuple(ignore), optional=tuple(optional))
    return read_holdout(path, "label", settings, **arguments)


def mark_parts(holdout: SplitHoldout) -> tuple[Mask, Mask]:
    """Return the masks of the report rows and of the reference rows."""
    assert holdout.spec.split is not None
    is_report = compute_report_mask(holdout, holdout.spec.split.rules[0].reference_fraction, False)
    return is_report, ~is_report & (holdout.row_hashes != UNUSED_ROW_HASH)


def list_part_ids(table: pa.Table, holdout: SplitHoldout) -> list[set[int]]:
    """Return the IDs of the report rows and of the reference rows."""
    return [set(table[ID_COLUMN].to_numpy()[mask].tolist()) for mask in mark_parts(holdout)]
