import dataclasses

import pytest

from fedauc.pki.allowlist import KeyChange, create_revocation
from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol.member_messages import Decline
from fedauc.rounds.messages.worker_messages import Presence
from fedauc.rounds.policy.admission import Admission
from fedauc.rounds.state.records import (
    CertificatesRevoked,
    KeyChanged,
    MembersEnrolled,
    VersionCommitted,
)
from tests.rounds.harness import System


@pytest.fixture
def system():
    system = System()
    system.start_job(rounds=10)
    return system


@pytest.mark.parametrize("step_count", range(8))
@pytest.mark.parametrize(
    "record", [CertificatesRevoked([1]), KeyChanged([KeyChange("member", "bank_0", 7)])]
)
def test_no_version_after_a_revocation_holds_the_members_update(system, step_count, record):
    for member in system.members:
        member.send_update()
    for _ in range(step_count):  # Each step advances the round by about one phase.
        for worker in system.workers:
            worker.flush_updates()
        while system.queue:
            system.queue.popleft()()
        system.coordinator.advance_state()
    system.coordinator.propose_record(record)
    system.run_until_idle()
    system.send_updates([item.index for item in system.members[1:] if item.session.get_task()])
    records = system.list_records(type(record) | VersionCommitted)
    versions = records[records.index(record) + 1 :]
    assert versions
    for version in versions:
        assert sorted(update.member_index for update in version.updates) == [1, 2, 3, 4, 5]


def test_leader_refuses_at_once_and_commits_once_a_revocation_that_its_log_lacks(system):
    system.log.has_majority = False
    state = system.coordinator.state
    system.coordinator.admission = Admission(state, state.allowlist, [CertificatesRevoked([1])])
    system.run_until_idle()
    assert "revoked" in system.members[0].close_reason
    system.log.has_majority = True
    system.run_until_idle()
    assert system.list_records(CertificatesRevoked) == [CertificatesRevoked([1])]


@pytest.mark.parametrize("role", ["member", "operator", "worker"])
def test_restored_leader_never_admits_a_key_that_its_log_does_not_revoke(system, role):
    identity, create_environment = Identity(role, "bank_0", 1, 0), system.create_environment
    record = KeyChanged([create_revocation(role, identity.name)])
    system.create_environment = lambda *arguments: dataclasses.replace(
        create_environment(*arguments), required_revocations=[record]
    )
    commit_entries = system.log.commit_entries

    def check_and_commit_entries():
        coordinator = system.coordinator
        assert coordinator.admission.get_allowlist().is_revoked(identity)
        assert coordinator.state.allowlist.is_revoked(identity) or not coordinator.is_serving()
        return commit_entries()

    system.log.commit_entries = check_and_commit_entries
    for _ in range(2):
        system.restart()
        assert system.coordinator.is_serving() and system.list_records(KeyChanged) == [record]


@pytest.mark.parametrize("stale_worker_index", [0, 1])
def test_new_epoch_does_not_restore_a_withdrawn_decline(system, stale_worker_index):
    name, coordinator = system.members[0].name, system.coordinator
    coordinator.handle_worker_message(stale_worker_index, Presence(name, True, Decline(1, "late")))
    coordinator.handle_worker_message(1 - stale_worker_index, Presence(name, True, None))
    system.peers[1].is_reachable = False
    for _ in range(20):
        system.run_until_idle(0.1)
    assert system.get_status().declined_members == {}


def test_revoked_member_with_a_new_certificate_takes_part_only_after_its_enrollment(system):
    member = system.members[0]
    system.coordinator.propose_record(MembersEnrolled([Enrollment(member.name, 99, None)]))
    system.coordinator.propose_record(CertificatesRevoked([99]))  # Its connection has serial 1.
    system.run_until_idle()
    system.send_updates()
    assert sorted(system.list_participants()[-1]) == [1, 2, 3, 4, 5]
    system.coordinator.propose_record(MembersEnrolled([Enrollment(member.name, 1, None)]))
    system.run_until_idle()
    system.send_updates()
    assert sorted(system.list_participants()[-1]) == [0, 1, 2, 3, 4, 5]
