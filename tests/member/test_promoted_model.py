"""A member's model file follows the newest promotion, whatever happens to the file."""

import asyncio
import errno
from pathlib import Path

import msgspec
import pytest

from fedauc.api import load_model
from fedauc.member import promoted_model
from fedauc.member.promoted_model import MODEL_FILE
from fedauc.protocol.promoted_model import PromotedModel
from tests.member.support import create_message, deliver_messages
from tests.rounds.harness import System


@pytest.fixture(scope="module")
def models():
    system = System()
    system.start_job(rounds=2)
    system.send_updates()
    system.send_updates()
    return [system.coordinator.get_model().record_reader.read_model(version) for version in (1, 2)]


def read_weights(directory):
    return load_model(directory / MODEL_FILE).weights


@pytest.mark.parametrize("is_rollback", [False, True])
def test_earlier_promotion_from_a_deposed_leader_is_ignored(tmp_path, models, is_rollback):
    earlier, later = models[::-1] if is_rollback else models
    stale = create_message(5, earlier)
    deliver_messages(tmp_path, stale, create_message(9, later), stale)
    assert read_weights(tmp_path) == later.weights


def test_restarted_member_names_the_digest_of_its_file_and_learns_its_index(tmp_path, models):
    message = create_message(9, models[1])
    deliver_messages(tmp_path, message)
    assert deliver_messages(tmp_path).promoted.digest == message.digest
    deliver_messages(tmp_path, PromotedModel(9, message.digest, b""), create_message(5, models[0]))
    assert read_weights(tmp_path) == models[1].weights


def test_reused_version_number_replaces_the_file_after_a_restart(tmp_path, models):
    deliver_messages(tmp_path, create_message(9, models[0]))
    deliver_messages(tmp_path, create_message(7, msgspec.structs.replace(models[1], version=1)))
    assert read_weights(tmp_path) == models[1].weights != models[0].weights


def test_zeroed_weights_change_the_digest_and_are_repaired(tmp_path, models):
    follower, path = deliver_messages(tmp_path, create_message(5, models[0])), tmp_path / MODEL_FILE
    path.write_bytes(path.read_bytes()[:-32] + bytes(32))
    assert deliver_messages(tmp_path).promoted.digest != follower.promoted.digest
    assert follower.update_store()
    assert read_weights(tmp_path) == models[0].weights
    assert follower.update_store() is None


def test_rollback_is_written_once_the_disk_has_space(tmp_path, models, monkeypatch):
    follower = deliver_messages(tmp_path, create_message(5, models[1]))
    errors, write_bytes = [OSError(errno.ENOSPC, "No space left on device")] * 3, Path.write_bytes

    def write_or_fail(path, data):
        if errors:
            raise errors.pop()
        return write_bytes(path, data)

    async def wait_for_write():
        is_written = asyncio.Event()
        follower.observe_write = lambda promoted: is_written.set()
        task = asyncio.create_task(follower.maintain_store())
        follower.handle_promotion(create_message(9, models[0]))
        await asyncio.wait_for(is_written.wait(), 60)
        task.cancel()

    monkeypatch.setattr(Path, "write_bytes", write_or_fail)
    monkeypatch.setattr(promoted_model, "CHECK_INTERVAL_SECONDS", 0.001)
    asyncio.run(wait_for_write())
    assert (errors, read_weights(tmp_path)) == ([], models[0].weights)


def test_rollback_without_data_survives_a_delayed_promotion(tmp_path, models):
    rollback = msgspec.structs.replace(create_message(30, models[0]), data=b"")
    deliver_messages(
        tmp_path, create_message(10, models[0]), create_message(20, models[1]), rollback
    )
    assert read_weights(tmp_path) == models[0].weights


def test_damage_directly_after_a_write_is_repaired_once(tmp_path, models, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(promoted_model, "save_model", lambda model, path: path.write_bytes(b"0"))
        follower = deliver_messages(tmp_path, create_message(5, models[0]))
    assert follower.update_store()
    assert read_weights(tmp_path) == models[0].weights
    assert follower.update_store() is None
