import pytest

from fedauc.member.session import MemberSession, SessionError
from fedauc.protocol.member_messages import (
    Assignment,
    Leadership,
    Model,
    Receipt,
    Reply,
    Subscribe,
    Update,
)

ASSIGNMENT = Assignment(1, "job", "label", None, None)


def create_model(version, digest=None, parent_digest=None):
    digest, parent_digest = digest or bytes([version]), parent_digest or bytes([version - 1])
    return Model(1, version, digest, parent_digest, b"weights")


@pytest.fixture
def sent():
    return []


@pytest.fixture
def session(sent):
    session = MemberSession(lambda replica_id, message: sent.append((replica_id, message)))
    session.handle_message(0, Leadership(1))
    session.handle_message(0, Reply(None, ASSIGNMENT, create_model(5)))
    return session


def test_first_subscription_asks_for_a_linearizable_read(session, sent):
    assert sent == [(0, Subscribe(None))]


def test_update_is_repeated_to_each_new_leader_until_it_has_a_receipt(session, sent):
    session.submit_update(session.get_task(), b"payload")
    session.handle_message(1, Leadership(2))
    assert sent[-1] == (1, Subscribe((1, 5, False), Update(1, 5, b"payload")))
    session.handle_message(1, Reply(Receipt(1, 5, "accepted", b""), None, None))
    session.handle_message(2, Leadership(3))
    assert sent[-1] == (2, Subscribe((1, 5, False)))
    assert session.get_task() is None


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
