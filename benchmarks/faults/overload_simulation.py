"""Runs jobs of 60 members on virtual links, from ample capacity down to a round of a minute."""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from testing.deterministic.overload import OverloadResult, run_overload_job

MEGABITS_PER_SECOND = 1000, 100, 50, 20, 10, 5, 2, 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    print("| Mbit/s | Round, s | Elections | New epochs | Upload ratio | Failover, s |")
    print("|---|---|---|---|---|---|")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for megabits in MEGABITS_PER_SECOND:
            results = list(executor.map(run_overload_job, seeds, repeat(megabits)))
            worst = OverloadResult(*map(max, zip(*results, strict=True)))
            print(
                f"| {megabits} | {worst.round_seconds:.1f} "
                f"| {sum(item.election_count for item in results)} "
                f"| {sum(item.epoch_count - 1 for item in results)} "
                f"| {worst.upload_ratio:.2f} | {worst.failover_seconds:.2f} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
