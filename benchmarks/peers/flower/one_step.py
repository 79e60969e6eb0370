"""fedauc's own training engine as a Flower strategy, so that only the system differs.

The optimizer, schedule, batch sizes and payload format are imported, and follow fedauc's defaults.
Screening and the privacy threshold are off, because Flower offers neither.
"""

import math
from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np

from benchmarks.peers.flower.interface import Federation, MemberTask
from fedauc.algorithms.factory import create_model
from fedauc.protocol.job import convert_settings
from fedauc.simulation.ceilings import CEILING_FACTOR
from fedauc.training.engine import TrainingEngine
from fedauc.training.interface import TrainingPlan
from fedauc.training.local import create_local_trainer
from fedauc.training.settings import TrainingSettings

DEFAULT_OVERRIDES = {"objective": "cross-entropy", "screening": {"enabled": False}}


class OneStep:
    def __init__(self, federation: Federation, overrides: dict[str, Any]) -> None:
        self._rates = federation.selection_rates
        self._engine = TrainingEngine()
        ceilings = np.ceil(CEILING_FACTOR * federation.row_counts).astype(int).tolist()
        self._plan = TrainingPlan(
            settings=convert_settings(DEFAULT_OVERRIDES | overrides, TrainingSettings),
            input_width=federation.input_width,
            start_version=0,
            row_ceilings=[(positive, negative) for positive, negative in ceilings],
            probe_rows=federation.holdout.probe_rows,
            continuous_inputs=federation.continuous_inputs,
        )
        snapshot = self._engine.create_initial_snapshot(self._plan, None, federation.holdout.chunks)
        self._trainer = self._engine.create_trainer(
            self._plan, 0, snapshot, {}, federation.holdout.chunks
        )
        self._aggregator = self._engine.create_aggregator(self._plan)
        self._aggregator.load_context(snapshot.context)
        self._version = 0
        self.round_count = self._plan.settings.get_round_limit()
        self.model = create_model(
            self._plan.settings.model, federation.input_width, federation.continuous_inputs
        )
        self.weights, self.broadcast, self.is_final = snapshot.weights, snapshot.broadcast, False

    def create_member_task(self, member_index: int) -> MemberTask:
        """A member that is selected less often uses larger batches, to keep the round's total."""
        plan, rate = (
            self._engine.create_member_plan(self._plan, member_index),
            self._rates[member_index],
        )
        settings = msgspec.structs.replace(
            plan.settings,
            positive_batch_rows=math.ceil(plan.settings.positive_batch_rows / rate),
            negative_batch_rows=math.ceil(plan.settings.negative_batch_rows / rate),
        )
        plan = msgspec.structs.replace(plan, settings=settings)
        return MemberTask(plan.row_limits, partial(create_local_trainer, plan, min_class_rows=1))

    def apply_updates(self, member_indexes: Sequence[int], payloads: Sequence[bytes]) -> None:
        updates = [
            self._aggregator.decode_update(index, self._version, payload)
            for index, payload in zip(member_indexes, payloads, strict=True)
        ]
        indexes = np.array(member_indexes, np.int64)
        coefficients = self._trainer.compute_coefficients(
            indexes,
            np.full_like(indexes, self._version),
            self._aggregator.summarize_updates(updates),
        )
        weights = coefficients / self._rates[indexes, None]
        weights *= coefficients.sum(axis=0) / np.maximum(weights.sum(axis=0), 1e-30)
        self._trainer.apply_step(
            [self._aggregator.sum_updates(updates, weights.astype(np.float32))]
        )
        snapshot = self._trainer.create_snapshot()
        self._aggregator.load_context(snapshot.context)
        self._version += 1
        self.weights, self.broadcast = snapshot.weights, snapshot.broadcast
        self.is_final = snapshot.is_final
