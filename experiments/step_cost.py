"""Cheaper and more accurate Gauss-Newton steps. See journal/decisions/serial-step.md.

python -m experiments.step_cost DATA_DIR TARGET_AUC [CASE...]
"""

import sys
import time
from itertools import product
from multiprocessing import Pool

import numpy as np

from fedauc.algorithms import curvature, gauss_newton
from fedauc.algorithms.model import LayerJacobian, split_matrices
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader import problem
from fedauc.training.leader.trainer import RoundTrainer
from testing.in_process import load_consortium, run_rounds

SEEDS = range(1, 7)
OMITTED_TRACE_SHARE = 0.003


def create_low_rank_map(jacobian, row_weights):
    """Multiply only in the leading eigenvectors of each layer's output curvature."""
    bases, layers = [], []
    for inputs, deltas in jacobian.layers:
        weighted = deltas * np.sqrt(row_weights)
        values, vectors = np.linalg.eigh(weighted @ weighted.T)
        bases.append(vectors[:, values.cumsum() > OMITTED_TRACE_SHARE * values.sum()])
        layers.append((inputs, bases[-1].T @ deltas))
    reduced = LayerJacobian(jacobian.scores, *zip(*layers, strict=True))
    multiply_reduced = create_exact_map(reduced, row_weights)

    def multiply_curvature(vector):
        matrices = map(np.matmul, split_matrices(vector, jacobian._shapes), bases)
        result = multiply_reduced(np.concatenate(list(matrices), axis=None))
        pairs = zip(split_matrices(result, reduced._shapes), bases, strict=True)
        return np.concatenate([matrix @ basis.T for matrix, basis in pairs], axis=None)

    return multiply_curvature


create_exact_map, apply_step = LayerJacobian.create_curvature_map, RoundTrainer.apply_step
MORE_ITERATIONS = gauss_newton, "ITERATION_COUNT", 16
MORE_ROWS = curvature, "CURVATURE_ROW_COUNT", 8192
MORE_CANDIDATES = problem, "CANDIDATE_ROW_COUNT", 20_480
CASES = {
    "default": [],
    "6-iterations": [(gauss_newton, "ITERATION_COUNT", 6)],
    "low-rank": [(LayerJacobian, "create_curvature_map", create_low_rank_map)],
    "16-iterations": [MORE_ITERATIONS],
    "20480-candidates": [MORE_CANDIDATES],
    "8192-rows": [MORE_ROWS, MORE_CANDIDATES],
    "8192-rows-16-iterations": [MORE_ROWS, MORE_CANDIDATES, MORE_ITERATIONS],
}


def run_case(case, seed):
    durations = []

    def measure_step(*arguments):
        start_time = time.process_time()
        step = apply_step(*arguments)
        durations.append(time.process_time() - start_time)
        return step

    for change in [*CASES[case], (RoundTrainer, "apply_step", measure_step)]:
        setattr(*change)
    aucs = np.array(
        [item.metrics.auc for item in run_rounds(consortium, TrainingSettings(seed=seed))]
    )
    target_round = np.flatnonzero(aucs < float(sys.argv[2]))[-1] + 2
    return target_round, len(aucs), aucs[11], aucs[-1], 1000 * np.median(durations)


if __name__ == "__main__":
    consortium, cases = load_consortium(sys.argv[1], TrainingSettings()), sys.argv[3:] or [*CASES]
    with Pool(len(SEEDS), maxtasksperchild=1) as pool:
        results = pool.starmap(run_case, product(cases, SEEDS), 1)
    print("means of: rounds to target, rounds, AUC of round 12, final AUC, CPU ms per step")
    for case, rows in zip(cases, np.split(np.array(results), len(cases)), strict=True):
        print(case, rows.mean(axis=0).round(4).tolist())
