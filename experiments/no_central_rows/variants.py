"""Vary the drawn table and the hyperparameters of a job without central rows.

    python -m experiments.no_central_rows.variants DATA_DIR marginals|copula CASE...

A case is `large|basis:ROUNDS:BOOSTING_ROUNDS[:LEARNING_RATE_FACTOR]`.
"""

import asyncio, sys
from pathlib import Path
import numpy as np, pyarrow as pa
from msgspec.structs import replace
from experiments.no_central_rows import compare
from benchmarks.quality import member_holdout as benchmark
from fedauc.algorithms import hyperparameters
from fedauc.client import member_holdout
from fedauc.protocol.job import JobSpec

directory, kind, *cases = sys.argv[1:]
directory = Path(directory)
if kind == "copula":

    def draw_table(task, profile, seed):
        table = compare.draw_table(directory, True).select(
            [c.name for c in task.columns] + ["label"]
        )
        for column in task.columns:  # The profile can take a sparse text column for numbers.
            if column.kind != "text" and pa.types.is_string(table[column.name].type):
                index = table.schema.get_field_index(column.name)
                table = table.set_column(index, column.name, pa.nulls(len(table), pa.float64()))
        return table.append_column("transaction_id", pa.array([f"d{i}" for i in range(len(table))]))

    member_holdout.draw_table = draw_table
benchmark.TEST_ROW_LIMITS = 20_000, 200_000
spec = JobSpec(holdout_source="members", id_column="transaction_id", seed=1)
consortium = asyncio.run(benchmark.load_drawn_consortium(directory, spec))
print("fraud rows", sum(rows.row_counts[0] for rows in consortium.members), flush=True)
for case in cases:
    mode, rounds, boosting, *factor = case.split(":")
    hyperparameters.LARGE_JOB_FRAUD_CEILING = 0 if mode == "large" else 10**12
    settings = replace(
        spec.get_training_settings(), rounds=int(rounds), boosting_rounds=int(boosting)
    )
    settings = replace(settings, learning_rate=settings.learning_rate * float(*factor or [1]))
    print(
        kind,
        case,
        benchmark.run_case(consortium, settings, directory / "test.parquet", "honest"),
        flush=True,
    )
