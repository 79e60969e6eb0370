"""Repeat cells of the attack grid on a real local cluster, with a tenth of the members slow.

    python -m benchmarks.quality.attack_cluster DATA_DIR none large-fraud/malformed \\
        large-fraud/shared_noise+count_inflation --seed 101

`malformed` stands for the grid's `absent`, because those updates are refused.
"""

import argparse
import json
from pathlib import Path
from tempfile import NamedTemporaryFile

import numpy as np

from benchmarks.quality.attack_cells import select_hostile_members
from benchmarks.speed.time_to_target import run_simulate
from fedauc.data.partitions.loading import count_member_rows, list_member_files

SLOW_MEMBERS = "[[slow]]\nfraction = 0.1\ndelay_seconds = [1.0, 5.0]\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("cells", nargs="+", help="`none`, or HOSTILE_SET/ATTACK")
    parser.add_argument("--seed", type=int, default=101)
    arguments, simulate_options = parser.parse_known_args()
    files = list_member_files(arguments.data_directory)
    row_counts = np.array([count_member_rows(path, "label") for path in files.values()])
    for cell in arguments.cells:
        hostile_set, _, attack = cell.partition("/")
        indexes = select_hostile_members(row_counts, hostile_set, arguments.seed)
        with NamedTemporaryFile("w", suffix=".toml") as scenario:
            scenario.write(SLOW_MEMBERS)
            if attack:
                names = np.array(list(files))[indexes].tolist()
                scenario.write(f"[[hostile]]\nmembers = {json.dumps(names)}\n")
                scenario.write(f"attacks = {json.dumps(attack.split('+'))}\n")
            scenario.flush()
            options = ["--seed", arguments.seed, "--scenario", scenario.name, *simulate_options]
            report = run_simulate(arguments.data_directory, options)
        print(
            f"{cell}: AUC {report.versions[-1].holdout_auc:.4f}, {len(report.versions)} versions, "
            f"{len(report.excluded_members)} excluded members",
            flush=True,
        )


if __name__ == "__main__":
    main()
