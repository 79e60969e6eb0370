import copy
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from fedauc.rounds.state.records import (
    ChunkStored,
    JobStarted,
    RecordError,
    compute_digest,
    decode_record,
    encode_record,
)
from fedauc.rounds.state.replicated_state import ClusterState, NotFoundError
from fedauc.training.boosting.stages import count_boosting_rounds
from tests.rounds.harness import System


@pytest.fixture
def system():
    """Two jobs of four versions, with a new term's entry between some versions."""
    system = System()
    for _ in range(2):
        system.start_job(rounds=4)
        for round_index in range(4):
            if round_index % 2:
                system.restart()
                for member in system.members:
                    member.connect()
            system.send_updates()
    return system


def test_every_version_is_found_in_any_order_and_chains_across_jobs(system):
    reader = system.coordinator.get_model().record_reader
    for version in [8, 2, 7, 3, 4, 5, 6, 6]:
        record, _ = reader.read_version(version)
        assert record.version == version
        assert record.parent_digest == reader.read_version(version - 1)[1]
    with pytest.raises(NotFoundError, match="1 to 8"):
        reader.read_version(9)


@pytest.mark.parametrize("seed", range(3))
def test_version_is_found_without_reading_the_uploads_before_it(seed):
    system, random = System(), Random(seed)
    for _ in range(2):
        system.start_job(rounds=6)
        while system.get_status().job.state == "running":
            for _ in range(random.choice([0, 1, 7, 40])):
                system.coordinator.propose_record(ChunkStored(random.randbytes(8)))
            system.send_updates()
    system.log.read_entry = read_entry = Mock(wraps=system.log.read_entry)
    for version in random.sample(range(1, 13), 12):
        read_entry.reset_mock()
        record, _ = system.coordinator.get_model().record_reader.read_version(version)
        assert record.version == version and read_entry.call_count <= 10


def test_warm_start_begins_with_the_weights_of_the_named_version(system):
    system.start_job(warm_start_version=3)
    reader = system.coordinator.get_model().record_reader
    assert reader.read_job(reader.get_job(3)).snapshot.weights == reader.read_model(3).weights


@pytest.mark.parametrize("is_diverged", [False, True])
def test_restart_reaches_the_same_state_from_any_checkpoint(system, is_diverged):
    expected = system.coordinator.state
    checkpoint = copy.deepcopy(expected)
    if is_diverged:
        model = checkpoint.get_model()
        model.digest, model.version = compute_digest(b"another history"), 99
    system.restart(checkpoint)
    expected.applied_index += 1
    assert system.coordinator.state == expected


def test_state_refuses_a_gap_in_the_versions(system):
    state = ClusterState()
    skipped_entry = encode_record(system.list_records()[0])
    with pytest.raises(RecordError, match="not the child"):
        for entry in system.log.entries:
            if entry != skipped_entry:
                state.apply_record(decode_record(entry), entry)


@pytest.mark.parametrize("round_count", [None, 69, 70, 110])
def test_job_of_format_3_gets_no_boosting_stage(system, round_count):
    fields = msgspec.msgpack.decode(encode_record(system.list_records(JobStarted)[0]))
    for settings in fields["spec"], fields["plan"]["settings"]:
        del settings["boosting_rounds"]
        settings["rounds"] = round_count
    job = decode_record(msgspec.msgpack.encode(fields | {"format_version": 3}))
    assert count_boosting_rounds(job.spec) == count_boosting_rounds(job.plan.settings) == 0


def test_newer_record_format_is_refused():
    entry = msgspec.msgpack.encode({"type": "UnknownRecord", "format_version": 99})
    with pytest.raises(RecordError, match="format 99 needs a newer fedauc"):
        decode_record(entry)


def test_workers_get_the_roster_of_a_checkpoint_that_is_restored_after_their_start(monkeypatch):
    system = System()
    system.start_job(rounds=3)
    system.send_updates()
    with monkeypatch.context() as patch:
        patch.setattr(system, "run_until_idle", lambda: None)
        system.restart(copy.deepcopy(system.coordinator.state))
    system.coordinator._workers.send_roster(system.coordinator.admission.get_allowlist())
    for member in system.members:
        member.connect()
    system.send_updates()
    assert [member.receipts[-1].status for member in system.members] == ["accepted"] * 6
