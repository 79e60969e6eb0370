"""A consortium in which one bank has one class of some rows, and other members the other class."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from testing.boosted_jobs import LOOKUP_INPUTS, create_settings
from testing.in_process import Consortium
from tests.trees.support import draw_shifted_classes

NETWORK_ROUND_COUNT = 6
SETTINGS = create_settings(rounds=NETWORK_ROUND_COUNT + 60, boosting_rounds=60)
SELECTORS = {  # Each matches the bank's rows.
    "missing value": lambda rows: rows[:, 2] == 1,
    "interval": lambda rows: rows[:, 3] > 0.7,
    "hashed values": lambda rows: rows[:, 7] > 50 * LOOKUP_INPUT_UNIT,
}


def create_consortium(class_index, selector):
    """The last member is the bank."""
    members, bank_classes = [], [[], []]
    for seed in range(1, 5):
        classes = draw_shifted_classes(seed, (10_000, 20_000))
        is_moved = selector(rows := classes[class_index])
        bank_classes[class_index].append(rows[is_moved])
        bank_classes[1 - class_index].append(rows[:0])
        classes[class_index] = rows[~is_moved]
        members.append(classes)
    members.append(list(map(np.concatenate, bank_classes)))
    return Consortium(
        [MemberRows(*classes, tuple(map(len, classes))) for classes in members],
        np.concatenate(draw_shifted_classes(0, (6000, 12_000))),
        np.arange(18_000) < 6000,
        lookup_inputs=LOOKUP_INPUTS,
    )
