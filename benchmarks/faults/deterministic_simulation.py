"""Run seeded fault schedules on all cores. Exit 1 on a violation, or on an undetected mutation.

python -m benchmarks.faults.deterministic_simulation   # 100,000 whole-system schedules
python -m benchmarks.faults.deterministic_simulation --first-seed 17 --count 1   # with a traceback
python -m benchmarks.faults.deterministic_simulation --mutation no-fsync --count 1000
"""

import argparse
import gc
import logging
import os
import re
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from typing import get_args

from threadpoolctl import threadpool_limits

from testing.deterministic.mutations import MUTATIONS
from testing.deterministic.schedule import WorkloadName, run_schedule

MAX_PRINTED_FAILURES = 10


def run_seed(
    workload_name: WorkloadName, mutation_name: str | None, seed: int
) -> Counter[str] | str:
    """Return the schedule's counts, or the traceback of its violation."""
    with MUTATIONS[mutation_name].patch_method() if mutation_name else nullcontext():
        try:
            return run_schedule(seed, workload_name).counts
        except Exception:
            return traceback.format_exc()


def initialize_worker() -> None:
    threadpool_limits(1)
    gc.freeze()
    gc.set_threshold(100_000)
    logging.disable(logging.WARNING)


def run_seeds(
    seeds: range, workload_name: WorkloadName, mutation_name: str | None, process_count: int
) -> int:
    """Print a report and return the number of schedules with a violation."""
    start_time = time.monotonic()
    totals: Counter[str] = Counter()
    failures: dict[int, str] = {}
    with ProcessPoolExecutor(process_count, initializer=initialize_worker) as executor:
        results = executor.map(partial(run_seed, workload_name, mutation_name), seeds, chunksize=8)
        for seed, result in zip(seeds, results, strict=True):
            if isinstance(result, str):
                failures[seed] = result
                if not mutation_name and len(failures) <= MAX_PRINTED_FAILURES:
                    print(f"seed {seed} has a violation", flush=True)
            else:
                totals += result
    print(
        f"{mutation_name or workload_name}: seeds {seeds.start} to {seeds.stop - 1}, "
        f"{len(failures)} with a violation, {time.monotonic() - start_time:.0f} s"
    )
    seeds_by_cause: dict[str, list[int]] = {}
    for seed, failure in failures.items():
        cause = re.sub(r"\d+", "N", failure.splitlines()[-1].partition("Error: ")[2])[:32]
        seeds_by_cause.setdefault(cause, []).append(seed)
    for cause_seeds in list(seeds_by_cause.values())[:MAX_PRINTED_FAILURES]:
        failure = failures[cause_seeds[0]]
        detail = failure if len(seeds) == 1 else failure.splitlines()[-1].split(".", 4)[-1][:240]
        print(f"  {len(cause_seeds)} like seeds {cause_seeds[:8]}: {detail}", flush=True)
    if not mutation_name:
        for name, count in sorted(totals.items()):
            print(f"  {count:>14,}  {name}")
    return len(failures)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--workload", choices=get_args(WorkloadName), help="default: system")
    parser.add_argument("--mutation", choices=[*MUTATIONS, "all"])
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    if not options.mutation:
        return int(run_seeds(seeds, options.workload or "system", None, options.processes) > 0)
    failure_counts = [
        run_seeds(seeds, options.workload or mutation.workload_name, name, options.processes)
        for name, mutation in MUTATIONS.items()
        if options.mutation in (name, "all")
    ]
    return int(0 in failure_counts)


if __name__ == "__main__":
    raise SystemExit(main())
