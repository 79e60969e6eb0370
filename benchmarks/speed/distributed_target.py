"""Print the time to target of a `distributed_job.py job --save-models` run.

    python -m benchmarks.speed.distributed_target OUTPUT_DIR DATA_DIR --lightgbm AUC RECALL

The target is that of `window_target.py`. Versions are scored on the test table, from the last one
back to the first that misses the target. The exit status is 1 if the last version misses it.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from benchmarks.faults.distributed_job import MODEL_DIRECTORY, TIMELINE_FILE
from benchmarks.speed.window_target import HONEST_MARGINS, HOSTILE_MARGINS, measure_model
from fedauc.api import load_model
from fedauc.data.synthetic.writing import TEST_TABLE_NAME

EARLY_VERSION_COUNT = 64  # `stride` skips none of these.


def score_version(output_directory: Path, test_path: Path, version: int) -> tuple[float, float]:
    threadpool_limits(1)
    model = load_model(output_directory / MODEL_DIRECTORY / f"{version}.safetensors")
    metrics = measure_model(model, test_path)
    return metrics.auc, metrics.recall_at_0_1_percent


def print_target_time(
    output_directory: Path,
    data_directory: Path,
    lightgbm: Annotated[tuple[float, float], typer.Option(metavar="AUC RECALL")],
    has_hostile_members: Annotated[bool, typer.Option("--hostile")] = False,
    process_count: Annotated[int | None, typer.Option("--processes")] = None,
    stride: Annotated[int, typer.Option(help="Between the job's later versions.")] = 1,
) -> None:
    target = np.subtract(lightgbm, HOSTILE_MARGINS if has_hostile_members else HONEST_MARGINS)
    items = json.loads((output_directory / TIMELINE_FILE).read_text())
    timeline = items[EARLY_VERSION_COUNT:][::-stride] + items[:EARLY_VERSION_COUNT][::-1]
    score = partial(score_version, output_directory, data_directory / TEST_TABLE_NAME)
    results, target_item = {}, {}
    with ProcessPoolExecutor(process_count) as executor:
        versions = [item["version"] for item in timeline]
        for item, result in zip(timeline, executor.map(score, versions), strict=True):
            results[item["version"]] = np.round(result, 5).tolist()
            if not np.all(result >= target):
                break
            target_item = item
        executor.shutdown(cancel_futures=True)
    summary = {
        "time_to_target_seconds": target_item.get("seconds"),
        "target_version": target_item.get("version"),
        "job_seconds": timeline[0]["seconds"],
        "test_auc_and_recall_by_version": results,
    }
    print(json.dumps(summary))
    raise typer.Exit(not target_item)


if __name__ == "__main__":
    typer.run(print_target_time)
