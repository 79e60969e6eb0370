"""Rounds to target with fewer uploaded values, in process. See journal/decisions/wide-area.md.

    python -m experiments.upload_size.variants DATA_DIR VARIANT SEED

    default, unscreened    the controls
    network:UNITS:SIZE     a narrower network
    coordinates:SHARE      each step changes a random share of the weights, mostly large ones
    members:ROWS           a member's legitimate batch has ROWS rows or none; unscreened
    largest:COUNT          prompt rounds have only the largest members

It patches the package as of that journal entry.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.target import HONEST_MARGIN, find_target_index, read_reference_auc
from fedauc.algorithms import gauss_newton
from fedauc.algorithms.model import ModelSettings
from fedauc.screening.settings import ScreeningSettings
from fedauc.simulation.attacks.unmasked_payload import decode_update, encode_update
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import MemberTrainer
from testing.in_process import load_consortium, run_rounds


def sample_coordinates(share, generator):
    solve, prepare = gauss_newton._solve_conjugate_gradients, gauss_newton.GaussNewton.prepare_step

    def prepare_step(self, state, problem):
        sizes = abs(state.iterate) + 0.005
        priorities = generator.random(len(sizes)) / sizes
        mask = priorities <= np.quantile(priorities, share)
        gauss_newton._solve_conjugate_gradients = lambda multiply, precondition, residual: solve(
            lambda vector: mask * multiply(vector),
            lambda vector: mask * precondition(vector),
            mask * residual,
        )
        return prepare(self, state, problem)

    gauss_newton.GaussNewton.prepare_step = prepare_step


class SampledMember(MemberTrainer):
    def __init__(self, plan, rows, batch_rows, sampling_rate, generator):
        super().__init__(plan, rows, 1, plan.settings.seed)
        self.batch_rows, self.selection = batch_rows, generator
        row_count = max(rows.row_counts[1], 1)
        self.probability = min(1, sampling_rate * row_count / min(batch_rows, row_count))

    def _select_distinct_batch(self, class_index, size, round_index):
        size = max(size, class_index * self.batch_rows)
        return super()._select_distinct_batch(class_index, size, round_index)

    def compute_update(self, broadcast, base_version):
        payload = super().compute_update(broadcast, base_version)
        update = decode_update(payload, self._model.parameter_count)
        update.gradients[1] *= (self.selection.random() < self.probability) / self.probability
        return encode_update(update)


def main():
    directory, (name, *values), seed = Path(sys.argv[1]), sys.argv[2].split(":"), int(sys.argv[3])
    generator, model, options = np.random.default_rng(seed), ModelSettings(), {}
    if name == "network":
        model = ModelSettings(unit_count=int(values[0]), head_size=int(values[1]))
    screening = ScreeningSettings(enabled=name not in ("members", "unscreened"))
    settings = TrainingSettings(seed=seed, model=model, screening=screening)
    consortium = load_consortium(directory, settings)
    counts = np.array([rows.row_counts for rows in consortium.members])
    if name == "coordinates":
        sample_coordinates(float(values[0]), generator)
    elif name == "members":
        rate = settings.negative_batch_rows / counts[:, 1].sum()
        options["create_trainer"] = lambda plan, rows: SampledMember(
            plan, rows, int(values[0]), rate, generator
        )
    elif name == "largest":
        order = np.argsort(-(counts / counts.sum(axis=0)).sum(axis=1))
        options["slow_members"] = set(order[int(values[0]) :].tolist())
    aucs = [result.metrics.auc for result in run_rounds(consortium, settings, **options)]
    index = find_target_index(aucs, read_reference_auc(directory, "") - HONEST_MARGIN)
    print(directory.name, *sys.argv[2:], index and index + 1, len(aucs), f"{aucs[-1]:.4f}")


if __name__ == "__main__":
    main()
