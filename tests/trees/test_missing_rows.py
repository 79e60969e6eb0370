"""Whole jobs in which a bank leaves, while other members have its rows of the other class."""

from itertools import islice

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from testing.boosted_jobs import LOOKUP_INPUTS, create_settings
from testing.boosting import draw_rule_rows
from testing.in_process import Consortium, run_rounds

NETWORK_ROUND_COUNT, DEPARTURE_VERSION, LAST_VERSION = 6, 11, 20
SETTINGS = create_settings(rounds=NETWORK_ROUND_COUNT + 60, boosting_rounds=60)
SELECTORS = {  # Each matches the bank's rows.
    "missing value": lambda rows: rows[:, 2] == 1,
    "interval": lambda rows: rows[:, 3] > 0.7,
    "hashed values": lambda rows: rows[:, 7] > 50 * LOOKUP_INPUT_UNIT,
}


def draw_classes(seed, row_counts):
    """Only the first input depends on the class."""
    classes = [draw_rule_rows(count, False, 2 * seed + i) for i, count in enumerate(row_counts)]
    classes[0][:, 0] += 1
    return classes


def measure_auc_loss(class_index, selector):
    members, bank_classes = [], [[], []]
    for seed in range(1, 5):
        classes = draw_classes(seed, (10_000, 20_000))
        is_moved = selector(rows := classes[class_index])
        bank_classes[class_index].append(rows[is_moved])
        bank_classes[1 - class_index].append(rows[:0])
        classes[class_index] = rows[~is_moved]
        members.append(classes)
    members.append(list(map(np.concatenate, bank_classes)))
    consortium = Consortium(
        [MemberRows(*classes, tuple(map(len, classes))) for classes in members],
        np.concatenate(draw_classes(0, (6000, 12_000))),
        np.arange(18_000) < 6000,
        lookup_inputs=LOOKUP_INPUTS,
    )
    outages = {len(members) - 1: range(DEPARTURE_VERSION, LAST_VERSION)}
    results = list(islice(run_rounds(consortium, SETTINGS, outages=outages), LAST_VERSION))
    return results[DEPARTURE_VERSION - 1].metrics.auc - results[-1].metrics.auc


@pytest.mark.parametrize("selector_name", SELECTORS)
@pytest.mark.parametrize("class_index", [0, 1])
def test_rules_do_not_learn_the_absence_of_a_member(class_index, selector_name):
    assert measure_auc_loss(class_index, SELECTORS[selector_name]) < 0.002
