"""The member's side of a round: class gradients and scores from its own rows.

An update depends only on the plan, the rows, the broadcast and the count of rounds since the
member's previous update. No gradient is computed from fewer than `min_class_rows` rows.
"""

import math
import sys
from collections.abc import Mapping
from functools import partial

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray
from fedauc.algorithms.regularization import get_noise
from fedauc.algorithms.scores import interpolate_table, quantize_scores
from fedauc.data.rows import MemberRows
from fedauc.training.broadcast import Broadcast, decode_broadcast
from fedauc.training.interface import LocalTrainer, MemberPlan, TrainingError
from fedauc.training.payload import MAX_BATCH_ROWS, MAX_GRADIENT_VALUE, Update, encode_update

DEFAULT_MIN_CLASS_ROWS = 8
MIN_BATCH_ROWS = 16
NO_CODES = np.empty(0, np.int16)
LOCAL_STEP_LENGTH = 0.02  # The distance that the control variate alone moves the weights.


class MemberTrainer:
    def __init__(self, plan: MemberPlan, rows: MemberRows, min_class_rows: int) -> None:
        self._settings = plan.settings
        self._member_index = plan.member_index
        self._last_round_index = sys.maxsize  # The first update after a start covers one round.
        self._model = create_model(plan.settings.model, plan.input_width)
        self._min_batch_rows = max(MIN_BATCH_ROWS, min_class_rows)
        self._class_rows = rows.positive, rows.negative
        # Withholding only the rare class would make this member's features predict the label.
        is_withheld = any(0 < len(sample) < min_class_rows for sample in self._class_rows)
        self._row_counts = (0, 0) if is_withheld else rows.row_counts

    def compute_update(self, broadcast: bytes, base_version: int) -> bytes:
        decoded = decode_broadcast(broadcast)
        round_rows = self._settings.positive_batch_rows, self._settings.negative_batch_rows
        # A late update weighs more for the rounds that it missed, so it also uses their rows.
        round_count = max(decoded.round_index - self._last_round_index, 1)
        self._last_round_index = decoded.round_index
        shares = [
            row_count / (total or math.inf)
            for row_count, total in zip(self._row_counts, decoded.class_totals, strict=True)
        ]
        batches = {
            class_index: self._select_batch(
                class_index,
                shares[class_index] * round_rows[class_index],
                decoded.round_index,
                round_count,
            )
            for class_index in (0, 1)
            if self._row_counts[class_index]
        }
        gradients, scores = self._compute_gradients(decoded, batches)
        if len(decoded.control_variate) and decoded.control_variate.any() and any(shares):
            gradients = self._run_local_steps(decoded, batches, gradients, shares)
        codes = [NO_CODES, NO_CODES]
        for class_index in batches:
            codes[class_index] = quantize_scores(scores[class_index])
            gradient = gradients[class_index]
            if not gradient @ gradient <= MAX_GRADIENT_VALUE**2:  # Cheaper than clipping always.
                gradient.clip(-MAX_GRADIENT_VALUE, MAX_GRADIENT_VALUE, out=gradient)
        batch_sizes = len(codes[0]), len(codes[1])
        return encode_update(Update(self._row_counts, batch_sizes, gradients, (codes[0], codes[1])))

    def _compute_gradients(
        self, broadcast: Broadcast, batches: Mapping[int, FloatArray]
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return each class's mean loss gradient and scores. `batches` is by class index."""
        gradients = np.zeros((2, len(broadcast.weights)), np.float32)
        scores = [np.empty(len(batches.get(index, ())), np.float32) for index in (0, 1)]
        round_key = self._settings.seed, self._member_index, broadcast.round_index
        for class_index, batch in batches.items():
            table = broadcast.tables[class_index] * ((2 * class_index - 1) / len(batch))
            for start in range(0, len(batch), BLOCK_ROW_COUNT):
                block = slice(start, start + BLOCK_ROW_COUNT)
                key = hash((*round_key, class_index, start))  # Integer hashes are not randomized.
                scores[class_index][block], gradient = self._model.compute_gradient(
                    broadcast.weights,
                    broadcast.input_noise.add_noise(batch[block], key),
                    partial(interpolate_table, table),
                    partial(_get_dropout, broadcast.dropout, key >> 24),
                )
                gradients[class_index] += gradient
        return gradients, scores

    def _run_local_steps(
        self,
        broadcast: Broadcast,
        batches: Mapping[int, FloatArray],
        initial: FloatArray,
        shares: list[float],
    ) -> FloatArray:
        """Return the mean class gradients along a path of `local_steps` corrected steps.

        A step follows the consortium's last gradient plus the change of this member's own gradient
        since the broadcast weights, so a member with one class does not run away from the others.
        """
        control_norm = float(np.linalg.norm(broadcast.control_variate))
        class_weights = np.array(shares, np.float32) * (2 / sum(shares))
        weights, latest, total = broadcast.weights, initial, initial.copy()
        for _ in range(self._settings.local_steps - 1):
            direction = broadcast.control_variate + class_weights @ (latest - initial)
            norm = max(control_norm, float(np.linalg.norm(direction)), 1e-20)
            weights = weights - LOCAL_STEP_LENGTH / norm * direction
            latest, _scores = self._compute_gradients(broadcast._replace(weights=weights), batches)
            total += latest
        total /= self._settings.local_steps
        return total

    def _select_batch(
        self, class_index: int, target_size: float, round_index: int, round_count: int
    ) -> FloatArray:
        """Return the round's window of the class's rows, which are in random order."""
        rows = self._class_rows[class_index]
        size = min(max(math.ceil(target_size), self._min_batch_rows), MAX_BATCH_ROWS)
        start = round_index * size % len(rows)
        size = min(size * round_count, MAX_BATCH_ROWS)
        if size >= len(rows):
            return rows
        if start + size <= len(rows):
            return rows[start : start + size]
        return np.concatenate([rows[start:], rows[: start + size - len(rows)]])


def _get_dropout(deviation: float, key: int, row_count: int, column_count: int) -> FloatArray:
    factors = deviation * get_noise(row_count, column_count, key)
    factors += 1
    return factors


def create_local_trainer(
    plan: MemberPlan, rows: MemberRows, min_class_rows: int = DEFAULT_MIN_CLASS_ROWS
) -> LocalTrainer:
    if not 1 <= min_class_rows <= MAX_BATCH_ROWS:
        raise TrainingError(f"min_class_rows is {min_class_rows}; expected 1 to {MAX_BATCH_ROWS}")
    return MemberTrainer(plan, rows, min_class_rows)
