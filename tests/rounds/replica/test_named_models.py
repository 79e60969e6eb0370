"""Named models and their queues, on the real state machines in memory."""

import copy

import pytest

from fedauc.coordinator.monitoring.health import find_slowest_job
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol.member_messages import GetSchema, Leadership, Notice, Schema, Subscribe
from fedauc.protocol.operator_messages import AnnounceJob
from fedauc.protocol.promoted_model import NO_PROMOTION
from fedauc.rounds.replica.model_runtime import (
    MAX_QUEUED_SECONDS,
    MAX_TRIAL_ROUND_SECONDS,
    TRIAL_YIELD_SECONDS,
)
from fedauc.rounds.state.records import MembersEnrolled
from fedauc.rounds.worker.member_link import MemberLink
from tests.rounds.harness import FEATURE_SPEC, ManualMember, System

MULE_COUNT = 3


def enroll_members(system, models_by_index):
    enrollments = [
        Enrollment(f"bank_{index}", index + 1, None, models=dict.fromkeys(models))
        for index, models in models_by_index.items()
    ]
    system.coordinator.propose_record(MembersEnrolled(enrollments))
    system.run_until_idle()


@pytest.fixture
def system():
    """Banks 0 to 2 have also joined `mule`."""
    system = System()
    enroll_members(system, dict.fromkeys(range(MULE_COUNT), ("default", "mule")))
    system.mule_members = [
        ManualMember(system, index, (50, 200), "mule") for index in range(MULE_COUNT)
    ]
    for member in system.mule_members:
        member.connect()
    return system


def run_round(system, members):
    for member in members:
        member.send_update()
    system.run_until_idle()


def finish_jobs(system, members):
    while system.coordinator.get_model(members[0].model_name).state.is_busy():
        run_round(system, members)


def get_job(system, job_id):
    return system.coordinator.state.get_job(job_id)


def dial_model(system, name, model_name, lacks_default_model=False):
    """Return the list of all that a new connection receives, and of its close reason."""
    received = []
    identity = Identity("member", name, 99, 0, lacks_default_model=lacks_default_model)
    link = MemberLink(identity, received.append, received.append, model_name)
    system.workers[0].add_link(link)
    for message in GetSchema(), Subscribe(None):
        system.workers[0].handle_member_message(link, message)
    system.run_until_idle()
    return received


def test_interleaved_versions_with_equal_numbers_stay_apart(system):
    system.start_job(rounds=3)
    system.start_job(rounds=3, model_name="mule")
    for _ in range(3):
        for member in system.members + system.mule_members:
            member.send_update()
        system.run_until_idle()
    for name, job_id, members in ("default", 1, system.members), ("mule", 2, system.mule_members):
        reader = system.coordinator.get_model(name).record_reader
        records = [reader.read_version(version)[0] for version in (3, 1, 2)]
        assert [(item.job_id, item.version, len(item.updates)) for item in records] == [
            (job_id, version, len(members)) for version in (3, 1, 2)
        ]
        assert [(item.job_id, item.base_version, item.status) for item in members[0].receipts] == [
            (job_id, version, "accepted") for version in range(3)
        ]
    assert system.members[0].helper_key.public_key != system.mule_members[0].helper_key.public_key


def test_update_of_another_model_is_not_counted(system):
    system.start_job(rounds=2, quorum_fraction=1)
    system.start_job(rounds=2, quorum_fraction=1, model_name="mule")
    for member, mule_member in zip(system.members, system.mule_members, strict=False):
        mule_member.send(member.create_update())
    system.run_until_idle(60)
    assert not system.count_rounds()


def test_outsider_receives_the_same_from_a_busy_model_as_from_none(system):
    connections = {
        ("bank_5", "mule"): dial_model(system, "bank_5", "mule"),
        ("bank_5", "none"): dial_model(system, "bank_5", "none"),
        ("new", "mule"): dial_model(system, "new", "mule"),
        ("new", "default"): dial_model(system, "new", "default", lacks_default_model=True),
    }
    for name, members in ("mule", system.mule_members), ("default", system.members):
        request = system.create_request(model_name=name)
        system.coordinator.announce_job(AnnounceJob("attempt", request.spec, FEATURE_SPEC))
        system.start_job(rounds=2, model_name=name)
        finish_jobs(system, members)
        assert system.coordinator.get_model(name).state.promoted_version == 2
    for (name, model_name), received in connections.items():
        text = f"the cluster does not list {name!r} for the model {model_name!r}"
        notice = Notice(f"{text}; a new enrollment takes effect with the next job")
        expected = [Leadership(system.log.term), Schema(), notice]
        assert received == expected
        assert dial_model(system, name, model_name, name == "new") == expected


def test_member_with_a_discarded_model_learns_that_none_is_promoted(system):
    """Only a leader that has confirmed its term may say so."""
    member, received = system.mule_members[0], []
    member.disconnect()
    link = MemberLink(Identity("member", member.name, 1, 0), received.append, pytest.fail, "mule")
    system.workers[0].add_link(link)
    system.log.has_majority = False
    system.workers[0].handle_member_message(link, Subscribe(None, promoted_digest=b"discarded"))
    system.run_until_idle()
    assert NO_PROMOTION not in received
    system.log.has_majority = True
    system.run_until_idle()
    assert received[-1] == NO_PROMOTION


def test_waiting_member_joins_without_reconnecting_and_is_dropped_when_it_leaves(system):
    member = ManualMember(system, 3, (50, 200), "mule")
    member.connect()
    enroll_members(system, {3: ["default", "mule"]})
    system.start_job(rounds=3, model_name="mule", quorum_fraction=1)
    run_round(system, [*system.mule_members, member])
    enroll_members(system, {3: ["default"]})
    assert member.close_reason == "'bank_3' has left the model 'mule'"
    finish_jobs(system, system.mule_members)
    assert list(map(len, system.list_participants())) == [4, 3, 3]
    assert system.members[3].close_reason is None


def test_job_without_a_quorum_holds_up_no_other_model(system):
    system.start_job(rounds=2, model_name="mule")
    system.queue_job(rounds=2, model_name="mule")
    system.start_job(rounds=2)
    finish_jobs(system, system.members)
    assert [job.state for job in system.coordinator.state.list_jobs()] == [
        *("running", "queued", "finished")
    ]


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_daily_job_overtakes_queued_trials_after_a_restart(system, has_checkpoint):
    system.start_job(rounds=2, promote=False)
    for is_daily in False, False, True:
        system.queue_job(rounds=2, promote=is_daily)
    system.coordinator.abort_job(3, "cancelled", "not needed")
    run_round(system, system.members)
    system.restart(copy.deepcopy(system.coordinator.state) if has_checkpoint else None)
    for member in system.members:
        member.connect()
    finish_jobs(system, system.members)
    assert [(item.job_id, item.version) for item in system.list_records()] == [
        *((1, 1), (1, 2), (4, 3), (4, 4), (2, 5), (2, 6))
    ]
    assert (get_job(system, 3).state, get_job(system, 3).has_started) == ("cancelled", False)
    assert system.coordinator.get_model().state.promoted_version == 4


@pytest.mark.parametrize(
    ("is_trial", "is_next_trial", "is_connected", "expected_state"),
    [
        (True, False, False, "cancelled"),
        (True, False, True, "running"),
        (True, True, False, "running"),
        (False, False, False, "running"),
    ],
)
def test_only_a_trial_without_a_quorum_soon_yields_to_a_daily_job(
    system, is_trial, is_next_trial, is_connected, expected_state
):
    system.start_job(rounds=2, promote=not is_trial)
    system.queue_job(rounds=2, promote=not is_next_trial)
    for member in [] if is_connected else system.members:
        member.disconnect()
    system.run_until_idle(TRIAL_YIELD_SECONDS - 1)
    assert get_job(system, 1).state == "running"
    system.run_until_idle(2)
    assert get_job(system, 1).state == expected_state
    assert get_job(system, 2).has_started == ("yielded to job 2" in get_job(system, 1).reason)
    events = [item for item in system.coordinator.state.audit_events if item.action == "cancel"]
    assert [(item.role, item.name, item.time is None) for item in events] == [
        ("replica", "0", False)
    ] * (expected_state == "cancelled")


@pytest.mark.parametrize(
    ("queue_seconds", "fault"), [(0, ""), (2 * MAX_QUEUED_SECONDS, ""), (0, "restart"), (0, "jump")]
)
def test_trial_that_makes_progress_delays_the_daily_job_by_a_limited_time(
    system, queue_seconds, fault
):
    def train_until(end_time):
        while system.now < end_time and get_job(system, 1).state == "running":
            system.send_updates()
            system.run_until_idle(100)

    system.start_job(rounds=100_000, boosting_rounds=0, promote=False)
    train_until(queue_seconds)
    system.queue_job(rounds=2)
    queue_time = system.now
    train_until(queue_time + MAX_QUEUED_SECONDS / 2)
    if fault == "restart":
        system.restart()
        for member in system.members:
            member.connect()
    elif fault == "jump":
        system.clock_offset_seconds += MAX_QUEUED_SECONDS
    train_until(queue_time + MAX_QUEUED_SECONDS - 200)
    assert get_job(system, 1).state == "running"
    train_until(queue_time + MAX_QUEUED_SECONDS + 100)
    assert get_job(system, 2).has_started
    assert "delayed that job for 1800 s" in get_job(system, 1).reason


def test_trial_whose_connected_members_send_nothing_yields_later(system):
    system.start_job(rounds=2, promote=False)
    system.queue_job(rounds=2)
    system.run_until_idle(MAX_TRIAL_ROUND_SECONDS)
    assert [job.state for job in system.coordinator.state.list_jobs()] == ["cancelled", "running"]


def test_overtaken_trial_keeps_its_result_and_hides_no_refusal(system):
    system.start_job(rounds=2)
    system.queue_job(rounds=2, promote=False)
    model = system.coordinator.get_model().state
    finish_jobs(system, system.members)
    assert get_job(system, 2).promotion.reason.startswith("the job has promote = false")
    assert not model.create_summary().has_retrain_failed
    system.start_job(rounds=2)  # It has no baseline, so it cannot replace version 2.
    system.queue_job(rounds=2, promote=False)
    finish_jobs(system, system.members)
    assert model.create_summary().has_retrain_failed


def test_job_is_not_promoted_over_a_version_that_it_was_not_compared_with(system):
    system.start_job(rounds=2)
    system.queue_job(rounds=2)
    finish_jobs(system, system.members)
    assert system.coordinator.get_model().state.promoted_version == 2
    assert "version 2 was promoted while the job was queued" in get_job(system, 2).promotion.reason


def test_progress_of_one_model_does_not_hide_the_stall_of_another(system):
    system.start_job(rounds=4)
    system.start_job(rounds=4, model_name="mule")
    for _ in range(3):
        run_round(system, system.members)
        assert find_slowest_job(system.coordinator.state) == (2, 0)


def test_queued_job_that_cannot_start_fails_alone(system):
    system.start_job(rounds=2)
    system.queue_job(rounds=2, warm_start_version=99)
    system.queue_job(rounds=2)
    finish_jobs(system, system.members)
    assert "version 99 does not exist" in get_job(system, 2).reason
    assert [job.state for job in system.coordinator.state.list_jobs()] == [
        *("finished", "failed", "finished")
    ]
