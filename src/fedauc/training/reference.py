"""The rows that the leader trains with, and the gradients that it computes on them."""

from collections.abc import Iterable
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.training.broadcast import Broadcast
from fedauc.training.holdout import ClassRows, Part, decode_part, get_chunk_part
from fedauc.training.interface import TrainingPlan
from fedauc.training.local import compute_class_gradient

SHARD_COUNT = 16
SHARD_BATCH_ROWS = 256, 512  # Per class and round.
MIN_CLASS_ROW_COUNT = SHARD_COUNT  # With fewer rows of a class, a part's labels are not used.


class CoordinatorRows(NamedTuple):
    probe: FloatArray  # They define each version's score frame.
    unlabelled: FloatArray  # The candidates for the curvature, in random order.
    step: ClassRows | None
    validation: ClassRows | None


class ReferenceGradients(NamedTuple):
    """What `SHARD_COUNT` members would send who each hold a random share of the step rows."""

    shard_gradients: FloatArray  # [SHARD_COUNT, 2, parameter_count]
    class_scores: tuple[FloatArray, FloatArray]
    row_counts: tuple[int, int]  # The distinct rows that were used.


def select_coordinator_chunks(chunks: Iterable[bytes]) -> list[bytes]:
    """Read `chunks` only up to the first chunk of the report."""
    return list(takewhile(lambda chunk: get_chunk_part(chunk) != Part.REPORT, chunks))


def decode_coordinator_rows(plan: TrainingPlan, chunks: Iterable[bytes]) -> CoordinatorRows:
    chunks = select_coordinator_chunks(chunks)
    step, validation, unlabelled = (
        decode_part(chunks, part, plan.input_width)
        for part in (Part.STEP, Part.VALIDATION, Part.UNLABELLED)
    )
    probe = np.frombuffer(plan.probe_rows, np.float32).reshape(-1, plan.input_width)
    candidates = np.concatenate([*step, *validation, *unlabelled]) if chunks else probe
    return CoordinatorRows(
        probe,
        np.random.default_rng(0).permutation(candidates),
        *(
            rows if min(map(len, rows)) >= MIN_CLASS_ROW_COUNT else None
            for rows in (step, validation)
        ),
    )


def compute_reference_gradients(
    model: Model,
    broadcast: Broadcast,
    class_rows: ClassRows,
    sampling_rates: list[float],
    generator: np.random.Generator,
) -> ReferenceGradients:
    gradients = np.empty((SHARD_COUNT, 2, model.parameter_count), np.float32)
    class_scores: tuple[list[FloatArray], list[FloatArray]] = [], []
    orders = [generator.permutation(len(rows)) for rows in class_rows]
    for shard_index, class_index in np.ndindex(SHARD_COUNT, 2):
        indexes = orders[class_index][shard_index::SHARD_COUNT][: SHARD_BATCH_ROWS[class_index]]
        batch = class_rows[class_index][indexes]
        scores, gradients[shard_index, class_index] = compute_class_gradient(
            model,
            broadcast,
            class_index,
            batch,
            min(sampling_rates[class_index], SHARD_BATCH_ROWS[class_index] / len(batch)),
            generator,
        )
        class_scores[class_index].append(scores)
    positive, negative = map(np.concatenate, class_scores)
    return ReferenceGradients(gradients, (positive, negative), (len(positive), len(negative)))
