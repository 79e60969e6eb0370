"""fedauc's own training engine as a Flower strategy, so that only the system differs.

The optimizer, schedule, batch sizes and payload format are imported, and follow fedauc's defaults.
Screening and masking are off, because Flower offers neither.
"""

import math
from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
import numpy as np

from benchmarks.peers.flower.interface import Federation, MemberTask
from fedauc.algorithms.factory import create_model
from fedauc.masking.opening import Aggregate
from fedauc.protocol.job import convert_settings
from fedauc.simulation.ceilings import CEILING_FACTOR
from fedauc.training.engine import TrainingEngine
from fedauc.training.interface import OpenedSum, TrainingPlan
from fedauc.training.local import create_local_trainer
from fedauc.training.payload import admit_payload
from fedauc.training.settings import TrainingSettings
from fedauc.training.summaries import Summaries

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
        self._generator = np.random.default_rng(self._plan.settings.seed)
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
        views = [admit_payload(payload, self.model.parameter_count) for payload in payloads]
        indexes = np.array(member_indexes, np.int64)
        summaries = Summaries(
            indexes,
            np.array([view.row_counts for view in views]),
            np.array([view.batch_sizes for view in views]),
            np.array([list(map(len, view.score_codes)) for view in views]),
            np.concatenate([codes for view in views for codes in view.score_codes]),
        )
        vectors = self._trainer.prepare_round(self._generator)
        _, request = self._trainer.plan_sum(summaries, indexes, True, self._generator)
        products = np.zeros((len(views), 2, len(vectors.scales)))
        _, reply = self._engine.screen_products(request, products)
        weights = summaries.row_counts / self._rates[indexes, None]
        coefficients = (weights / np.maximum(weights.sum(axis=0), 1e-30)).astype(np.float32)
        gradients = np.zeros((2, self.model.parameter_count), np.float32)
        for position, class_index in np.argwhere(coefficients):
            gradient = views[position].get_gradient(class_index)
            gradients[class_index] += coefficients[position, class_index] * gradient
        aggregate = Aggregate(gradients, coefficients, (1.0, 1.0))
        self._trainer.apply_step(OpenedSum(aggregate, summaries, reply))
        snapshot = self._trainer.create_snapshot()
        self.weights, self.broadcast = snapshot.weights, snapshot.broadcast
        self.is_final = snapshot.is_final
