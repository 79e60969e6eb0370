"""Measure the rare fraud patterns that only slow members hold, and that the reference lacks.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.slow_patterns DATA_DIR [--seeds S...]

DATA_DIR is from `fedauc synth --preset regional`. Each seed prints one line of JSON.
"""

import argparse
import json
from pathlib import Path

from benchmarks.quality.attack_cells import Cell
from benchmarks.quality.attack_experiment import Experiment
from fedauc.training.contract.settings import TrainingSettings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(301, 306))
    arguments = parser.parse_args()
    experiment, name = Experiment(arguments.data_directory), arguments.data_directory.name
    for seed in arguments.seeds:
        cell = Cell(name, TrainingSettings().objective, seed, "slow-rare+without-rare", "none", "")
        result = experiment.run_cell(cell)
        figures = {key: result[key] for key in ("auc", "rare_aucs")}
        print(json.dumps({"seed": seed} | figures), flush=True)


if __name__ == "__main__":
    main()
