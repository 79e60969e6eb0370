"""Print the CPU milliseconds of each computation of a round, in one thread.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.speed.round_cpu DATA_DIR...

Each figure is the median over the rounds of one job. `compute_update` is the sum over all members.
"""

import sys
import time
import timeit
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np

from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.evaluator import HoldoutEvaluator
from fedauc.training.leader import trainer
from fedauc.training.local import MemberTrainer
from testing.in_process import load_consortium, run_rounds

FUNCTION_NAMES = {
    MemberTrainer: "compute_update",
    trainer: "run_reference_task",
    trainer.RoundTrainer: "start_round prepare_round prepare_step plan_sum apply_step finish_round",
    HoldoutEvaluator: "score_holdout",
}


def measure_rounds(directory: str) -> dict[str, float]:
    settings, seconds, rounds = TrainingSettings(boosting_rounds=0), Counter(), []
    consortium = load_consortium(directory, settings)

    def add_timer(function):
        def call_function(*arguments):
            start_time = time.process_time()
            result = function(*arguments)
            seconds[function.__name__] += time.process_time() - start_time
            return result

        return call_function

    with ExitStack() as stack:
        for owner, names in FUNCTION_NAMES.items():
            for name in names.split():
                stack.enter_context(patch.object(owner, name, add_timer(getattr(owner, name))))
        for _ in run_rounds(consortium, settings):
            seconds["prepare_round"] -= seconds["run_reference_task"]  # Workers run those tasks.
            rounds.append(seconds.copy())
            seconds.clear()
    return {name: 1000 * float(np.median([item[name] for item in rounds])) for name in rounds[0]}


if __name__ == "__main__":
    matrix = np.ones((1000, 1000), np.float32)
    product_seconds = min(timeit.repeat(lambda: matrix @ matrix, number=1, repeat=20))
    print(f"matrix product: {2 / product_seconds:.0f} GFLOP/s")
    for directory in sys.argv[1:]:
        cells = [f"{name} {value:.0f}" for name, value in measure_rounds(directory).items()]
        print(f"{directory}: {', '.join(cells)}", flush=True)
