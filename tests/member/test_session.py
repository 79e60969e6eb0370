import math
from dataclasses import replace

import pytest

from fedauc.masking.streams import KeyPair
from fedauc.member.session import MemberSession, SessionError
from fedauc.protocol.member_messages import (
    Decline,
    HelperKey,
    Leadership,
    Receipt,
    Reply,
    Subscribe,
    UnansweredUpdate,
    Update,
    compute_payload_digest,
)
from testing.deterministic.tracing_engine import create_update
from tests.member.support import ASSIGNMENT, create_model

UPDATE = create_update(0, 5, (40, 40))


def create_helper_key(helper_id):
    return HelperKey(1, KeyPair(bytes([helper_id]) * 32).public_key, bytes([helper_id]))


@pytest.fixture
def sent():
    return []


@pytest.fixture
def session(sent):
    session = MemberSession(
        lambda replica_id, message: sent.append((replica_id, message)),
        lambda key, signature: signature[0],
    )
    session.handle_message(0, Leadership(1))
    session.handle_message(0, Reply(None, ASSIGNMENT, create_model(5)))
    return session


def test_first_subscription_asks_for_a_linearizable_read(session, sent):
    assert sent == [(0, Subscribe(None))]


def test_update_waits_for_a_helper_key_and_is_repeated_in_its_epoch(session, sent):
    session.submit_update(session.get_task(), UPDATE)
    assert len(sent) == 1
    session.handle_message(0, create_helper_key(1))
    session.handle_disconnect(0)
    session.handle_message(0, Leadership(1))
    session.handle_message(0, create_helper_key(1))
    assert isinstance(sent[1][1], Update) and sent[3] == sent[1]


def test_new_leader_is_asked_for_the_receipt_and_never_gets_the_old_payload(session, sent):
    session.handle_message(0, create_helper_key(1))
    session.submit_update(session.get_task(), UPDATE)
    session.handle_message(1, Leadership(2))
    session.handle_message(1, create_helper_key(2))
    digest = compute_payload_digest(sent[1][1].payload)
    assert sent[2:] == [(1, Subscribe((1, 5, False), UnansweredUpdate(1, 5, digest)))]
    session.submit_update(session.get_task(), UPDATE)
    assert sent[3][1].payload != sent[1][1].payload
    session.handle_message(1, Reply(Receipt(1, 5, "accepted", b""), None, None))
    session.handle_message(2, Leadership(3))
    assert sent[-1] == (2, Subscribe((1, 5, False)))
    assert session.get_task() is None


def test_previous_leaders_helper_key_is_not_used(session, sent):
    session.handle_message(1, Leadership(2))
    session.handle_message(0, create_helper_key(1))
    session.submit_update(session.get_task(), UPDATE)
    assert all(isinstance(message, Subscribe) for _, message in sent)


def test_leader_that_is_its_own_helper_is_declined(session, sent):
    session.handle_message(0, create_helper_key(0))
    session.submit_update(session.get_task(), UPDATE)
    ((_, decline),) = sent[1:]
    assert isinstance(decline, Decline) and "allow_single_replica" in decline.reason


def test_invalid_payload_does_not_leave_the_member(session, sent):
    session.handle_message(0, create_helper_key(1))
    session.submit_update(
        session.get_task(), replace(UPDATE, gradients=UPDATE.gradients * math.nan)
    )
    assert sent[-1][1].payload == b""


def test_lower_term_does_not_displace_the_leader(session):
    session.handle_message(1, Leadership(3))
    session.handle_message(2, Leadership(2))
    assert session.leader_id == 1


def test_older_model_is_ignored(session):
    session.handle_message(0, Reply(None, None, create_model(4)))
    assert session.model.version == 5


@pytest.mark.parametrize(
    "model", [create_model(5, digest=b"x"), create_model(6, parent_digest=b"x")]
)
def test_forked_model_is_refused(session, model):
    with pytest.raises(SessionError, match="contradicts"):
        session.handle_message(0, Reply(None, None, model))
    assert session.model == create_model(5)


def test_uploads_are_withdrawn_only_when_their_epoch_has_ended(session, sent):
    session.discard_uploads = lambda: sent.append("discard")

    def list_effects(replica_id, message):
        sent.clear()
        session.handle_message(replica_id, message)
        return [item if item == "discard" else type(item[1]) for item in sent]

    session.handle_message(0, create_helper_key(1))
    session.submit_update(session.get_task(), UPDATE)
    sent.clear()
    session.handle_disconnect(0)
    assert not sent
    assert list_effects(0, Leadership(1)) == [Subscribe]
    assert list_effects(0, create_helper_key(1)) == [Update]
    assert list_effects(0, create_helper_key(2)) == ["discard"]
    session.submit_update(session.get_task(), UPDATE)
    assert list_effects(2, Leadership(2)) == ["discard", Subscribe]
