"""fedauc's own training engine as a Flower strategy, so that only the system differs.

The optimizer, schedule, batch sizes and payload format are imported, and follow fedauc's defaults.
Screening and masking are off, because Flower offers neither. As in fedauc, the engine runs beside
the server's core, with its own threads, and prepares each round while the clients compute.
"""

import math
import os
import traceback
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection, Pipe
from typing import Any

import msgspec
import numpy as np

from benchmarks.peers.flower.interface import Federation, MemberTask
from fedauc.algorithms.factory import create_model
from fedauc.algorithms.parallel import start_threads
from fedauc.masking.codec import Aggregate
from fedauc.masking.summaries import Summaries
from fedauc.protocol.job import convert_settings
from fedauc.simulation.attacks.unmasked_payload import FORMAT_VERSION, encode_update
from fedauc.simulation.ceilings import CEILING_FACTOR
from fedauc.training.contract.interface import OpenedSum, Snapshot, TrainingPlan
from fedauc.training.contract.payload import HEADER, admit_header
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.engine import TrainingEngine
from fedauc.training.local import create_local_trainer

CORES = os.sched_getaffinity(0)  # Before the server pins itself to one.
DEFAULT_OVERRIDES = {"screening": {"enabled": False}, "boosting_rounds": 0}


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
        chunks = federation.holdout.chunks
        snapshot = self._engine.create_initial_snapshot(self._plan, None, chunks)
        self._connection, engine_connection = Pipe()
        if os.fork() == 0:  # A daemonic process may not use `multiprocessing.Process`.
            try:
                with suppress(EOFError):
                    self._run_engine(engine_connection, snapshot, chunks)
            except Exception:
                traceback.print_exc()
            os._exit(0)
        engine_connection.close()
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
        positive_rows, negative_rows = plan.settings.compute_round_rows(0)
        settings = msgspec.structs.replace(
            plan.settings,
            positive_batch_rows=math.ceil(positive_rows / rate),
            negative_batch_rows=math.ceil(negative_rows / rate),
        )
        plan = msgspec.structs.replace(plan, settings=settings)
        return MemberTask(plan.row_limits, partial(_EncodingTrainer, plan))

    def apply_updates(self, member_indexes: Sequence[int], payloads: Sequence[bytes]) -> None:
        indexes, length = np.array(member_indexes, np.int64), self.model.parameter_count
        counts = np.array([admit_header(payload, FORMAT_VERSION) for payload in payloads])
        fields = [
            np.split(np.frombuffer(payload, np.uint16, offset=HEADER.size), [class_count * length])
            for payload, class_count in zip(payloads, (counts[:, 1] > 0).sum(axis=1), strict=True)
        ]
        codes = np.concatenate([codes for _, codes in fields]).view(np.int16)
        summaries = Summaries(indexes, *counts.swapaxes(0, 1), codes)
        weights = summaries.row_counts / self._rates[indexes, None]
        coefficients = (weights / np.maximum(weights.sum(axis=0), 1e-30)).astype(np.float32)
        gradients = np.zeros((2, self.model.parameter_count), np.float32)
        for position, class_index in np.argwhere(coefficients):
            bits = fields[position][0].reshape(-1, length)[-class_index]
            gradient = np.left_shift(bits, 16, dtype=np.uint32).view(np.float32)
            gradients[class_index] += coefficients[position, class_index] * gradient
        self._connection.send((summaries, Aggregate(gradients, coefficients, (1.0, 1.0))))
        self.weights, self.broadcast, self.is_final = self._connection.recv()

    def _run_engine(self, connection: Connection, snapshot: Snapshot, chunks: list[bytes]) -> None:
        self._connection.close()
        os.sched_setaffinity(0, CORES)
        start_threads()
        trainer = self._engine.create_trainer(self._plan, 0, snapshot, {}, chunks)
        generator = np.random.default_rng(self._plan.settings.seed)
        while not snapshot.is_final:
            trainer.start_round()
            vector_count = len(trainer.prepare_round(generator).vectors.scales)
            trainer.prepare_step()
            summaries, aggregate = connection.recv()
            indexes = summaries.member_indexes
            planned = trainer.plan_sum(summaries, indexes, True, generator)
            _, reply = self._engine.screen_products(
                planned.screening_request, np.zeros((len(indexes), 2, vector_count))
            )
            trainer.apply_step(OpenedSum(aggregate, summaries, reply))
            snapshot, trainer = trainer.finish_round()
            connection.send((snapshot.weights, snapshot.broadcast, snapshot.is_final))


class _EncodingTrainer:
    """Returns unmasked payloads, whose gradients are bfloat16."""

    def __init__(self, plan, rows) -> None:
        self._trainer = create_local_trainer(plan, rows, min_class_rows=1)

    def compute_update(self, broadcast: bytes, base_version: int) -> bytes:
        return encode_update(self._trainer.compute_update(broadcast, base_version))
