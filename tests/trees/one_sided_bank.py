"""Consortia whose members lack one class of some rows: a bank's, or those of an ended attack."""

from itertools import islice

import numpy as np
from msgspec.structs import replace

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.training.boosting.trainer import decode_boosting_state
from fedauc.trees.state import decode_state
from testing.boosted_jobs import LOOKUP_INPUTS, create_settings
from testing.in_process import Consortium, run_rounds
from tests.trees.support import draw_shifted_classes

NETWORK_ROUND_COUNT = 6
SETTINGS = create_settings(rounds=NETWORK_ROUND_COUNT + 60, boosting_rounds=60)
ABSENCE = {4: range(NETWORK_ROUND_COUNT, 99)}  # Of a member with 3% of the rows.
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


def find_blocked_columns(attack_row_count, outages, seed):
    """Of the table's 6,000 fraud rows, `attack_row_count` are an attack that no member has."""
    fraud, legitimate = draw_shifted_classes(100 * seed, (6000, 12_000))
    fraud[:attack_row_count] = legitimate[:attack_row_count]
    fraud[:attack_row_count, :2] = -2, 2
    sizes = [(10_000, 20_000)] * 4 + [(1200, 2400)]
    members = [
        MemberRows(*draw_shifted_classes(index, size), size) for index, size in enumerate(sizes, 1)
    ]
    features, labels = np.concatenate([fraud, legitimate]), np.arange(18_000) < 6000
    consortium = Consortium(members, features, labels, lookup_inputs=LOOKUP_INPUTS)
    *_, last = islice(run_rounds(consortium, replace(SETTINGS, seed=seed), outages=outages), 25)
    state = decode_state(decode_boosting_state(last.snapshot.state).growth)
    return np.flatnonzero(state.is_biased).tolist()
