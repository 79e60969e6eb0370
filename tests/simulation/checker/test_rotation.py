"""A job with rotated terms on the real state machines, and leaders that break its rules."""

from fedauc.masking.leader import EpochMembers, LeaderAggregator
from fedauc.protocol.member_messages import encode_message
from fedauc.rounds.policy.member_outcomes import MemberOutcomes
from fedauc.rounds.state.records import JobStarted
from fedauc.training.leader import rotation_planner
from fedauc.training.leader.rotation_planner import RotationPlanner
from fedauc.training.member import network
from tests.rounds.harness import System
from tests.simulation.checker.support import History, MemoryRecorder
from tests.training.rotating_jobs import BATCH_SETTINGS, ROW_COUNTS, SMALL_MEMBERS


def run_job(round_count, rounds=30):
    recorder, system = MemoryRecorder(), System(ROW_COUNTS)
    for member in system.members:
        recorder.start_member(member)
    system.start_job(rounds=rounds, **BATCH_SETTINGS)
    for _ in range(round_count):
        system.send_updates()
    return system, History(recorder.events, system.log.entries, recorder.payloads)


def test_rotating_job_has_no_violation_and_reports_all_members_as_participants(monkeypatch):
    add_keys, key_counts = EpochMembers.add_keys, []

    def count_keys(*arguments):
        key_counts.append(len(keys := add_keys(*arguments)))
        return keys

    monkeypatch.setattr(EpochMembers, "add_keys", count_keys)
    system, history = run_job(8)
    assert history.list_violations() == []
    assert len(system.list_records()[-1].snapshot.skipped_members) == len(SMALL_MEMBERS) * 2 // 3
    assert sum(key_counts) <= len(ROW_COUNTS)  # An omitted term needs no new key.
    job = system.list_records(JobStarted)[0]
    outcomes = MemberOutcomes(job, 0)
    for record in system.list_records():
        outcomes.add_version(record)
    assert {(item.status, item.detail) for item in outcomes.list_outcomes(False)} == {
        ("participated", "")
    }


def test_failover_keeps_the_rotation():
    system, history = run_job(2)
    system.restart()
    for member in system.members:
        member.connect()
    for _ in range(3):
        system.send_updates()
    assert system.list_participants() == [list(range(len(ROW_COUNTS)))] * 5
    assert all(record.snapshot.skipped_members for record in system.list_records()[1:])
    assert history.list_violations() == []


def test_wrong_weight_factor_is_a_violation(monkeypatch):
    compute_factors = RotationPlanner.compute_weight_factors
    monkeypatch.setattr(
        RotationPlanner,
        "compute_weight_factors",
        lambda *arguments: compute_factors(*arguments).clip(max=1),
    )
    expected = "coefficients: version 2 differs from the declared rows' weights"
    assert expected in run_job(2)[1].list_violations()


def test_missing_due_term_is_a_violation(monkeypatch):
    monkeypatch.setattr(LeaderAggregator, "_check_term_kinds", lambda _, indexes: indexes >= 0)
    monkeypatch.setattr(
        network, "compute_member_factors", lambda _, __, plan: [1, int(plan.member_index != 2)]
    )
    expected = "coefficients: version 1 has an update that lacks a term which is due"
    assert expected in run_job(1)[1].list_violations()


def test_rotation_of_large_terms_is_a_violation(monkeypatch):
    monkeypatch.setattr(rotation_planner, "MAX_TERM_SHARE", 0.01)
    assert any("has the ceiling limits" in item for item in run_job(2)[1].list_violations())


def test_rotation_in_a_waiting_round_is_a_violation(monkeypatch):
    create_rotation = RotationPlanner.create_rotation
    monkeypatch.setattr(
        RotationPlanner,
        "create_rotation",
        lambda self, rows, _, index: create_rotation(self, rows, True, index),
    )
    expected = "coefficients: version 2 rotates terms in a waiting round"
    assert expected in run_job(2, rounds=4)[1].list_violations()


def test_assignments_reveal_neither_the_secret_nor_the_id_from_which_it_derives():
    system, _ = run_job(1)
    job = system.list_records(JobStarted)[0]
    assignments = [member.session.assignment for member in system.members]
    assert len({item.plan.rotation_key for item in assignments}) == len(assignments)
    assert job.plan.secret not in encode_message(assignments[0])
    assert assignments[0].attempt_id not in (job.attempt_id, job.plan.secret.hex())
