"""Members compute on a version before it commits, and no such update outlives its epoch."""

from contextlib import nullcontext

import pytest

from fedauc.rounds.messages.role_messages import OpenScores
from fedauc.rounds.state.records import VersionCommitted
from testing.deterministic.mutations import MUTATIONS
from tests.rounds.harness import System

ALL_MEMBERS = list(range(6))


@pytest.fixture
def system():
    """Version 1 is proposed, but has not committed."""
    system = System()
    system.start_job(rounds=10)
    system.log.has_majority = False
    system.send_updates()
    return system


def list_receipts(member):
    return [(receipt.base_version, receipt.status) for receipt in member.receipts]


def commit_entries(system):
    system.log.has_majority = True
    system.run_until_idle()


def restart_leader(system):
    system.log.has_majority = True
    system.restart()
    for member in system.members:
        member.connect()


def test_update_on_a_proposal_counts_after_its_commit(system):
    assert [member.session.get_task().version for member in system.members] == [1] * 6
    system.send_updates()
    system.run_until_idle(60)
    assert sum(isinstance(item, OpenScores) for item in system.peers[1].received) == 1
    for member in system.members:
        assert member.session.model.version == 0 and member.session.get_task() is None
    commit_entries(system)
    assert system.list_participants() == [ALL_MEMBERS] * 2
    digest = system.coordinator.get_model().state.digest
    for member in system.members:
        assert list_receipts(member) == [(0, "accepted"), (1, "accepted")]
        assert len(member.updates) == 2 and member.session.model.digest == digest


def test_update_on_a_lost_proposal_is_computed_again(system):
    system.send_updates()
    lost_updates = [member.updates[-1] for member in system.members]
    restart_leader(system)
    assert [member.session.get_task().version for member in system.members] == [0] * 6
    system.send_updates()
    for member, update in zip(system.members, lost_updates, strict=True):
        member.send(update)
    system.run_until_idle(60)
    assert len(system.list_records()) == 1
    system.send_updates()
    assert system.list_participants() == [ALL_MEMBERS] * 2


@pytest.mark.parametrize("is_mutated", [False, True])
def test_computation_that_outlasts_its_epoch_is_not_sent(system, is_mutated):
    member = system.members[0]
    iterate, update = member.session.get_task(), member.compute_update()
    restart_leader(system)
    system.send_updates(ALL_MEMBERS[1:])
    system.run_until_idle(60)
    assert member.session.model.version == iterate.version
    with MUTATIONS["unchecked-proposal"].patch_method() if is_mutated else nullcontext():
        member.session.submit_update(iterate, update)
    assert len(member.updates) == 1 + is_mutated
    assert is_mutated or member.session.get_task() == member.session.model


@pytest.mark.parametrize("has_failover", [False, True])
def test_returning_member_gets_the_receipts_of_both_updates(system, has_failover):
    member = system.members[0]
    system.send_updates()
    member.receive_message = lambda link, message: None
    commit_entries(system)
    del member.receive_message
    if has_failover:
        system.restart()
    member.connect()
    assert list_receipts(member) == [(0, "accepted"), (1, "accepted")]
    assert member.session.get_task().version == 2


def test_update_on_the_proposal_of_an_ended_job_expires():
    system = System()
    system.start_job(rounds=10)
    propose_record = system.coordinator.propose_record
    system.coordinator.propose_record = (  # The cancellation overtakes the evaluation.
        lambda record: 0 if isinstance(record, VersionCommitted) else propose_record(record)
    )
    system.send_updates()
    system.send_updates()
    system.coordinator.abort_job(1, "cancelled", "test")
    system.run_until_idle()
    for member in system.members:
        assert list_receipts(member) == [(0, "expired"), (1, "expired")]
        assert member.session.get_task() is None


def test_update_that_waits_for_a_key_survives_the_loss_of_the_helper():
    """The older update was uploaded to the helper, and must not be repeated instead."""
    system = System()
    member = system.members[1]
    member.connect_helper()
    system.start_job(rounds=10)
    system.send_updates()
    system.log.has_majority = False
    system.send_updates()
    iterate, update = member.session.get_task(), member.compute_update()
    member.disconnect()
    member.session.submit_update(iterate, update)
    member.session.handle_disconnect(1)
    commit_entries(system)
    member.connect()
    assert [item.base_version for item in member.updates] == [0, 1, 2]
