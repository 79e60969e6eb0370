"""Each update gets exactly one receipt, which only committed state determines."""

import pytest
from msgspec.structs import replace

from fedauc.masking.leader import MAX_FAILED_CHECKS
from fedauc.pki.identity import Identity
from fedauc.protocol.member_messages import (
    HelperUpload,
    Reply,
    Subscribe,
    Update,
    compute_payload_digest,
)
from fedauc.rounds.state.records import CertificatesRevoked
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink, ProtocolError
from fedauc.training.contract.masked_payload import Masker
from tests.rounds.harness import System, create_roster

ALL_MEMBERS = list(range(6))


@pytest.fixture
def system():
    system = System()
    system.start_job(rounds=10)
    return system


def list_statuses(member):
    return [receipt.status for receipt in member.receipts]


def test_update_is_answered_only_by_its_version(system):
    system.send_updates([0])
    system.run_until_idle(60)
    assert system.members[0].receipts == []
    system.send_updates(ALL_MEMBERS[1:])
    assert system.list_participants() == [ALL_MEMBERS]
    assert all(list_statuses(member) == ["accepted"] for member in system.members)


def test_nothing_is_answered_without_a_replica_majority(system):
    system.log.has_majority = False
    system.send_updates()
    system.run_until_idle(60)
    assert all(not m.receipts and m.session.model.version == 0 for m in system.members)


def test_retry_through_another_worker_counts_once(system):
    system.send_updates([0])
    system.members[0].connect(worker_index=1)
    system.send_updates(ALL_MEMBERS[1:])
    assert system.list_participants() == [ALL_MEMBERS]
    assert list_statuses(system.members[0]) == ["accepted"]


def test_retry_after_failover_gets_the_same_answer(system):
    member = system.members[0]
    system.send_updates()
    system.restart()
    member.connect()
    member.send(member.updates[0])
    system.run_until_idle(60)
    assert member.receipts[0] == member.receipts[1]


def test_second_payload_under_one_id_is_a_conflict(system):
    member = system.members[0]
    system.send_updates([0])
    member.send(member.create_update())
    system.send_updates(ALL_MEMBERS[1:])
    assert list_statuses(member) == ["conflict"]
    assert member.receipts[0].detail == system.list_records()[0].updates[0].digest.hex()


@pytest.mark.parametrize("has_failover", [False, True])
def test_replay_of_an_older_update_is_superseded(system, has_failover):
    member = system.members[0]
    for _ in range(3):
        system.send_updates()
    if has_failover:
        system.restart()
        for other_member in system.members:
            other_member.connect()
    member.send(member.updates[0])
    system.run_until_idle()
    system.send_updates()
    assert list_statuses(member) == [*["accepted"] * 3, "superseded", "accepted"]
    assert [record.updates[0].base_version for record in system.list_records()] == [0, 1, 2, 3]


def test_round_is_reopened_when_a_worker_dies(system):
    system.send_updates([0, 1, 2])
    system.replace_worker(0)
    for member in system.members[::2]:
        member.connect()
    system.send_updates()
    assert system.list_participants() == [ALL_MEMBERS]


def test_cancellation_expires_the_unanswered_updates(system):
    system.send_updates([0, 3])
    system.coordinator.abort_job(1, "cancelled", "test")
    system.run_until_idle()
    assert list_statuses(system.members[3]) == ["expired"]
    assert all(member.session.assignment is None for member in system.members)


@pytest.mark.parametrize(("age", "status"), [(0, "accepted"), (1, "expired")])
def test_update_counts_only_in_the_round_of_its_base_version(system, age, status):
    for _ in range(age):
        system.send_updates(ALL_MEMBERS[1:])
        system.run_until_idle(60)
    system.send_updates()
    system.run_until_idle(60)
    assert list_statuses(system.members[0]) == [status]
    assert (0 in system.list_participants()[age]) == (status == "accepted")


def test_malformed_update_is_refused_recorded_and_not_awaited(system):
    system.members[0].send(Update(1, 0, b"not an update", system.members[0].helper_key.public_key))
    system.send_updates(ALL_MEMBERS[1:])
    assert list_statuses(system.members[0]) == ["malformed"]
    assert [finding.member_index for finding in system.list_records()[0].refusals] == [0]


def test_update_for_an_unpublished_version_is_not_applied(system):
    system.members[0].send(replace(system.members[0].create_update(), base_version=5))
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(60)
    assert system.list_participants() == [ALL_MEMBERS[1:]]


def test_member_without_memory_gets_a_model_only_after_a_linearizable_read(system):
    member = system.members[0]
    member.disconnect()
    member.session.model = None
    system.log.has_majority = False
    member.connect()
    assert member.session.model is None
    system.log.has_majority = True
    system.run_until_idle()
    assert member.session.model.job_id == 1


def test_revocation_closes_the_link_and_shrinks_the_quorum(system):
    system.coordinator.propose_record(CertificatesRevoked([1]))
    system.run_until_idle()
    assert "revoked" in system.members[0].close_reason
    system.send_updates(ALL_MEMBERS[1:])
    assert system.list_records()[0].member_count == 5
    system.restart()
    with pytest.raises(ProtocolError, match="revoked"):
        system.members[0].connect()


def test_unsolicited_messages_are_limited(system):
    for _ in range(MESSAGES_PER_MODEL):
        system.members[0].send(Update(1, 9, b""))
    with pytest.raises(ProtocolError, match="messages for one model"):
        system.members[0].send(Update(1, 9, b""))


# See journal/bugs/rounds/deposed-leader-refuses-an-accepted-update.md.


def test_deposed_leader_does_not_answer_an_accepted_update_with_malformed():
    system, old_messages = System(), []
    member, old_worker = system.members[1], system.workers[0]
    for worker in system.peers[1].workers:
        worker.handle_coordinator_message(create_roster([item.name for item in system.members]))
    member.connect_helper()
    system.start_job(rounds=3)
    model = member.session.model
    old_link = MemberLink(
        Identity("member", member.name, member.index + 1, 0), old_messages.append, pytest.fail
    )
    old_worker.add_link(old_link)
    old_worker.handle_member_message(old_link, Subscribe(model.position))

    system.restart()
    for item in system.members:
        item.connect()
    key = member.helper_key.public_key
    payload, upload = Masker(key, member.index, system.draw_secret).mask_for_helper(
        member.compute_update(), model.version, model.gradient_norms
    )
    update = Update(1, model.version, payload, key)
    old_worker.handle_member_message(old_link, replace(update, helper_key=b""))
    old_worker.flush_updates()
    member.send(HelperUpload(model.version, upload, key))
    member.send(update)
    system.send_updates([0, 2, 3, 4, 5])

    old_receipts = [item.receipt for item in old_messages if isinstance(item, Reply)]
    assert {item.status for item in member.receipts + old_receipts if item} == {"accepted"}


def test_late_copy_of_an_older_update_does_not_cost_the_newer_one_its_receipt():
    system = System()
    system.start_job(rounds=10, quorum_fraction=1)
    member = system.members[0]
    system.send_updates()
    system.send_updates([0])
    member.send(member.updates[0])
    system.run_until_idle()
    system.send_updates([1, 2, 3, 4, 5])
    assert member.session.get_task().version == 2


def test_malformed_payload_is_not_accepted_in_the_next_epoch():
    system = System([(50, 200), (5, 200), *[(50, 200)] * 4])
    member, other_indexes = system.members[1], [0, 2, 3, 4, 5]
    roster = create_roster([item.name for item in system.members])
    for worker in system.peers[1].workers:
        worker.handle_coordinator_message(roster)
    member.connect_helper()
    system.start_job(rounds=30)

    def create_payloads(version_offset):
        model = member.session.model
        return Masker(member.helper_key.public_key, 1, system.draw_secret).mask_for_helper(
            member.compute_update(), model.version + version_offset, model.gradient_norms
        )

    def send_payloads(payload, upload):
        version, key = member.session.model.version, member.helper_key.public_key
        member.send(HelperUpload(version, upload, key))
        member.send(Update(1, version, payload, key))
        system.run_until_idle()

    for _ in range(MAX_FAILED_CHECKS):
        send_payloads(*create_payloads(version_offset=1000))
        system.send_updates(other_indexes)
    send_payloads(*(valid_payloads := create_payloads(version_offset=0)))
    system.restart()
    for item in system.members:
        item.connect()
    send_payloads(*valid_payloads)
    system.send_updates(other_indexes)
    digest = compute_payload_digest(valid_payloads[0])
    statuses = [receipt.status for receipt in member.receipts if receipt.digest == digest]
    assert statuses == ["malformed", "expired"]


@pytest.mark.parametrize("hidden_size", [1, 4, 20, 1023, 1024])
def test_wrong_mask_fails_the_range_check(hidden_size):
    system = System()
    system.start_job((hidden_size,), rounds=2)
    member = system.members[0]
    model, key = member.session.model, member.helper_key.public_key
    payload = Masker(key, 0, system.draw_secret).mask_for_leader(
        member.compute_update(), model.version + 1000, model.gradient_norms
    )
    member.send(Update(1, model.version, payload, key))
    system.send_updates(range(1, 6))
    assert member.receipts[-1].status == "malformed"
