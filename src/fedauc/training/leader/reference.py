"""The rows that the leader trains with, and the gradients that it computes on them."""

from collections.abc import Iterable
from itertools import takewhile
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.objectives import has_tail_loss
from fedauc.data.encoding.rows import MemberRows, remove_repetitions
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.interface import TrainingPlan
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.candidates import SegmentSizes, create_row_order, list_segment_sizes
from fedauc.training.holdout.chunks import ClassRows, Part, decode_part, get_chunk_part
from fedauc.training.member.hard_negatives import estimate_row_weights
from fedauc.training.member.network import ClassBatch, compute_class_gradients

SHARD_COUNT = 16
SHARD_BATCH_ROWS = 256, 512  # Per class and round.
MIN_CLASS_ROW_COUNT = SHARD_COUNT  # With fewer rows of a class, the step labels are not used.
MIN_VALIDATION_ROW_COUNT = 4  # The same for the validation part. So few still reveal overfitting.


class CoordinatorRows(NamedTuple):
    probe: FloatArray  # They define each version's score frame.
    unlabelled: FloatArray  # The candidates for the curvature, in random order.
    step: ClassRows | None
    validation: ClassRows | None
    # [2, len(unlabelled)]: the rows of `step`. Without them, every row counts as legitimate.
    class_masks: NDArray[np.bool_]
    segment_sizes: SegmentSizes = ()
    distinct_fraud_row_count: int = 0  # Of `step` and `validation`.


class ReferenceGradients(NamedTuple):
    """What `SHARD_COUNT` members would send who each hold a random share of the step rows."""

    shard_gradients: FloatArray  # [SHARD_COUNT, 2, parameter_count]
    class_scores: tuple[FloatArray, FloatArray]
    row_counts: tuple[int, int]  # The distinct rows that were used.
    # `shard_gradients` with members' clipping, if that differs. They clip a hard negative after
    # its small weight, so it keeps more of its loss. These have a far larger sampling error.
    member_gradients: FloatArray | None = None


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
    step, validation = (
        remove_repetitions(MemberRows(*rows, (0, 0)))[:2] for rows in (step, validation)
    )
    used_step, used_validation = (
        rows if min(map(len, rows)) >= min_count else None
        for rows, min_count in ((step, MIN_CLASS_ROW_COUNT), (validation, MIN_VALIDATION_ROW_COUNT))
    )
    order = create_row_order(len(candidates))
    class_ends = np.cumsum(list(map(len, used_step)) if used_step else [0, len(order)])
    return CoordinatorRows(
        probe,
        candidates[order],
        used_step,
        used_validation,
        class_ends.searchsorted(order, "right") == np.arange(2)[:, None],
        list_segment_sizes(chunks),
        len({row.tobytes() for rows in (used_step, used_validation) if rows for row in rows[0]}),
    )


def create_reference_tasks(
    broadcast: bytes,
    model: Model,
    class_rows: ClassRows,
    settings: TrainingSettings,
    max_task_count: int,
) -> list[bytes]:
    """Divide the round's batches among tasks. The results do not depend on the task count.

    A task has only the inputs that `model`, the round's working set, reads.
    """
    decoded, batches = decode_broadcast(broadcast), []
    generator = np.random.default_rng([decoded.round_index, settings.seed, 1])
    round_rows = settings.compute_round_rows(decoded.class_totals[0], decoded.weight_ratio)
    for class_index, (rows, limit) in enumerate(zip(class_rows, SHARD_BATCH_ROWS, strict=True)):
        order = generator.permutation(len(rows))
        rate = round_rows[class_index] / max(decoded.class_totals[class_index], 1)
        is_clipped = decoded.sum_noise and decoded.sum_noise.classes[class_index]
        has_hard_rows = class_index == 1 and has_tail_loss(settings.objective, decoded.tables)
        hard_rate = rate if is_clipped and has_hard_rows else None
        for shard_index, seed in enumerate(generator.integers(2**63, size=SHARD_COUNT).tolist()):
            batch = rows.take(order[shard_index::SHARD_COUNT][:limit], axis=0)
            batch = np.ascontiguousarray(batch[:, model.used_inputs])
            batch_rate = min(rate, limit / len(batch))
            batches.append((class_index, shard_index, batch.data, batch_rate, hard_rate, seed))
    task_count = min(max_task_count, len(batches))
    return [
        msgspec.msgpack.encode((broadcast, batches[index::task_count]))
        for index in range(task_count)
    ]


def run_reference_task(full_model: Model, task: bytes) -> bytes:
    encoded, batches = msgspec.msgpack.decode(task)
    broadcast, results = decode_broadcast(encoded), []
    model = broadcast.restrict_model(full_model)
    deviations = broadcast.noise.input_deviations
    for class_index, shard_index, data, rate, hard_rate, seed in batches:
        values = np.frombuffer(data, np.float32).reshape(-1, len(deviations[model.used_inputs]))
        rows = np.zeros((len(values), len(deviations)), np.float32)
        rows[:, model.used_inputs] = values
        variants = [ClassBatch(class_index, rows, rate)]
        if hard_rate:
            row_weights = estimate_row_weights(model, broadcast, rows, hard_rate)
            variants.append(variants[0]._replace(limit_factors=np.reciprocal(row_weights)))
        gradients = []
        for batch in variants:  # With the same noise, and so the same scores.
            generator = np.random.default_rng(seed)
            scores, gradient = compute_class_gradients(model, broadcast, [batch], generator)[0]
            gradients.append(gradient.tobytes())
        results.append((class_index, shard_index, scores.tobytes(), gradients))
    return msgspec.msgpack.encode(results)


def combine_reference_results(results: Iterable[bytes]) -> ReferenceGradients:
    terms = sorted(term for result in results for term in msgspec.msgpack.decode(result))
    gradients = np.empty((SHARD_COUNT, 2, len(terms[0][-1][0]) // 4), np.float32)
    class_scores, member_gradients = [b"", b""], None
    if any(len(variants) > 1 for *_, variants in terms):
        member_gradients = np.empty_like(gradients)
    for class_index, shard_index, scores, variants in terms:
        gradients[shard_index, class_index] = np.frombuffer(variants[0], np.float32)
        if member_gradients is not None:
            member_gradients[shard_index, class_index] = np.frombuffer(variants[-1], np.float32)
        class_scores[class_index] += scores
    positive, negative = (np.frombuffer(scores, np.float32) for scores in class_scores)
    row_counts = len(positive), len(negative)
    return ReferenceGradients(gradients, (positive, negative), row_counts, member_gradients)
