import pytest

from tests.rounds.harness import System

ALL_MEMBERS = list(range(6))


def start_second_round(**settings):
    system = System()
    system.start_job(**settings)
    system.send_updates()
    return system


def test_round_waits_below_two_thirds_and_names_the_missing_members():
    system = start_second_round()
    system.send_updates([0, 1, 2])
    system.run_until_idle(3600)
    status = system.get_status()
    assert status.job.last_version == 1
    assert "3 of 6 members; 4 are required" in status.waiting_reason
    assert status.missing_members == ["bank_3", "bank_4", "bank_5"]
    system.send_updates([3])
    system.run_until_idle(60)
    assert system.list_participants()[1] == [0, 1, 2, 3]


def test_status_says_no_quorum_only_if_the_connected_members_are_too_few():
    system = start_second_round()
    for member_index in range(3):
        system.run_until_idle(0.9)
        assert not system.get_status().waiting_reason
        system.send_updates([member_index])
    system.run_until_idle(5)
    assert system.get_status().waiting_reason.startswith("waiting for connected members")
    for member in system.members[3:]:
        member.disconnect()
    system.run_until_idle()
    assert system.get_status().waiting_reason.startswith("no quorum")


def test_round_waits_for_half_of_each_class_even_before_its_holder_has_reported():
    system = System([(600, 0)] + [(50, 200)] * 5)
    system.start_job()
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(3600)
    assert system.list_records() == []
    assert "29.4% of the fraud rows" in system.get_status().waiting_reason


def test_consortium_without_fraud_fails_with_the_cause():
    system = System([(0, 200)] * 3)
    system.start_job()
    system.send_updates()
    job = system.get_status().job
    assert job.state == "failed"
    assert "fraud rows" in job.reason


def test_empty_member_counts_toward_the_quorum():
    system = System([(50, 200), (0, 0), (0, 0)])
    system.start_job()
    system.send_updates()
    assert system.list_participants() == [[0, 1, 2]]


def test_declining_member_is_not_awaited():
    system = System()
    system.start_job()
    system.members[0].session.decline_job(1, "column 'a' is missing")
    system.send_updates(ALL_MEMBERS[1:])
    assert system.list_participants() == [ALL_MEMBERS[1:]]
    assert system.get_status().declined_members == {"bank_0": "column 'a' is missing"}


def test_job_fails_when_declines_leave_no_quorum():
    system = System()
    system.start_job()
    for member in system.members[:3]:
        member.session.decline_job(1, "column 'a' is missing")
    system.send_updates([3, 4, 5])
    assert system.get_status().job.state == "failed"
    assert "column 'a' is missing" in system.get_status().job.reason


def test_waiting_round_waits_for_a_member_that_reads_its_files():
    system = System()
    system.start_job(rounds=1)  # The last round is always a waiting round.
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(29)
    assert system.list_records() == []
    system.send_updates([0])
    assert system.list_participants() == [ALL_MEMBERS]


def test_straggler_costs_one_timeout():
    system = start_second_round()
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(0.2)
    assert len(system.list_records()) == 1
    system.run_until_idle(0.06)
    system.send_updates(ALL_MEMBERS[1:])
    assert len(system.list_records()) == 3


@pytest.mark.parametrize(("straggler_fraud_rows", "is_awaited"), [(50, False), (500, True)])
def test_only_a_negligible_straggler_is_left_for_the_next_round(straggler_fraud_rows, is_awaited):
    system = System([(straggler_fraud_rows, 200)] + [(50, 200)] * 49)
    system.start_job()
    system.send_updates()
    system.run_until_idle(0.1)
    system.send_updates(range(1, 50))
    system.run_until_idle(0.03)
    assert len(system.list_records()) == (1 if is_awaited else 2)


def test_status_names_no_wait_while_the_last_update_is_fetched_for_its_receipt():
    system = start_second_round()
    system.send_updates(ALL_MEMBERS[1:3])
    system.run_until_idle(3600)
    for index in (0, 3, 4, 5):
        system.members[index].send_update()
    for ingest in system.ingests:
        ingest.flush_updates()
    while system.queue:
        system.queue.popleft()()
    system.coordinator.advance_state()
    status = system.get_status()
    assert status.job.last_version == 1
    assert not status.waiting_reason


def test_new_leader_waits_only_the_straggler_timeout_after_a_slow_quorum():
    system = start_second_round()
    system.restart()
    system.run_until_idle(3)
    for member in system.members[:4]:
        member.connect()
    system.send_updates(ALL_MEMBERS[:4])
    system.run_until_idle(0.24)
    assert len(system.list_records()) == 1
    system.run_until_idle(0.02)
    assert system.list_participants()[1] == [0, 1, 2, 3]
