"""Compares the scoring speed of the default network with that of a 64-64 ReLU network.

    python -m benchmarks.speed.scoring_speed DATA_DIR

Both networks score the held-out table with their initial weights, alternately. Times are CPU time.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import ModelSettings
from fedauc.api import Predictor, TrainedModel, export_onnx
from fedauc.data.batches.batch import Batch
from fedauc.data.features.spec import FeatureSettings, FeatureSpec
from fedauc.data.partitions.loading import find_holdout, read_holdout

REPEAT_COUNT = 5
ONNX_CALL_COUNT = 1000
EXPLAINED_ROW_COUNT = 20_000


def create_steps(
    spec: FeatureSpec, hidden_sizes: tuple[int, ...] | None, path: Path, directory: Path
) -> dict[str, Callable[[], int]]:
    """Each step returns the number of rows that it scored."""
    settings = ModelSettings(hidden_sizes=hidden_sizes)
    network = create_spec_model(settings, spec)
    model = TrainedModel(
        version=1,
        job_name="speed",
        feature_spec=spec,
        model_settings=settings,
        weights=network.initialize_weights(0).tobytes(),
        label="label",
    )
    export_onnx(model, directory / "model.onnx")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(directory / "model.onnx", options)
    table = pq.read_table(path)[:EXPLAINED_ROW_COUNT]
    row = {
        item.name: Batch(str(path), table[:1], np.ones(1, np.int64)).read_numbers(item.name)
        if item.type == "tensor(float)"
        else table[item.name][:1].cast(pa.string()).fill_null("").to_numpy()
        for item in session.get_inputs()
    }
    return {
        "predict": lambda: Predictor(model).write_scores(path, directory / "scores.parquet"),
        "predict --explain 3": lambda: len(Predictor(model, reason_count=3).score_table(table)),
        "ONNX, one row": lambda: len([session.run(None, row) for _ in range(ONNX_CALL_COUNT)]),
    }


def measure_microseconds(step: Callable[[], int]) -> float:
    start_time = time.process_time()
    row_count = step()
    return 1e6 * (time.process_time() - start_time) / row_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    path = find_holdout(parser.parse_args().data_directory)
    spec = read_holdout(path, "label", FeatureSettings()).spec
    print("| Microseconds per row, median (worst) | Default | 64-64 ReLU |\n|---|---|---|")
    with tempfile.TemporaryDirectory() as directory:
        networks = [create_steps(spec, sizes, path, Path(directory)) for sizes in (None, (64, 64))]
        for name in networks[0]:
            runs = [
                [measure_microseconds(steps[name]) for steps in networks]
                for _ in range(REPEAT_COUNT)
            ]
            cells = [
                f"{statistics.median(times):.2f} ({max(times):.2f})"
                for times in zip(*runs, strict=True)
            ]
            print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
