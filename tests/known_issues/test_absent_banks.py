"""The sums have one class of a bank's rows, but lack the other."""

from functools import partial
from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.ensemble import decode_ensemble
from testing.in_process import run_rounds
from tests.training.holder_jobs import SETTINGS as HOLDER_SETTINGS
from tests.training.support import create_reference
from tests.trees.one_sided_bank import NETWORK_ROUND_COUNT, SELECTORS, SETTINGS, create_consortium
from tests.trees.support import draw_shifted_classes

BANK_INDEX, FRAUD_INDEX, LEGITIMATE_INDEX = 4, 0, 1
DEPARTURE_VERSION, LAST_VERSION = 11, 20
INTERVAL_INPUT_INDEX = 3  # The input that `SELECTORS["interval"]` reads.
MAX_AUC_LOSS = 0.002  # As in tests/trees/test_missing_rows.py.

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="so few step rows do not show which cells lack rows")
def test_rules_do_not_learn_the_absence_of_a_member_with_100_reference_fraud_rows():
    consortium = create_consortium(LEGITIMATE_INDEX, SELECTORS["missing value"])
    outages = {BANK_INDEX: range(DEPARTURE_VERSION, LAST_VERSION)}
    for seed in range(50, 54):
        consortium.reference = create_reference(*draw_shifted_classes(seed, (100, 200)))
        settings = replace(SETTINGS, reference_fraction=0, seed=seed)
        results = list(islice(run_rounds(consortium, settings, outages=outages), LAST_VERSION))
        assert results[-1].metrics.auc > results[DEPARTURE_VERSION - 1].metrics.auc - MAX_AUC_LOSS


@expect_failure(reason="a blocked feature keeps the residuals that the step rows confirm")
def test_rules_do_not_read_the_column_that_identifies_an_absent_member():
    consortium = create_consortium(LEGITIMATE_INDEX, SELECTORS["interval"])
    outages = {BANK_INDEX: range(LAST_VERSION)}
    rounds = run_rounds(consortium, SETTINGS, outages=outages, evaluation_interval=99)
    *_, last_result = islice(rounds, LAST_VERSION)
    ensemble = decode_ensemble(last_result.get_model()[1])
    input_indexes = np.array([column.min_input_width - 1 for column in ensemble.columns])
    assert np.count_nonzero(input_indexes[ensemble.nodes.columns] == INTERVAL_INPUT_INDEX) == 0


@expect_failure(reason="only the boosting stage tests for missing rows")
def test_network_does_not_learn_the_absence_of_a_member():
    consortium = create_consortium(LEGITIMATE_INDEX, SELECTORS["interval"])
    consortium.continuous_inputs = 0, 1, 3
    for seed in range(3):
        settings = TrainingSettings(
            model=HOLDER_SETTINGS.model, rounds=12, boosting_rounds=0, seed=seed
        )
        complete, incomplete = (
            list(run_rounds(consortium, settings, outages=outages, evaluation_interval=99))[-1]
            for outages in ({}, {BANK_INDEX: range(12)})
        )
        assert incomplete.metrics.auc > complete.metrics.auc - MAX_AUC_LOSS


@expect_failure(reason="no cell of a single column lacks a class")
def test_rules_do_not_learn_that_a_bank_is_no_member_from_two_columns():
    consortium = create_consortium(LEGITIMATE_INDEX, lambda rows: (rows[:, [1, 3]] > 0.3).all(1))
    del consortium.members[BANK_INDEX]
    aucs = [result.metrics.auc for result in islice(run_rounds(consortium, SETTINGS), LAST_VERSION)]
    assert min(aucs[NETWORK_ROUND_COUNT:]) > aucs[NETWORK_ROUND_COUNT - 1] - MAX_AUC_LOSS


@expect_failure(reason="the cells of its fraud rows are not always recognized as empty")
def test_rules_do_not_learn_that_the_holder_of_some_fraud_rows_is_no_member():
    consortium = create_consortium(FRAUD_INDEX, SELECTORS["interval"])
    del consortium.members[BANK_INDEX]
    for seed in range(50, 110):
        consortium.holdout_features = np.concatenate(draw_shifted_classes(seed, (6000, 12_000)))
        results = islice(run_rounds(consortium, replace(SETTINGS, seed=seed)), LAST_VERSION)
        aucs = [result.metrics.auc for result in results]
        assert min(aucs[NETWORK_ROUND_COUNT:]) > aucs[NETWORK_ROUND_COUNT - 1] - MAX_AUC_LOSS
