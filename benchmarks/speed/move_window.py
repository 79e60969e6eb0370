"""Write the tables of two consecutive daily jobs, from a window preset of `fedauc synth`.

    python -m benchmarks.speed.move_window DATA_DIR OUTPUT_DIR

OUTPUT_DIR/day_1 lacks the window's last day, and OUTPUT_DIR/day_2 its first.
"""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq
import typer

from fedauc.data.partitions.loading import find_holdout, list_member_files

TIME_COLUMN = "event_time"


def write_windows(data_directory: Path, output_directory: Path) -> None:
    holdout_path, day = find_holdout(data_directory), timedelta(days=1)
    bounds = pc.min_max(pq.read_table(holdout_path)[TIME_COLUMN]).as_py()
    filters = {
        "day_1": pc.field(TIME_COLUMN) <= bounds["max"] - day,
        "day_2": pc.field(TIME_COLUMN) >= bounds["min"] + day,
    }

    def write_table(source: Path) -> None:
        table = pq.read_table(source)
        for name, row_filter in filters.items():
            path = output_directory / name / source.relative_to(data_directory)
            path.parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(table.filter(row_filter), path, compression="zstd")

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_table, [holdout_path, *list_member_files(data_directory).values()]))


if __name__ == "__main__":
    typer.run(write_windows)
