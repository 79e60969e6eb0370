"""The messages that a member receives from its leader."""

from contextlib import ExitStack

from fedauc.deployment.config import load_member_config, save_config
from fedauc.deployment.provisioning import enroll_members
from fedauc.member.promoted_model import ModelFile, PromotionFollower
from fedauc.protocol.member_messages import Assignment, RoundModel, encode_message
from fedauc.protocol.promoted_model import PromotedModel, compute_model_digest, encode_stored_model
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.settings import TrainingSettings
from tests.coordinator.support import create_replica


def create_member_directory(root, **settings):
    with ExitStack() as stack:
        create_replica(root / "deployment", stack)
    enroll_members(root / "deployment", [("bank", (10, 10))])
    config = load_member_config(root / "deployment" / "members" / "bank")
    for name, value in settings.items():
        setattr(config, name, value)
    save_config(config)
    return config.directory


def create_message(log_index, model):
    data = encode_stored_model(model)
    return PromotedModel(log_index, compute_model_digest(data), data)


def deliver_messages(directory, *messages):
    """Start a member, and return its follower."""
    follower = PromotionFollower(ModelFile(directory))
    for message in messages:
        follower.handle_promotion(message)
        follower.update_store()
    return follower


PLAN = MemberPlan(TrainingSettings(), 1, 0, 1, (1, 1))
ASSIGNMENT = Assignment(1, "job", "label", None, encode_message(PLAN))


def create_model(version, digest=None, parent_digest=None):
    digest, parent_digest = digest or bytes([version]), parent_digest or bytes([version - 1])
    return RoundModel(1, version, digest, parent_digest, b"weights")
