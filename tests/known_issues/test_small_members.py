"""Members with very few rows."""

import pytest

from testing.tampering import add_to_first_value
from tests.rounds.false_scores import falsify_histogram
from tests.rounds.harness import System
from tests.screening.synthetic_rounds import OFFSET, PARAMETER_COUNT, Rounds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are excluded, but not named")
def test_colluding_members_with_four_rows_are_named():
    rounds = Rounds()
    rounds.class_weights[:3] = 4
    signs = rounds.generator.choice([-1, 1], (1, PARAMETER_COUNT))
    *_, decision = (rounds.run_round(50 * signs * OFFSET) for _ in range(5))
    assert len(decision.findings) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its group's total is opened")
def test_member_with_four_fraud_rows_is_named_for_false_histograms():
    system = System([(4, 200)] * 15)
    system.start_job()
    system.members[0].change_update = falsify_histogram
    for _ in range(8):
        system.send_updates()
    findings = [item for record in system.list_records() for item in record.snapshot.findings]
    assert {finding.member_index for finding in findings} == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no sum of under 32 rows is opened")
def test_hostile_member_does_not_fail_a_job_whose_other_members_have_30_fraud_rows():
    system = System([(4, 200)] + [(3, 200)] * 10)
    system.start_job(rounds=12)
    length = system.members[0].compute_update().gradients.shape[1]
    system.members[0].change_update = lambda update: add_to_first_value(update, length, 2**20)
    while system.coordinator.get_model().state.get_running_job():
        system.send_updates()
    assert system.get_status().job.state == "finished"
