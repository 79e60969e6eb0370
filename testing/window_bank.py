"""A bank that exports a sliding window of daily partitions."""

import itertools
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import ArrayLike

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions.loading import read_holdout
from fedauc.deployment.config import MemberConfig, ReplicaAddress, save_config
from fedauc.member.data_loader import DataLoader

DAY_COUNT, ROW_COUNT, FRAUD_COUNT = 8, 600, 30

Columns = dict[str, Any]
Change = Callable[[Columns], Columns] | None


class WindowBank:
    def __init__(
        self,
        directory: Path,
        seed: int = 0,
        day_count: int = DAY_COUNT,
        data: str = "data",
        **day_options: Any,
    ) -> None:
        replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]
        self.config = MemberConfig(directory=directory, cluster_id="", replicas=replicas, data=data)
        save_config(self.config)
        self.directory, self.generator = directory, np.random.default_rng(seed)
        self.paths: list[Path] = []
        self.row_limits = 1000, 1000
        self.row_ceilings: tuple[int, int] | None = None
        self._days, self._job_ids = itertools.count(), itertools.count(1)
        self.restart()
        self.fit_spec()
        for _ in range(day_count):
            self.add_day(**day_options)

    def restart(self) -> None:
        self.loader = DataLoader(self.config)

    def draw_table(
        self, change: Change = None, row_count: int = ROW_COUNT, fraud_count: int = FRAUD_COUNT
    ) -> pa.Table:
        """`change` maps the columns to those that it replaces. None removes a column."""
        generator = self.generator
        labels = generator.permutation(row_count) < fraud_count
        columns: Columns = {
            "amount": generator.lognormal(3 + labels, 1.2).round(2),
            "age_days": generator.gamma(np.where(labels, 1, 4), 200).round(),
            "velocity": generator.poisson(np.where(labels, 5, 2)),
            "risk": generator.beta(2 + 2 * labels, 5),
            "channel": generator.choice(["chip", "online", "atm", "wallet"], row_count),
            "country": generator.choice(["DE", "FR", "IT"], row_count),
            "weekday": generator.integers(7, size=row_count),
            "label": labels,
        }
        columns |= change(columns) if change else {}
        return pa.table({name: cells for name, cells in columns.items() if cells is not None})

    def fit_spec(self, change: Change = None, **settings: Any) -> None:
        path = self.directory / "holdout.parquet"
        pq.write_table(self.draw_table(change, 2000, 40), path)
        self.spec = read_holdout(path, "label", FeatureSettings(**settings)).spec

    def add_day(self, change: Change = None, **counts: int) -> None:
        day = next(self._days)
        path = self.directory / "data" / f"day={day:03}" / "rows.parquet"
        path.parent.mkdir(parents=True)
        table = self.draw_table(change, **counts)
        pq.write_table(replace_column(table, "weekday", np.full(len(table), day % 7)), path)
        self.paths.append(path)

    def delete_oldest_day(self) -> None:
        shutil.rmtree(self.paths.pop(0).parent)

    def run_job(self, label: str = "label", job_id: int | None = None) -> dict[str, bool]:
        """Return whether each finding is a fault, by `kind` or `kind:column`."""
        attempt_id = next(self._job_ids)
        self.checked = self.loader.load_rows(
            job_id or attempt_id,
            label,
            self.spec,
            self.row_limits,
            0,
            str(attempt_id),
            self.row_ceilings,
        )
        self.report = self.loader.register_rows(self.checked)
        assert self.loader.save_state() is None
        self.row_count = sum(self.report.row_counts)
        return {f"{f.kind}:{f.column}".rstrip(":"): f.is_fault for f in self.report.findings}

    def run_day(self, change: Change = None, **counts: int) -> dict[str, bool]:
        self.add_day(change, **counts)
        self.delete_oldest_day()
        return self.run_job()

    def count_excluded_rows(self, tables: dict[str, pa.Table], is_renamed: bool = False) -> int:
        """Replace the source with `tables`, by file name, and run a job."""
        shutil.rmtree(source := self.directory / "data", ignore_errors=True)
        source.mkdir()
        suffix = f"-{self.generator.bytes(4).hex()}" if is_renamed else ""
        for name, table in tables.items():
            pq.write_table(table, source / f"{name}{suffix}.parquet")
        self.run_job()
        return sum(map(len, tables.values())) - self.row_count


def set_labels(table: pa.Table, value: ArrayLike) -> pa.Table:
    return replace_column(table, "label", np.broadcast_to(value, len(table)).copy())


def replace_column(table: pa.Table, name: str, cells: ArrayLike) -> pa.Table:
    return table.set_column(table.column_names.index(name), name, pa.array(cells))


def convert_to_cents(columns: Columns) -> Columns:
    return {"amount": columns["amount"] * 100}
