"""Print the CPU time and the bytes that screening adds to a round.

python -m benchmarks.speed.screening_cost DATA_DIR
"""

import argparse
import time
from collections import defaultdict
from functools import wraps
from itertools import islice

import numpy as np
from threadpoolctl import threadpool_limits

from fedauc.screening.inspector import UpdateInspector
from fedauc.screening.screen import Screen
from fedauc.training.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds

ROUND_COUNT = 60
METHODS = {
    UpdateInspector: ["load_context", "compute_statistics", "sum_moments"],
    Screen: ["screen_updates", "record_step", "encode_state", "encode_context"],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data_directory")
    settings = TrainingSettings()
    consortium = load_consortium(parser.parse_args().data_directory, settings)
    seconds, sizes = defaultdict(float), {}

    def measure_method(method):
        @wraps(method)
        def call_method(*arguments):
            start = time.thread_time()
            result = method(*arguments)
            seconds[method.__qualname__] += time.thread_time() - start
            if isinstance(result, bytes):
                sizes[method.__qualname__] = f"{len(result):,} bytes"
            return result

        return call_method

    for owner, names in METHODS.items():
        for name in names:
            setattr(owner, name, measure_method(getattr(owner, name)))
    rounds = []
    with threadpool_limits(1):
        for _ in islice(run_rounds(consortium, settings, evaluation_interval=1000), ROUND_COUNT):
            rounds.append(dict(seconds))
            seconds.clear()
    print(f"{len(consortium.members)} members; mean CPU time per round, all workers together")
    for name in rounds[-1]:
        milliseconds = 1000 * np.mean([times[name] for times in rounds])
        print(f"{name:36} {milliseconds:7.2f} ms  {sizes.get(name, '')}")


if __name__ == "__main__":
    main()
