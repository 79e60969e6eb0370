"""What is known before the clock starts: the held-out table and the roster."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.peers.flower.empty import EmptyRound
from benchmarks.peers.flower.fedadam import FedAdam
from benchmarks.peers.flower.interface import Algorithm, Federation
from benchmarks.peers.flower.one_step import OneStep
from benchmarks.peers.flower.selection import ClientSelector
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import Model
from fedauc.algorithms.network import list_continuous_inputs
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.partitions import loading
from fedauc.simulation.scenario import assign_behaviors, load_scenario
from fedauc.training.holdout.parts import LabelledRows, encode_holdout, split_holdout

LABEL = "label"
ALGORITHMS: dict[str, Callable[[Federation, dict[str, Any]], Algorithm]] = {
    "empty": EmptyRound,
    "fedadam": FedAdam,
    "one-step": OneStep,
}


class Workload:
    def __init__(self, data_directory: Path, scenario_path: Path | None, seed: int) -> None:
        """The scenario's delays apply; its hostile members and faults are left out."""
        scenario = load_scenario(scenario_path)
        holdout_path = loading.find_holdout(data_directory)
        holdout = loading.read_holdout(holdout_path, LABEL, FeatureSettings())
        self.spec = holdout.spec
        self.member_files = loading.list_member_files(data_directory)
        behaviors = assign_behaviors(scenario, list(self.member_files), seed).values()
        self.delays = np.array([b.round_trip_seconds + b.delay_seconds for b in behaviors])
        self.slow_indexes = [index for index, b in enumerate(behaviors) if b.delay_seconds]
        with ThreadPoolExecutor() as executor:
            counts = executor.map(
                lambda path: loading.count_member_rows(path, LABEL), self.member_files.values()
            )
            self.row_counts = np.array(list(counts), np.int64)
        report, reference = split_holdout(
            LabelledRows(holdout.features, holdout.labels, holdout.row_hashes), None
        )
        self._holdout = encode_holdout(report, reference)
        self._holdout_classes = report.features[report.labels], report.features[~report.labels]

    def create_selector(self, clients_per_round: int | None, slow_interval: int) -> ClientSelector:
        return ClientSelector(self.row_counts, clients_per_round, self.slow_indexes, slow_interval)

    def create_federation(self, selector: ClientSelector) -> Federation:
        return Federation(
            self.spec.input_width,
            list_continuous_inputs(self.spec),
            self._holdout,
            self.row_counts,
            selector.rates,
        )

    def compute_auc(self, model: Model, weights: bytes) -> float:
        vector = np.frombuffer(weights, np.float32)
        positive, negative = (model.compute_scores(vector, rows) for rows in self._holdout_classes)
        return compute_metrics(positive, negative).auc
