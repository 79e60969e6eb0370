"""Only `approve` and `rollback` change the model of a member that requires approval."""

import random
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from fedauc.api import FedaucError, approve_candidate, load_model, review_candidate, roll_back_model
from fedauc.deployment.config import load_member_config, save_config
from fedauc.files import hold_directory_lock
from fedauc.member.approval import MAX_REPLACED_COUNT, REPLACED_DIRECTORY
from fedauc.member.promoted_model import CANDIDATE_FILE, MODEL_FILE, ModelFiles, PromotionFollower
from fedauc.protocol.promoted_model import ServedModel
from tests.member.support import create_member_directory, create_message
from tests.rounds.harness import System


class SimulatedCrashError(Exception):
    pass


@pytest.fixture(scope="module")
def model():
    system = System()
    system.start_job(rounds=1)
    system.send_updates()
    return system.coordinator.get_model().record_reader.read_model(1)


class Bank:
    def __init__(self, root, model):
        self.directory = create_member_directory(root, data="absent", require_approval=True)
        self._model = model
        self.restart_member()

    def restart_member(self):
        self.files = ModelFiles(self.directory, requires_approval=True)
        self.follower = PromotionFollower(self.files.promoted)

    def promote_version(self, version, **changes):
        """Return the ID that a review shows."""
        promoted = msgspec.structs.replace(self._model, version=version, **changes)
        self.follower.handle_promotion(create_message(1, promoted))
        self.follower.update_store()
        return review_candidate(self.directory).candidate_id

    def approve_versions(self, *versions):
        for version in versions:
            approve_candidate(self.directory, self.promote_version(version))

    def read_version(self):
        path = self.directory / MODEL_FILE
        return load_model(path).version if path.exists() else 0


@pytest.fixture
def bank(tmp_path, model):
    return Bank(tmp_path, model)


@pytest.mark.parametrize("seed", range(4))
def test_model_in_use_follows_the_completed_commands_through_crashes(bank, seed, monkeypatch):
    generator, stack, candidate = random.Random(seed), [], 0
    reviewed_ids, step_count = {}, 0

    def crash_before(function):
        def call_function(path, *arguments, **options):
            nonlocal step_count
            if not options and not (step_count := step_count - 1):
                raise SimulatedCrashError
            return function(path, *arguments, **options)

        return call_function

    for version in range(1, 80):
        action = generator.choice(["promote", "approve", "approve", "roll back", "restart"])
        if action == "promote" or not candidate:
            reviewed_ids[candidate := version] = bank.promote_version(version)
        elif action == "restart":
            bank.restart_member()
        else:
            reviewed = generator.choice(list(reviewed_ids)[-2:])
            if action == "approve":
                is_change = reviewed == candidate and stack[-1:] != [candidate]
                expected = [*stack, candidate] if is_change else stack
            else:
                expected = stack[:-1] or stack
            step_count, has_crashed = generator.randrange(1, 7), False
            with monkeypatch.context() as patch, suppress(FedaucError):
                for name in "replace", "unlink":
                    patch.setattr(Path, name, crash_before(getattr(Path, name)))
                try:
                    if action == "approve":
                        approve_candidate(bank.directory, reviewed_ids[reviewed])
                    else:
                        roll_back_model(bank.directory)
                except SimulatedCrashError:
                    has_crashed = True
            if not has_crashed or [bank.read_version()] == expected[-1:]:
                stack = expected
        in_use = stack[-1] if stack else 0
        assert bank.read_version() == in_use
        assert bank.files.read_versions() == ServedModel(in_use, candidate * (candidate != in_use))


def test_model_with_a_reused_version_needs_its_own_review(bank):
    reviewed_id = bank.promote_version(5)
    bank.promote_version(5, job_name="after a restore")
    with pytest.raises(FedaucError, match="does not have the ID"):
        approve_candidate(bank.directory, reviewed_id)
    assert bank.read_version() == 0


@pytest.mark.parametrize("text", ["2", "2-", "", "../model", "2-000000000000"])
def test_other_text_than_the_id_approves_nothing(bank, text):
    bank.approve_versions(1)
    bank.promote_version(2)
    with pytest.raises(FedaucError, match="fedauc review"):
        approve_candidate(bank.directory, text)
    assert bank.read_version() == 1


@pytest.mark.parametrize("damage", [lambda data: data[:-9], lambda data: data[:-32] + bytes(32)])
def test_damaged_file_never_replaces_the_model_in_use(bank, damage):
    bank.approve_versions(1, 2)
    candidate_id = bank.promote_version(3)
    for path in bank.directory / CANDIDATE_FILE, *bank.directory.glob(f"{REPLACED_DIRECTORY}/*"):
        path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(FedaucError):
        approve_candidate(bank.directory, candidate_id)
    with pytest.raises(FedaucError, match=REPLACED_DIRECTORY):
        roll_back_model(bank.directory)
    assert bank.read_version() == 2


def test_rollback_repairs_an_unreadable_model_and_keeps_each_replaced_file(bank):
    bank.approve_versions(1, 2, 3)
    rejected = (bank.directory / MODEL_FILE).read_bytes()
    roll_back_model(bank.directory)
    (bank.directory / MODEL_FILE).write_bytes(b"unreadable")
    assert bank.files.read_versions() == ServedModel(0, 3)
    assert roll_back_model(bank.directory).startswith("1-")
    contents = {path.read_bytes() for path in bank.directory.glob(f"{REPLACED_DIRECTORY}/*")}
    assert contents == {rejected, b"unreadable"}


def test_stack_of_replaced_models_is_bounded(bank):
    bank.approve_versions(*range(1, MAX_REPLACED_COUNT + 5))
    assert len(list(bank.directory.glob(f"{REPLACED_DIRECTORY}/*"))) == MAX_REPLACED_COUNT + 1
    assert roll_back_model(bank.directory).startswith(f"{MAX_REPLACED_COUNT + 3}-")


def test_restore_withdraws_only_the_candidate(bank):
    bank.approve_versions(1)
    bank.follower.reset_history()
    bank.follower.withdraw_unless_promoted()
    bank.follower.update_store()
    assert bank.files.read_versions() == ServedModel(1)
    with pytest.raises(FedaucError, match="does not exist"):
        review_candidate(bank.directory)


def test_concurrent_command_is_refused(bank):
    bank.approve_versions(1, 2)
    lock = hold_directory_lock(bank.directory / REPLACED_DIRECTORY, AssertionError())
    with lock, pytest.raises(FedaucError, match="is running"):
        roll_back_model(bank.directory)


def test_member_that_follows_promotions_refuses_a_rollback(bank):
    bank.approve_versions(1, 2)
    config = load_member_config(bank.directory)
    config.require_approval = False
    save_config(config)
    with pytest.raises(FedaucError, match="require_approval = true"):
        roll_back_model(bank.directory)
    assert bank.read_version() == 2
