"""Measures scores of test.parquet, the next day's sample with final labels."""

from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from benchmarks.quality.month.population import PATTERNS
from fedauc.algorithms.metrics import compute_metrics

FALSE_POSITIVE_RATE = 0.001
MIN_BANK_LEGITIMATE_ROWS = 5000  # Five false positives determine a bank's threshold.


def measure_scores(test_path: Path, scores: np.ndarray) -> dict:
    """Return the AUC and the recall at 0.1%, overall and at each large bank's own threshold."""
    table = pq.read_table(test_path, columns=["label", "bank", "pattern"])
    labels, banks = table["label"].to_numpy() == 1, table["bank"].to_numpy()
    scores = scores.astype(np.float32)

    def measure_rows(is_selected: np.ndarray) -> dict[str, float]:
        positive, negative = scores[is_selected & labels], scores[is_selected & ~labels]
        recall = np.mean(positive > np.quantile(negative, 1 - FALSE_POSITIVE_RATE))
        auc = compute_metrics(positive, negative).auc
        return {"auc": round(auc, 4), "recall": round(float(recall), 4)}

    result: dict = measure_rows(np.ones_like(labels))
    if (is_new := table["pattern"].to_numpy() == PATTERNS[-1]).any():
        result["new_pattern_recall"] = measure_rows(is_new | ~labels)["recall"]
    names, counts = np.unique(banks[~labels], return_counts=True)
    large_banks = set(names[counts >= MIN_BANK_LEGITIMATE_ROWS]) & set(banks[labels])
    return result | {"banks": {name: measure_rows(banks == name) for name in sorted(large_banks)}}
