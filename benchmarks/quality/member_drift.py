"""Count a member's drift findings on clean files, and with eight columns zeroed on one day.

    python -m benchmarks.quality.member_drift TABLES MODEL [--seed 1]

TABLES is a window table with an `event_time` column, and MODEL was trained on it.
"""

import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import typer

from fedauc.api import TrainedModel, load_model
from fedauc.data.features.spec import NumericFeature
from fedauc.data.partitions.samples import create_request
from fedauc.data.storage.sources import scan_source
from fedauc.member.cache_directory import CacheDirectory
from fedauc.member.column_findings import check_columns
from fedauc.member.drift import ALERTS, compare_files
from fedauc.member.partition_cache import PartitionCache

ROW_LIMITS = 4096, 65_536
ZEROED_COUNT = 8


def find_columns(tables: list[pa.Table], model: TrainedModel) -> tuple[set[str], set[str]]:
    """Return the columns with a drift finding, and those with a finding of a job's check."""
    with tempfile.TemporaryDirectory() as directory:
        for index, table in enumerate(tables):
            pq.write_table(table, Path(directory, f"{index:03d}.parquet"))
        cache = PartitionCache(CacheDirectory(None))
        request = create_request(model.label, model.feature_spec)
        cache.update_entries(scan_source(directory).files, request, ROW_LIMITS)
    entries = cache.list_job_entries(sorted(cache.entries))
    job_findings = check_columns(entries, model.feature_spec, ROW_LIMITS)
    return (
        {finding.column for finding in compare_files(entries, model, ()).findings},
        {finding.message.column for finding in job_findings},
    )


def measure_findings(tables: Path, model_path: Path, seed: int = 1, bank_count: int = 12) -> None:
    model, random = load_model(model_path), np.random.default_rng(seed)
    numeric = sorted(
        {x.column for x in model.feature_spec.features if isinstance(x, NumericFeature)}
    )
    paths = sorted((tables / "members").iterdir(), key=lambda path: -path.stat().st_size)
    totals: dict[str, Counter[str]] = {"daily files": Counter(), "one file": Counter()}
    for index in np.unique(np.geomspace(1, len(paths), bank_count).astype(int)) - 1:
        table = pq.read_table(paths[index])
        dates = pc.cast(table["event_time"], pa.date32())
        days = [table.filter(pc.equal(dates, date)) for date in pc.unique(dates).sort()]
        day, zeroed = random.integers(len(days)), random.choice(numeric, ZEROED_COUNT, False)
        broken = days.copy()
        for name in zeroed.tolist():
            zeros = pa.array(np.zeros(len(days[day]))).cast(table[name].type)
            broken[day] = broken[day].set_column(table.column_names.index(name), name, zeros)
        for layout, counts in totals.items():
            (clean, old_clean), (found, old_found) = (
                find_columns(items if layout == "daily files" else [pa.concat_tables(items)], model)
                for items in (days, broken)
            )
            results = {
                "banks": 1,
                "with a finding in unchanged files": bool(clean),
                "noticed": bool(found.intersection(zeroed)),
                "columns": len(found.intersection(zeroed)),
                "by the alert rate": ALERTS in found - clean,
                "noticed by a job": bool((old_found - old_clean).intersection(zeroed)),
                "its columns": len((old_found - old_clean).intersection(zeroed)),
            }
            counts.update({name: int(value) for name, value in results.items()})
            print(f"{len(table):>9,} rows, {layout}: {results['columns']} found; before: {clean}")
    for layout, counts in totals.items():
        print(f"{layout}: {dict(counts)}")


if __name__ == "__main__":
    typer.run(measure_findings)
