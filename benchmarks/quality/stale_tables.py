"""Measure the error of tables from the stale pool, with and without each correction.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.quality.stale_tables DATA_DIR [--slow] [--seed S]

One job runs with the defaults. At every fifth version with a full pool, each variant builds tables
from that same pool. The error is E|phi - phi_fresh| / E phi_fresh, averaged over both classes.
phi_fresh and the expectation come from every member's scores under that version's weights.
"""

import argparse
from collections import defaultdict
from itertools import product
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.quality.final_auc import select_slow_members
from fedauc.algorithms import pool as pool_module
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.objectives import compute_coefficients
from fedauc.algorithms.scores import compute_histograms, dequantize_scores
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.interface import LocalTrainer, MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import Consortium, load_consortium, run_rounds


def compute_fresh_histograms(members: list[LocalTrainer], broadcast: bytes) -> np.ndarray:
    histograms = 0
    for member in members:
        update = member.compute_update(broadcast, 0)
        for class_index, codes in enumerate(update.score_codes):
            weights = np.full(len(codes), update.row_counts[class_index] / max(len(codes), 1))
            histograms += compute_histograms(
                dequantize_scores(codes), weights, np.array(class_index)
            )
    return histograms / histograms.sum(axis=1, keepdims=True)


def measure_errors(
    consortium: Consortium, settings: TrainingSettings, has_slow_members: bool
) -> dict[tuple[bool, bool, bool], float]:
    """Return the median error by (age weighting, drift mapping, class rescaling)."""
    width, member_count = consortium.holdout_features.shape[1], len(consortium.members)
    model = create_model(settings.model, width, consortium.continuous_inputs)
    probe_rows = np.frombuffer(consortium.create_job(settings)[0].probe_rows, np.float32)
    members = [
        create_local_trainer(
            MemberPlan(settings, width, index, member_count, (0, 0), consortium.continuous_inputs),
            rows,
        )
        for index, rows in enumerate(consortium.members)
    ]
    pool = pool_module.ScorePool(settings.pool_capacity, settings.max_score_age, {})
    frames, errors = np.empty(0, pool_module.FRAME_DTYPE), defaultdict(list)
    slow_members = select_slow_members(consortium, settings) if has_slow_members else ()
    for version, snapshot, *_ in run_rounds(
        consortium,
        settings,
        slow_members=slow_members,
        evaluation_interval=settings.get_round_limit(),
    ):
        pool.add_segment(version, pool_module.decode_segment(snapshot.pool_entries))
        scores = model.compute_scores(
            decode_broadcast(snapshot.broadcast).weights, probe_rows.reshape(-1, width)
        )
        frame = scores.mean(), scores.std()
        frames = np.concatenate([np.array([frame], frames.dtype), frames])
        if version % 5 or pool.size < settings.pool_capacity or pool.get_versions()[0] == 1:
            continue
        fresh = compute_fresh_histograms(members, snapshot.broadcast)
        expected = compute_coefficients(settings.objective, fresh).tables
        for is_weighted, is_mapped in product((False, True), repeat=2):
            for segment in pool.segments.values():
                segment.cached_weights = b""
            decay = pool_module.SEGMENT_DECAY if is_weighted else 1.0
            with patch.object(pool_module, "SEGMENT_DECAY", decay):
                used_frames = frames if is_mapped else frames[:1].repeat(len(frames))
                stale = pool.compute_histograms(version, used_frames, np.zeros(member_count, bool))
            tables = compute_coefficients(
                settings.objective, stale / stale.sum(axis=1)[:, None]
            ).tables
            means = (fresh * tables).sum(axis=1, keepdims=True)
            for is_rescaled in (False, True):
                actual = tables * np.sqrt(means[::-1] / means) if is_rescaled else tables
                error = (fresh * np.abs(actual - expected)).sum() / (fresh * expected).sum()
                errors[is_weighted, is_mapped, is_rescaled].append(error)
    return {variant: float(np.median(values)) for variant, values in errors.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--slow", action="store_true", help="10%% of members are slow")
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    settings = TrainingSettings(seed=arguments.seed, boosting_rounds=0)
    errors = measure_errors(
        load_consortium(arguments.data_directory, settings), settings, arguments.slow
    )
    print("| Age weighting | Drift mapping | Class rescaling | Error |\n" + "|---" * 4 + "|")
    for variant, error in errors.items():
        print("|", " | ".join("on" if is_on else "off" for is_on in variant), f"| {error:.1%} |")


if __name__ == "__main__":
    main()
