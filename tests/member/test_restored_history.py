"""Only a forced generation lets a member go back to an older history."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fedauc.deployment.authority_directory import load_authority
from fedauc.deployment.config import ReplicaAddress, load_member_config
from fedauc.deployment.provisioning import create_deployment, enroll_members
from fedauc.member.member import Member
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.member.session import SessionError
from fedauc.pki.authority_signatures import sign_generation
from fedauc.protocol.member_messages import Leadership, Reply, RoundModel
from fedauc.protocol.promoted_model import NO_PROMOTION
from fedauc.replication.contract.generation import Voter
from fedauc.replication.generations.planning import plan_generation
from fedauc.rounds.state.records import GENESIS_DIGEST
from tests.member.support import ASSIGNMENT, create_message, create_model, deliver_messages
from tests.rounds.harness import System

pytestmark = pytest.mark.parametrize("is_restored", [False, True])


@pytest.fixture
def config(tmp_path):
    create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", 1, 2, 3)])
    enroll_members(tmp_path, [("bank", None)])
    config = load_member_config(tmp_path / "members" / "bank")
    config.data = "data"
    return config


def join_next_generation(member, deployment, is_restored):
    generation = plan_generation(member.config.get_generation(), 1, [Voter(0, "voter")], "")
    generation = replace(generation, history_id="restored" if is_restored else "")
    authority = load_authority(deployment / "operator")
    member.config.credentials.pin.observe_generation(sign_generation(authority, generation))
    member.replicas.run = AsyncMock()
    asyncio.run(member._join_generation())


@pytest.mark.parametrize(
    "message", [Reply(None, None, RoundModel(0, 0, *[GENESIS_DIGEST] * 2, None)), NO_PROMOTION]
)
def test_model_of_a_discarded_history_is_withdrawn_if_the_backup_has_no_promotion(
    config, tmp_path, is_restored, message
):
    system = System()
    system.start_job(rounds=1)
    system.send_updates()
    deliver_messages(
        config.directory,
        create_message(9, system.coordinator.get_model().record_reader.read_model(1)),
    )
    content = (config.directory / MODEL_FILE).read_bytes()

    member = Member(config)  # Its first read is linearizable, and a promotion would precede it.
    join_next_generation(member, tmp_path, is_restored)
    member.handle_message(0, Leadership(1))
    member.handle_message(0, message)
    member.promotion_follower.update_store()
    (path,) = config.directory.glob("*.safetensors")
    assert (path.name != MODEL_FILE, path.read_bytes()) == (is_restored, content)


@pytest.mark.parametrize("restored_model", [create_model(3), create_model(5, digest=b"restored")])
def test_running_member_trains_on_the_restored_history(
    config, tmp_path, restored_model, is_restored
):
    member = Member(config)
    session = member.session
    session.handle_message(0, Leadership(1))
    session.handle_message(0, Reply(None, ASSIGNMENT, create_model(5)))
    session.handle_disconnect(0)
    join_next_generation(member, tmp_path, is_restored)
    session.handle_message(0, Leadership(1))
    with suppress(SessionError):
        session.handle_message(0, Reply(None, ASSIGNMENT, restored_model))
    assert session.model == (restored_model if is_restored else create_model(5))
