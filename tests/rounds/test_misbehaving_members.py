"""Members that bend the protocol, and messages that outlive their worker."""

import gc

import pytest

from fedauc.protocol.member_messages import Subscribe, Update
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink, ProtocolError
from tests.rounds.harness import System

OTHERS = [1, 2, 3, 4, 5]


def start_with_slow_member():
    """Member 0 has taken 5 s for an update."""
    system = System()
    system.start_job(rounds=100)
    system.send_updates()
    system.run_until_idle(5)
    system.send_updates()
    return system


def test_reconnecting_does_not_extend_a_round():
    system = start_with_slow_member()
    system.send_updates(OTHERS)
    for _ in range(4):
        system.members[0].connect()
        system.run_until_idle(0.2)
    assert len(system.list_records()) == 3


def test_refused_updates_do_not_extend_a_round():
    system = System([(50, 200)] * 60)
    system.start_job(rounds=100)
    system.send_updates(range(20, 60))
    system.run_until_idle(30)

    def send_expired_updates():
        for member in system.members[:20]:
            member.send(Update(0, 0, b""))
            system.run_until_idle(0.05)

    send_expired_updates()
    send_expired_updates()
    system.send_updates(range(20, 60))
    send_expired_updates()
    assert len(system.list_records()) == 2


def test_requesting_the_same_model_again_does_not_renew_the_message_allowance():
    system = System()
    system.start_job()
    with pytest.raises(ProtocolError):
        for _ in range(MESSAGES_PER_MODEL + 1):
            system.members[0].send(Subscribe((0, 0, False)))


def test_member_that_restarts_between_jobs_leaves_no_closed_link_in_the_worker():
    system = System()
    system.start_job(rounds=1)
    system.send_updates()
    member = system.members[0]
    member.name = "restarting"
    for _ in range(5):
        member.session.model = None  # As after a restart.
        member.connect()
        assert member.session.model.version == 1
    member.disconnect()
    system.run_until_idle()
    gc.collect()
    links = [item for item in gc.get_objects() if type(item) is MemberLink]
    assert [link for link in links if link.name == "restarting"] == []


def test_read_of_a_dead_worker_does_not_confirm_a_read_of_its_replacement():
    system = System()
    system.start_job()
    member = system.members[0]
    system.log.has_majority = False
    member.send(Subscribe(None))
    system.run_until_idle()
    system.replace_worker(0)
    system.run_until_idle()
    system.log.has_majority = True
    system.run_until_idle()

    system.log.has_majority = False
    member.session.model = None  # As after a restart.
    member.connect()
    assert member.session.model is None


def test_member_that_declined_and_then_joined_is_awaited_after_a_worker_restart():
    system = System()
    system.start_job()
    system.members[0].session.decline_job(1, "the file is missing")
    system.send_updates()
    system.replace_worker(1)
    system.run_until_idle()
    for member in system.members[1::2]:
        member.connect()
    assert system.get_status().declined_members == {}
