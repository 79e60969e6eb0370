"""Measure the report AUC of jobs with hostile members, on the in-process runner.

    python -m benchmarks.quality.attack_grid RESULTS.jsonl DATA_DIR... --seeds 101 102
    python -m benchmarks.quality.attack_grid RESULTS.jsonl regional-300 flights --plan quick
    python -m benchmarks.quality.attack_report RESULTS.jsonl

Each cell is one whole job; attack_cells.py describes the cells. A seed selects the initial weights,
the split of the held-out table, the hostile members and the attacks' random choices. Results are
appended, and cells that the file already holds are skipped. Result files can be concatenated.
"""

import argparse
import json
import multiprocessing
import os
from collections.abc import Iterable, Iterator
from itertools import product
from pathlib import Path
from typing import Any

from threadpoolctl import threadpool_limits

from benchmarks.quality.attack_cells import ATTACK_LISTS, HOSTILE_SETS, OBJECTIVES, Cell
from benchmarks.quality.attack_experiment import Experiment
from benchmarks.quality.attack_plans import PLANS

EXPERIMENTS: dict[str, Experiment] = {}  # Forked workers inherit the rows without a copy.


def list_cells(arguments: argparse.Namespace) -> Iterator[Cell]:
    attacks = [attack for name in arguments.attacks for attack in ATTACK_LISTS.get(name, [name])]
    names = [directory.name for directory in arguments.data_directories]
    for key in product(names, arguments.objectives, arguments.seeds, arguments.conditions):
        yield Cell(*key, "none", "")
        for hostile_set, attack in product(arguments.hostile_sets, ["absent", *attacks]):
            if attack != "absent" or hostile_set.startswith("large"):  # A large set's baseline.
                yield Cell(*key, hostile_set, attack)


def run_cell(cell: Cell) -> dict[str, Any]:
    with threadpool_limits(1):
        return EXPERIMENTS[cell.data].run_cell(cell)


def run_cells(
    cells: Iterable[Cell], data_directories: list[Path], results_path: Path, process_count: int
) -> None:
    results_path.touch()
    finished = {
        Cell(*(result[field] for field in Cell._fields))
        for result in map(json.loads, results_path.read_text().splitlines())
    }
    EXPERIMENTS.update({directory.name: Experiment(directory) for directory in data_directories})
    pending = [c for c in dict.fromkeys(cells) if c not in finished and c.data in EXPERIMENTS]
    with (
        multiprocessing.get_context("fork").Pool(process_count) as pool,
        results_path.open("a") as output,
    ):
        for result in pool.imap_unordered(run_cell, pending):
            print(json.dumps(result), file=output, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("results", type=Path)
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103, 104, 105])
    parser.add_argument("--objectives", nargs="+", choices=OBJECTIVES, default=OBJECTIVES)
    parser.add_argument("--conditions", nargs="+", default=["default"])
    parser.add_argument("--hostile-sets", nargs="*", choices=HOSTILE_SETS, default=HOSTILE_SETS)
    parser.add_argument(
        "--attacks", nargs="*", default=["standard", "adapted"], help="attacks, or names of lists"
    )
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--plan", choices=PLANS, help="run these cells instead of a product")
    parser.add_argument("--seed-offset", type=int, default=0, help="added to every cell's seed")
    arguments = parser.parse_args()
    cells = PLANS[arguments.plan]() if arguments.plan else list_cells(arguments)
    cells = (cell._replace(seed=cell.seed + arguments.seed_offset) for cell in cells)
    run_cells(cells, arguments.data_directories, arguments.results, arguments.processes)


if __name__ == "__main__":
    main()
