"""Compare the default feature encoding with simpler ones, by pooled training.

    python -m experiments.feature_encodings DATA_DIR

Each encoding gets the best of three weight decays, as the median of three seeds.
"""

import multiprocessing
import os
import statistics
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import torch
from msgspec.structs import replace

from benchmarks.quality import pooled_reference
from fedauc.data.features.spec import MAX_OUTPUT_MAGNITUDE, FeatureSettings, NumericFeature
from fedauc.data.partitions.loading import find_holdout, read_holdout


def standardize_feature(feature: NumericFeature, values: np.ndarray) -> NumericFeature:
    outputs = (-MAX_OUTPUT_MAGNITUDE, MAX_OUTPUT_MAGNITUDE)
    knots = np.nanmean(values) + np.nanstd(values) * np.array(outputs)
    return replace(feature, knots=tuple(knots.tolist()), outputs=outputs)


ENCODINGS = {
    "default": lambda feature, values: feature,
    "standardized": standardize_feature,
    "no level indicators": lambda feature, values: replace(feature, levels=()),
    "no missing indicators": lambda feature, values: replace(feature, has_missing_indicator=False),
}


def main() -> None:
    torch.set_num_threads(1)
    data_directory = Path(sys.argv[1])
    path = find_holdout(data_directory)
    spec, table = read_holdout(path, "label", FeatureSettings()).spec, pq.read_table(path)
    for name, change_feature in ENCODINGS.items():
        features = tuple(
            change_feature(feature, table[feature.column].to_numpy().astype(float))
            if isinstance(feature, NumericFeature)
            else feature
            for feature in spec.features
        )
        if name != "default" and features == spec.features:
            continue
        pooled_reference.pooled_data = pooled_reference.load_pooled_data(
            data_directory, "label", FeatureSettings(spec=features)
        )
        trials = [
            pooled_reference.Trial(loss="cross-entropy", decay=decay, step_count=4000, seed=seed)
            for decay in (16, 32, 64)
            for seed in range(3)
        ]
        with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
            aucs = [auc for auc, _ in pool.map(pooled_reference.run_trial, trials, 1)]
        medians = [statistics.median(aucs[start : start + 3]) for start in (0, 3, 6)]
        print(f"{name}: {max(medians):.4f} (by decay: {np.round(medians, 4)})", flush=True)


if __name__ == "__main__":
    main()
