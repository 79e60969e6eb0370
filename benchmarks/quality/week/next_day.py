"""Judges scores on a fresh sample of the next day's traffic, with its final labels."""

import json
import math
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.synthetic.days import create_traffic, draw_sample
from fedauc.data.synthetic.writing import MANIFEST_NAME, SyntheticSettings

ROW_COUNTS = (20_000, 500_000)  # Fraud, legitimate.


class NextDay:
    def __init__(self, day_directory: Path) -> None:
        manifest = json.loads((day_directory / MANIFEST_NAME).read_text())
        settings, day = SyntheticSettings(**manifest["settings"]), manifest["day"] + 1
        traffic = create_traffic(settings, day)
        generator = np.random.default_rng([settings.seed, 3, day])
        self.table = draw_sample(traffic, day, math.inf, ROW_COUNTS, generator)
        self.labels = self.table["label"].to_numpy() == 1
        compromised_ids = pa.array(traffic.merchants.list_compromised_ids(day))
        self._is_compromised = pc.is_in(self.table["merchant_id"], compromised_ids).to_numpy()

    def measure_scores(self, scores: np.ndarray) -> dict[str, float]:
        scores = scores.astype(np.float32)
        metrics = compute_metrics(scores[self.labels], scores[~self.labels])
        is_alert = scores > np.quantile(scores[~self.labels], 0.99)
        return {
            "auc": round(metrics.auc, 4),
            "recall_at_0_1_percent": round(metrics.recall_at_0_1_percent, 4),
            "merchant_recall_at_1_percent": round(
                float(is_alert[self.labels & self._is_compromised].mean()), 3
            ),
        }
