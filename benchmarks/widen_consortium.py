"""Copy a consortium, and add derived and uninformative columns, as a feature store has them.

    fedauc synth narrow-1000 --members 1000 --rows 2000000 --fraud-rate 0.02
    python -m benchmarks.widen_consortium narrow-1000 wide-1000

No added column has information that the source lacks, so the source's AUC is an upper bound.
"""

import argparse
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

COLUMN_KINDS = "noisy_copy", "count", "mostly_missing", "noise"
THREAD_COUNT = 4  # Each thread holds one widened table in memory.


def derive_column(kind: str, source: np.ndarray, generator: np.random.Generator) -> np.ndarray:
    noise = generator.standard_normal(len(source), np.float32)
    match kind:
        case "noisy_copy":
            return source + noise
        case "count":
            return np.floor(np.exp((source + noise) / 2))
        case "mostly_missing":
            return np.where(generator.random(len(source)) < 0.7, np.float32("nan"), source + noise)
    return noise


def widen_table(table: pa.Table, source_names: list[str], column_count: int, seed: int) -> pa.Table:
    """Return `table` with `column_count` columns beside its label."""
    generator = np.random.default_rng(seed)
    sources = [table[name].to_numpy().astype(np.float32) for name in source_names]
    sources = [np.sign(values) * np.log1p(np.abs(values)) for values in sources]
    columns = dict(zip(table.column_names, table.columns, strict=True))
    for index in range(column_count + 1 - table.num_columns):
        source_index, kind_index = divmod(index, len(COLUMN_KINDS))
        source = sources[source_index % len(sources)]
        values = derive_column(COLUMN_KINDS[kind_index], source, generator)
        columns[f"derived_{index}"] = pa.array(values, from_pandas=True)
    return pa.table(columns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--columns", type=int, default=400)
    arguments = parser.parse_args()
    source_directory, output_directory = arguments.source_directory, arguments.output_directory
    schema = pq.read_schema(source_directory / "holdout.parquet")
    source_names = [field.name for field in schema if pa.types.is_floating(field.type)]
    (output_directory / "members").mkdir(parents=True)

    def widen_file(path: Path) -> None:
        seed = zlib.crc32(path.name.encode())
        table = widen_table(pq.read_table(path), source_names, arguments.columns, seed)
        output_path = output_directory / path.relative_to(source_directory)
        pq.write_table(table, output_path, use_dictionary=False)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(widen_file, source_directory.rglob("*.parquet")))


if __name__ == "__main__":
    main()
