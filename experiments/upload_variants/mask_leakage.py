"""Measure what one job's masked gradients reveal to their holder, for several mask widths.

    python -m benchmarks.privacy.mask_leakage DATA_DIRECTORY

A figure is four times the Bhattacharyya distance, in nats, between what the holder receives of one
member's class and what it would receive for gradients of zero. For Gaussian noise, that equals the
Kullback-Leibler divergence. It adds up over jobs. At d nats, no test tells even a known gradient
from zero with an advantage above sqrt(d / 2), and a row of n columns needs about 1.4 n nats.

The last column is for comparison. It is the same figure for the opened sum, if the observer takes
all gradients of the class for isotropic Gaussian noise.
"""

import argparse
from collections import defaultdict
from types import SimpleNamespace

import numpy as np
from scipy.signal import fftconvolve

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.streams import MASK_BITS, MAX_NOISE, NOISE_TERM_COUNT
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import load_consortium, run_rounds

BATCH_RANGES = [(1, 1), (2, 31), (32, 255), (256, 4096)]
PRODUCT_VARIANCE = MAX_NOISE**2 / (3 * NOISE_TERM_COUNT)


def compute_distances(bit_count):
    """Return the exact figure of one coordinate, by the magnitude of its integer."""
    fine_size, step = 2 ** (bit_count - 1), 2 ** max(2 * (bit_count - 1) - 32, 0)
    counts = np.rint(fftconvolve(np.ones(fine_size), 1.0 * (np.arange(fine_size) % step == 0)))
    roots = np.sqrt(np.abs(counts) / counts.sum())
    overlaps = fftconvolve(roots, roots[::-1])[len(roots) - 1 :]
    return -4 * np.log((overlaps / overlaps[0]).clip(1e-12))


def measure_job(consortium, settings, bit_counts):
    """Return each term's figures, in the table's order, and its batch size."""
    tables, updates, batch_sizes = list(map(compute_distances, bit_counts)), {}, {}
    totals = defaultdict(lambda: np.zeros(len(tables) + 2))

    def create_trainer(plan, rows):
        trainer = create_local_trainer(plan, rows, noise_seed=settings.seed)

        def compute_update(*arguments):
            updates[plan.member_index] = trainer.compute_update(*arguments)
            return updates[plan.member_index]

        return SimpleNamespace(compute_update=compute_update)

    options = {"create_trainer": create_trainer, "evaluation_interval": 10**6}
    for result in run_rounds(consortium, settings, **options):
        energies = [{}, {}]
        for member_index, products in zip(
            result.member_indexes, result.trace.products, strict=True
        ):
            update = updates[member_index]
            codec = UpdateCodec(update.gradients.shape[1], result.trace.gradient_norms)
            magnitudes = np.abs(update.encode_gradients(codec, member_index))
            for index in np.flatnonzero(update.batch_sizes):
                figures = [table.take(magnitudes[index], mode="clip").sum() for table in tables]
                figures.append(np.square(1.0 * products[index]).sum() / (2 * PRODUCT_VARIANCE))
                totals[member_index, index][:-1] += figures
                energies[index][member_index] = np.square(
                    update.row_counts[index] * update.gradients[index]
                ).sum()
                batch_sizes[member_index, index] = update.batch_sizes[index]
        for index, class_energies in enumerate(energies):
            variance = sum(class_energies.values()) / codec.encoded_length
            for member_index, energy in class_energies.items():
                totals[member_index, index][-1] += energy / (2 * variance)
    print(
        f"{result.version} rounds, AUC {result.metrics.auc:.4f}. Cells are the mean; the largest."
    )
    return np.array(list(totals.values())), np.array(list(batch_sizes.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory")
    parser.add_argument("--bits", type=int, nargs="+", default=[16, MASK_BITS])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    settings = TrainingSettings(seed=arguments.seed)
    consortium = load_consortium(arguments.data_directory, settings)
    figures, batch_sizes = measure_job(consortium, settings, arguments.bits)
    print(
        "Batch rows",
        *(f"{bits}-bit masks" for bits in arguments.bits),
        "Noisy products",
        "Opened sum",
        sep=" | ",
    )
    for low, high in BATCH_RANGES:
        if len(selected := figures[(low <= batch_sizes) & (batch_sizes <= high)]):
            cells = (f"{column.mean():.2g}; {column.max():.2g}" for column in selected.T)
            print(f"{low}-{high}", *cells, sep=" | ")


if __name__ == "__main__":
    main()
