"""Alternatives to withholding both classes of a member that has a class below `min_class_rows`.

Each function returns a trainer factory for `run_rounds`. See journal/decisions/small-classes.md.
"""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.simulation.attacks.unmasked_payload import decode_update, encode_update
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.local import create_local_trainer


def find_small_classes(rows, min_class_rows):
    return [0 < count < min_class_rows for count in rows.row_counts]


def withhold_rare_class(consortium, min_class_rows):
    def create_trainer(plan, rows):
        is_small = find_small_classes(rows, min_class_rows)
        samples = [rows[index][: 0 if is_small[index] else None] for index in (0, 1)]
        counts = tuple(0 if is_small[index] else rows.row_counts[index] for index in (0, 1))
        return create_local_trainer(plan, MemberRows(*samples, counts), min_class_rows)

    return create_trainer


class MergingTrainer:
    """Adds the rare class's weighted gradient to the other class's, and sends only that sum.

    The sum has enough rows, but the few rare rows can dominate it, so it hides little.
    """

    def __init__(self, plan, rows, rare_index):
        self._trainer, self._rare_index = create_local_trainer(plan, rows, 1), rare_index

    def compute_update(self, broadcast, base_version):
        decoded, rare = decode_broadcast(broadcast), self._rare_index
        payload = self._trainer.compute_update(broadcast, base_version)
        update = decode_update(payload, len(decoded.weights))
        shares = np.divide(update.row_counts, decoded.class_totals)
        update.gradients[1 - rare] += shares[rare] / shares[1 - rare] * update.gradients[rare]
        update.row_counts, update.batch_sizes = (
            tuple(0 if index == rare else pair[index] for index in (0, 1))
            for pair in (update.row_counts, update.batch_sizes)
        )
        codes = update.score_codes
        update.score_codes = (codes[0][:0], codes[1]) if rare == 0 else (codes[0], codes[1][:0])
        return encode_update(update)


def merge_classes(consortium, min_class_rows):
    def create_trainer(plan, rows):
        is_small = find_small_classes(rows, min_class_rows)
        if any(is_small) and max(rows.row_counts) >= min_class_rows:
            return MergingTrainer(plan, rows, is_small.index(True))
        return create_local_trainer(plan, rows, min_class_rows)

    return create_trainer


def group_small_members(consortium, min_class_rows):
    """Return the members after pooling small ones until each class of a group is large enough.

    This is what the coordinator would learn under secure aggregation with pairwise masks in each
    group. It gives that design's best quality: it ignores key exchange and members that drop out.
    """
    members, group = [], []
    for rows in consortium.members:
        if not any(find_small_classes(rows, min_class_rows)):
            members.append(rows)
            continue
        group.append(rows)
        counts = np.sum([member.row_counts for member in group], axis=0)
        if counts.min() >= min_class_rows:
            samples = [np.concatenate([member[index] for member in group]) for index in (0, 1)]
            samples = [np.random.default_rng(0).permutation(sample) for sample in samples]
            members.append(MemberRows(*samples, tuple(counts.tolist())))
            group = []
    return members
