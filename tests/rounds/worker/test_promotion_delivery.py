"""Promotions take effect in log order, in the replicated state and at the members."""

import pytest

from fedauc.protocol.promoted_model import PromotedModel, decode_stored_model
from fedauc.replication.contract.interface import EntryUnavailableError
from tests.rounds.harness import System
from tests.rounds.promotions import promote_version


@pytest.fixture
def system():
    """Version 2 is promoted."""
    system = System()
    system.start_job(rounds=2)
    system.send_updates()
    system.send_updates()
    return system


def collect_promotions(member):
    messages, handle_message = [], member.session.handle_message

    def collect_message(replica_id, message):
        if isinstance(message, PromotedModel):
            messages.append(message)
        handle_message(replica_id, message)

    member.session.handle_message = collect_message
    return messages


def test_model_is_sent_unless_the_subscription_names_its_digest(system):
    member = system.members[0]
    messages = collect_promotions(member)
    member.connect()
    member.session.promoted_digest = messages[0].digest
    system.restart()
    member.connect()
    promote_version(system, 1, "rollback")
    versions = [message.data and decode_stored_model(message.data).version for message in messages]
    assert versions == [2, b"", 1]
    assert messages[0].log_index == messages[1].log_index < messages[2].log_index


def test_older_promotion_is_not_served_while_the_newest_waits_for_a_repair(system, monkeypatch):
    def fail_read(version):
        raise EntryUnavailableError("the entry is damaged")

    messages = collect_promotions(system.members[0])
    with monkeypatch.context() as patch:
        patch.setattr(system.coordinator.get_model().record_reader, "read_model", fail_read)
        promote_version(system, 1, "rollback")
        system.members[0].connect()
    system.run_until_idle()
    assert {message.log_index for message in messages} == {system.log.commit_index}
    assert decode_stored_model(messages[-1].data).version == 1


def test_retry_does_not_undo_a_later_promotion(system):
    for version, attempt_id in (1, "first"), (2, "second"), (1, "first"):
        promote_version(system, version, attempt_id)
    assert system.coordinator.get_model().state.promoted_version == 2


def test_uncommitted_manual_promotion_overrides_that_of_the_last_version():
    system = System()
    system.start_job(rounds=2)
    system.send_updates()
    system.log.has_majority = False
    promote_version(system, 1, "request")
    system.send_updates()
    system.log.has_majority = True
    system.run_until_idle()
    state = system.coordinator.get_model().state
    assert (state.version, state.promoted_version) == (2, 1)
    assert not state.jobs[-1].promotion.is_promoted
