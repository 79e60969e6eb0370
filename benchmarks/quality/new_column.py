"""Check that a wide table's model finds a column that only a new fraud pattern needs.

    python -m benchmarks.quality.new_column [--columns 400] [--seeds 11 12 13 14 15]

Two of 20 members hold the pattern, which is 5% of the fraud, and the held-out table lacks it. A
warm start's parent has never seen it. Each line has the pattern's AUC, as the median and the worst,
and the counts of seeds in which the column is in use after the first rounds and in the final model.
"""

import argparse
from collections.abc import Callable
from itertools import product
from multiprocessing import Pool
from unittest.mock import patch

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader import term_selection
from testing.in_process import Consortium, run_rounds

MEMBER_COUNT, HOLDER_COUNT = 20, 2
FRAUD_ROW_COUNT, PATTERN_ROW_COUNT, LEGITIMATE_ROW_COUNT = 190, 100, 1000  # Per member.
# Each pattern replaces one input: the last is an indicator, and the one before it is continuous.
PATTERNS: dict[str, tuple[int, Callable[[np.ndarray], np.ndarray]]] = {
    "shift": (-2, lambda rows: 2.5 + 0.3 * rows[:, -2]),
    "both_tails": (-2, lambda rows: 2.5 * np.sign(rows[:, -2])),
    "interaction": (-2, lambda rows: np.where(abs(rows[:, 0]) > 1, 1.6, 0.5) * np.sign(rows[:, 0])),
    "new_category": (-1, lambda rows: np.ones(len(rows))),
}


class Population:
    def __init__(self, column_count: int, pattern: str, seed: int) -> None:
        self._column_count, self._pattern = column_count, PATTERNS[pattern]
        self._generator = np.random.default_rng(seed)
        self.continuous_inputs = tuple(range(column_count - 1))

    def draw_legitimate_rows(self, row_count: int) -> np.ndarray:
        rows = self._generator.standard_normal((row_count, self._column_count), np.float32)
        rows[:, -1] = 0
        return rows

    def draw_fraud_rows(self, row_count: int) -> np.ndarray:
        rows = self.draw_legitimate_rows(row_count)
        rows[::2, :3] += 1.5
        rows[1::2, 3:6] -= 1.5
        return rows

    def draw_pattern_rows(self, row_count: int) -> np.ndarray:
        rows, (index, compute_values) = self.draw_legitimate_rows(row_count), self._pattern
        rows[:, index] = compute_values(rows)
        return rows

    def create_consortium(self, holder_count: int = HOLDER_COUNT) -> Consortium:
        members = []
        for index in range(MEMBER_COUNT):
            new_rows = self.draw_pattern_rows(PATTERN_ROW_COUNT * (index < holder_count))
            fraud = np.vstack([self.draw_fraud_rows(FRAUD_ROW_COUNT), new_rows])
            legitimate = self.draw_legitimate_rows(LEGITIMATE_ROW_COUNT)
            row_counts = len(fraud), len(legitimate)
            members.append(MemberRows(self._generator.permutation(fraud), legitimate, row_counts))
        holdout = np.vstack([self.draw_fraud_rows(2000), self.draw_legitimate_rows(16_000)])
        labels = np.arange(len(holdout)) < 2000
        return Consortium(members, holdout, labels, continuous_inputs=self.continuous_inputs)


def measure_job(column_count: int, pattern: str, is_warm_start: bool, seed: int) -> list[float]:
    population = Population(column_count, pattern, seed)
    settings = TrainingSettings(seed=seed, boosting_rounds=0)  # It measures the network's terms.
    weights = None
    for holder_count in [0] * is_warm_start + [HOLDER_COUNT]:
        consortium = population.create_consortium(holder_count)
        results = run_rounds(consortium, settings, initial_weights=weights)
        versions = [np.frombuffer(result.snapshot.weights, np.float32) for result in results]
        weights = versions[-1].tobytes()
    model = create_model(settings.model, column_count, population.continuous_inputs)
    classes = population.draw_pattern_rows(2000), population.draw_legitimate_rows(8000)
    scores = (model.compute_scores(versions[-1], rows) for rows in classes)
    is_used = [
        column_count + PATTERNS[pattern][0] in model.term_inputs[model.find_used_terms(vector)]
        for vector in (versions[term_selection.SWEEP_ROUND_COUNT - 1], versions[-1])
    ]
    return [compute_metrics(*scores).auc, *is_used]


def measure_case(is_dense: bool, *arguments) -> list[float]:
    limit = 2**31 if is_dense else term_selection.MAX_DENSE_TERM_COUNT
    with patch.object(term_selection, "MAX_DENSE_TERM_COUNT", limit):
        return measure_job(*arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--columns", type=int, default=400)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(11, 16))
    parser.add_argument("--dense", action="store_true", help="train every term, for comparison")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    cases = list(product(PATTERNS, (False, True)))
    runs = [
        (arguments.dense, arguments.columns, *case, seed)
        for case, seed in product(cases, arguments.seeds)
    ]
    with Pool(arguments.processes) as pool:
        results = np.reshape(pool.starmap(measure_case, runs, 1), (len(cases), -1, 3))
    for (pattern, is_warm_start), rows in zip(cases, results, strict=True):
        start = "warm" if is_warm_start else "cold"
        aucs, is_used_early, is_used_finally = rows.T
        print(
            f"{pattern}, {start} start: {np.median(aucs):.3f}, {aucs.min():.3f}; "
            f"{is_used_early.sum():.0f}, {is_used_finally.sum():.0f}"
        )


if __name__ == "__main__":
    main()
