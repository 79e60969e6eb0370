"""A member's session and model file after a restore. See journal/member-after-restore.md."""

from contextlib import suppress

import pytest

from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.member.session import MemberSession, SessionError
from fedauc.protocol.member_messages import Leadership, Reply, RoundModel
from fedauc.rounds.records import GENESIS_DIGEST
from tests.member.test_promoted_model import create_message, deliver_messages
from tests.member.test_session import ASSIGNMENT, create_model
from tests.rounds.harness import System


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a promotion replaces the model file"
)
def test_model_of_a_discarded_history_is_withdrawn_if_the_backup_has_no_promotion(tmp_path):
    system = System()
    system.start_job(rounds=1)
    system.send_updates()
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = "data"
    deliver_messages(config.directory, create_message(9, system.coordinator.archive.read_model(1)))

    member = Member(config)  # Its first read is linearizable, and a promotion would precede it.
    member.handle_message(0, Leadership(1))
    member.handle_message(0, Reply(None, None, RoundModel(0, 0, *[GENESIS_DIGEST] * 2, None)))
    member.promotion_follower.update_store()
    assert not (config.directory / MODEL_FILE).exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a cluster that lost its log sends the same"
)
@pytest.mark.parametrize("restored_model", [create_model(3), create_model(5, digest=b"restored")])
def test_running_member_trains_on_the_restored_history(restored_model):
    session = MemberSession(lambda replica_id, message: None, lambda key, signature: 1)
    session.handle_message(0, Leadership(1))
    session.handle_message(0, Reply(None, ASSIGNMENT, create_model(5)))
    session.handle_disconnect(0)
    session.handle_message(0, Leadership(10**15))  # `recover` raises the term to the Unix time.
    with suppress(SessionError):
        session.handle_message(0, Reply(None, ASSIGNMENT, restored_model))
    assert session.model == restored_model
