"""Bound the gain of counting values before the network stage.

    python experiments/counts_before_network.py DATA_DIR OUTPUT_DIR

Copy a table with two more columns for each large vocabulary: a value's frequency and its fraud
rate, without noise or shared cells. A member's row gets them from the other two of three folds.
An ordinary job on the copy then has a network that reads both.
See journal/decisions/short-network-stage.md.
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

FOLD_COUNT, PRIOR_ROW_COUNT, MIN_VALUE_COUNT = 3, 3.0, 500


def main():
    source, output_directory = map(Path, sys.argv[1:])
    member_paths = sorted(source.glob("members/*.parquet"))
    paths = [*member_paths, *source.glob("*.parquet")]
    tables = list(map(pq.read_table, paths))
    ends = np.cumsum(list(map(len, tables)))
    is_counted = np.arange(ends[-1]) < ends[len(member_paths) - 1]
    labels = np.concatenate([table["label"].to_numpy() for table in tables]).astype(int)
    folds = np.where(is_counted, np.random.default_rng(0).integers(FOLD_COUNT, size=ends[-1]), -1)
    for field in tables[0].schema:
        if not pa.types.is_string(field.type):
            continue
        values = pa.concat_arrays([table[field.name].combine_chunks() for table in tables])
        codes = pc.dictionary_encode(values, null_encoding="encode").indices.to_numpy()
        if not MIN_VALUE_COUNT < codes.max() < len(codes) / 2:
            continue
        counts = np.zeros((FOLD_COUNT + 1, 2, codes.max() + 1))
        np.add.at(counts, (folds[is_counted], labels[is_counted], codes[is_counted]), 1)
        others = counts.sum(axis=0) - counts  # The last entry has all folds.
        shares = others / others.sum(axis=2, keepdims=True)
        prior = PRIOR_ROW_COUNT / counts[:, 1].sum()
        legitimate, fraud = (np.log(shares[folds, label, codes] + prior) for label in (0, 1))
        for name, column in ("frequency", legitimate), ("rate", fraud - legitimate):
            parts = zip(tables, np.split(np.float32(column), ends[:-1]), strict=True)
            tables = [table.append_column(f"{field.name}_{name}", [part]) for table, part in parts]
    (output_directory / "members").mkdir(parents=True)
    for path, table in zip(paths, tables, strict=True):
        pq.write_table(table, output_directory / path.relative_to(source))


if __name__ == "__main__":
    main()
