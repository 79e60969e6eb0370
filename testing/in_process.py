"""A whole job in one thread, on the production `Engine`, without a network or a log.

It measures learning and screening, not time or fault tolerance. A run is deterministic.
"""

import math
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import FloatArray
from fedauc.data.rows import MemberRows
from fedauc.data.spec import FeatureSettings
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.training.engine import TrainingEngine
from fedauc.training.holdout import encode_holdout_chunks, select_probe_rows
from fedauc.training.interface import (
    LocalTrainer,
    MalformedUpdateError,
    MemberPlan,
    Snapshot,
    TrainingPlan,
)
from fedauc.training.local import create_local_trainer
from fedauc.training.settings import TrainingSettings

_SUMMARY_BATCH_SIZE = 32

# Returns None for a member that never reports.
TrainerFactory = Callable[[MemberPlan, MemberRows], LocalTrainer | None]


@dataclass
class Consortium:
    members: list[MemberRows]  # By member index.
    holdout_features: FloatArray
    holdout_labels: np.typing.NDArray[np.bool_]


class RoundResult(NamedTuple):
    version: int
    snapshot: Snapshot
    metrics: Metrics | None  # None for a version that `evaluation_interval` skips.
    member_indexes: list[int]  # Of the applied updates, as the rows of `snapshot.coefficients`.


def load_consortium(
    data_directory: str | Path, settings: TrainingSettings, label: str = "label"
) -> Consortium:
    """Read the rows that a job with `settings` uses. Members are ordered by their IDs."""
    from fedauc.data import loading  # PyArrow is slow to import, and only files need it.

    holdout = loading.read_holdout(loading.find_holdout(data_directory), label, FeatureSettings())
    paths = list(loading.list_member_files(data_directory).values())
    row_counts = [loading.count_member_rows(path, label) for path in paths]
    plan, engine = _create_plan(settings, holdout.features, row_counts), TrainingEngine()
    members = [
        loading.load_member_rows(
            path, holdout.spec, label, engine.create_member_plan(plan, index).row_limits, index
        )
        for index, path in enumerate(paths)
    ]
    return Consortium(members, holdout.features, holdout.labels)


def compute_paced_lateness(delays: Mapping[int, float], max_update_age: int) -> dict[int, int]:
    """Convert delays in seconds to rounds, when pacing gives the slowest `max_update_age`."""
    slowest = max(delays.values())
    return {
        index: math.ceil(delay / slowest * (max_update_age + 1)) - 1
        for index, delay in delays.items()
    }


def run_rounds(
    consortium: Consortium,
    settings: TrainingSettings,
    *,
    create_trainer: TrainerFactory = create_local_trainer,
    lateness: Mapping[int, int] | None = None,
    delays: Mapping[int, float] | None = None,
    outages: Mapping[int, Container[int]] | None = None,
    initial_weights: bytes | None = None,
    evaluation_interval: int = 1,
) -> Iterator[RoundResult]:
    """Yield each version of a job. Members compute the next round only when it is requested.

    `lateness` gives the age at which a member's updates arrive. `delays` gives seconds instead, for
    rounds that are paced by the slowest member. A late member has one update in flight, and
    receives a new version only after that update arrives. An update that is malformed or older
    than `settings.max_update_age` is dropped. `outages` gives the base versions during which a
    member neither computes nor reports. The final version is always evaluated.
    """
    engine, lateness, outages = TrainingEngine(), lateness or {}, outages or {}
    row_counts = [rows.row_counts for rows in consortium.members]
    plan = _create_plan(settings, consortium.holdout_features, row_counts)
    local_trainers = {
        index: local_trainer
        for index, rows in enumerate(consortium.members)
        if (local_trainer := create_trainer(engine.create_member_plan(plan, index), rows))
    }
    snapshot = engine.create_initial_snapshot(plan, initial_weights)
    trainer = engine.create_trainer(plan, 0, snapshot, {})
    aggregator = engine.create_aggregator(plan)
    chunks = encode_holdout_chunks(consortium.holdout_features, consortium.holdout_labels)
    evaluator = engine.create_evaluator(plan, chunks)
    in_flight: dict[int, tuple[int, bytes]] = {}  # By member index: base version and payload.

    for version in range(settings.rounds):
        if delays:
            lateness = compute_paced_lateness(delays, settings.get_paced_age(version))
        aggregator.load_context(snapshot.context)
        member_indexes, base_versions = [], []
        updates: list[Any] = []
        for index, local_trainer in local_trainers.items():
            if version in outages.get(index, ()):
                continue
            if index not in in_flight:
                in_flight[index] = (
                    version,
                    local_trainer.compute_update(snapshot.broadcast, version),
                )
            if version - in_flight[index][0] < lateness.get(index, 0):
                continue
            base_version, payload = in_flight.pop(index)
            if version - base_version > settings.max_update_age:
                continue
            try:
                updates.append(aggregator.decode_update(index, base_version, payload))
            except MalformedUpdateError:
                continue
            member_indexes.append(index)
            base_versions.append(base_version)
        summaries = [
            summary
            for start in range(0, len(updates), _SUMMARY_BATCH_SIZE)
            for summary in aggregator.summarize_updates(
                updates[start : start + _SUMMARY_BATCH_SIZE]
            )
        ]
        coefficients = trainer.compute_coefficients(
            np.array(member_indexes, np.int64), np.array(base_versions, np.int64), summaries
        )
        weights = trainer.apply_step([aggregator.sum_updates(updates, coefficients)])
        snapshot = trainer.create_snapshot()
        metrics = None
        if snapshot.is_final or (version + 1) % evaluation_interval == 0:
            metrics = engine.compute_metrics([evaluator.score_holdout(weights)])
        yield RoundResult(version + 1, snapshot, metrics, member_indexes)
        if snapshot.is_final:
            return


def _create_plan(
    settings: TrainingSettings, holdout_features: FloatArray, row_counts: list[tuple[int, int]]
) -> TrainingPlan:
    return TrainingPlan(
        settings=settings,
        input_width=holdout_features.shape[1],
        start_version=0,
        row_ceilings=[compute_row_ceilings(counts) for counts in row_counts],
        probe_rows=select_probe_rows(holdout_features),
    )
