"""A member's model file after a restore. See journal/member-after-restore.md."""

import pytest

from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.protocol.member_messages import Leadership, Reply, RoundModel
from fedauc.rounds.records import GENESIS_DIGEST
from tests.member.test_promoted_model import create_message, deliver_messages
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
