"""Members with very few rows."""

from contextlib import suppress

import pytest

from fedauc.training.interface import TrainingError
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.screening.test_screens import OFFSET, PARAMETER_COUNT, Rounds
from tests.training.support import create_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are excluded, but not named")
def test_colluding_members_with_four_rows_are_named():
    rounds = Rounds()
    rounds.class_weights[:3] = 4
    signs = rounds.generator.choice([-1, 1], (1, PARAMETER_COUNT))
    *_, decision = (rounds.run_round(50 * signs * OFFSET) for _ in range(5))
    assert len(decision.findings) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the holder counts as three rows")
def test_job_without_ceilings_trains_on_one_large_holder_and_five_single_rows(monkeypatch):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", lambda _: None)
    consortium, results = create_consortium([(500, 200)] + [(1, 200)] * 5), []
    with suppress(TrainingError):
        results = list(run_rounds(consortium, TrainingSettings(rounds=2)))
    assert len(results) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="28 rows have 95% of the weight")
def test_job_trains_if_the_only_member_with_ceilings_has_28_fraud_rows(monkeypatch):
    monkeypatch.setattr("testing.in_process.compute_row_ceilings", {(28, 200): (28, 200)}.get)
    consortium, results = create_consortium([(28, 200)] + [(300, 200)] * 5), []
    with suppress(TrainingError):
        results = list(run_rounds(consortium, TrainingSettings(rounds=2)))
    assert len(results) == 2
