"""Each falsification of a boosting stage violates a rule."""

import copy
import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.data.encoding.rows import MemberRows
from fedauc.protocol.operator_messages import ManualPromotion
from fedauc.protocol.promoted_model import encode_stored_model
from fedauc.rounds.state.records import VersionPromoted, encode_record
from fedauc.simulation.checker.events import ModelFileWritten, ModelReceived
from fedauc.simulation.recording import summarize_model
from fedauc.training.contract.increments import Increment
from fedauc.training.holdout.chunks import Part, encode_holdout_chunks
from fedauc.trees.ensemble import decode_ensemble, encode_ensemble
from tests.rounds.harness import System
from tests.simulation.checker.support import History, MemoryRecorder

NETWORK_VERSION, LAST_VERSION = 3, 11
MIDDLE_VERSION = NETWORK_VERSION + 5  # It stores two of its six increments.


def draw_class_rows(seed, row_count=600):
    """Fraud has a band of values, which a linear network cannot find."""
    fraud, legitimate = np.random.default_rng(seed).normal(size=(2, row_count, 2)).astype("f4")
    fraud[:, 0] *= 0.2
    return fraud + np.float32([0, 0.5]), legitimate


@pytest.fixture(scope="module")
def recorded_job():
    """Return the history of a job with a failover, and each version's model."""
    recorder = MemoryRecorder()
    system, chunks = System([(600, 600)] * 6), []
    for member in system.members:
        member.rows = MemberRows(*draw_class_rows(member.index), (600, 600))
        recorder.start_member(member)
    for part in Part.STEP, Part.VALIDATION:
        rows = np.vstack(draw_class_rows(10 + part))
        chunks += encode_holdout_chunks(rows, np.arange(1200) < 600, part)
    boosting_rounds = LAST_VERSION - NETWORK_VERSION
    system.start_job((), chunks, rounds=LAST_VERSION, boosting_rounds=boosting_rounds)
    for version in range(LAST_VERSION):
        if version == MIDDLE_VERSION - 1:
            system.restart()
            recorder.start_member(system.members[0])
            for member in system.members[1:]:
                member.connect()
        system.send_updates()
    reader = system.coordinator.get_model().record_reader
    models = {version: reader.read_model(version) for version in range(1, LAST_VERSION + 1)}
    return History(recorder.events, system.log.entries, recorder.payloads), models


@pytest.fixture
def history(recorded_job):
    return copy.deepcopy(recorded_job[0])


def change_rules(data, **changes):
    return encode_ensemble(dataclasses.replace(decode_ensemble(data), **changes))


def change_increment(data, weights=b"", **changes):
    ensemble = msgspec.msgpack.decode(data, type=Increment).ensemble
    return msgspec.msgpack.encode(Increment(change_rules(ensemble, **changes), weights))


def get_values(increment):
    return decode_ensemble(msgspec.msgpack.decode(increment, type=Increment).ensemble).values


def test_boosting_job_has_no_violation(history):
    assert history.list_violations() == []
    assert len(get_values(history.find_record(version=MIDDLE_VERSION).snapshot.increments[-1]))
    assert history.find_record(version=LAST_VERSION).snapshot.ensemble
    assert not history.find_event(ModelReceived, version=MIDDLE_VERSION).is_discarded


@pytest.mark.parametrize(
    ("create_changes", "detail"),
    [
        (lambda old, new: {"increments": (), "increment_count": 0}, "adds no increment"),
        (lambda old, new: {"increment_count": 7}, "increment_count is 7 after 5"),
        (lambda old, new: {"increments": (new,)}, "does not repeat"),
        (lambda old, new: {"increments": (new, new)}, "does not repeat"),
        (lambda old, new: {"increments": (old, b"rules")}, "version 8"),
        (lambda old, new: {"increments": (old, change_increment(new, b"1234"))}, "only the first"),
        (
            lambda old, new: {
                "increments": (old, change_increment(new, values=get_values(new)[1:]))
            },
            "inconsistent lengths",
        ),
        (
            lambda old, new: {"increments": (old, change_increment(new, network_weight=np.nan))},
            "not finite",
        ),
        (
            lambda old, new: {"increments": (old, change_increment(new, values=-get_values(new)))},
            "the log has other increments",
        ),
        (lambda old, new: {"coefficients": bytes(48)}, "without a boosting sum"),
        (lambda old, new: {"rule_count": 0}, "rule_count is 0"),
        (lambda old, new: {"ensemble": b"rules"}, "does not end a boosting stage"),
    ],
)
def test_falsified_boosting_version(history, create_changes, detail):
    record = history.find_record(version=MIDDLE_VERSION)
    history.replace_snapshot(record, **create_changes(*record.snapshot.increments))
    violations = history.list_violations()
    assert any(item.startswith("increments:") and detail in item for item in violations)


@pytest.mark.parametrize(
    ("version", "create_changes", "detail"),
    [
        (2, lambda snapshot: {"weights": b""}, "neither weights nor increments"),
        (NETWORK_VERSION, lambda snapshot: {"weights": bytes(12)}, "only the first"),
        (LAST_VERSION, lambda snapshot: {"weights": bytes(12)}, "weights changed"),
        (LAST_VERSION, lambda snapshot: {"ensemble": b""}, "expected 0"),
        (
            LAST_VERSION,
            lambda snapshot: {"ensemble": change_rules(snapshot.ensemble, columns=())},
            "column that does not exist",
        ),
    ],
)
def test_falsified_end_of_a_stage(history, version, create_changes, detail):
    record = history.find_record(version=version)
    history.replace_snapshot(record, **create_changes(record.snapshot))
    violations = history.list_violations()
    assert any(item.startswith("increments:") and detail in item for item in violations)


def test_falsified_histogram_sum(history):
    record = history.find_record(version=MIDDLE_VERSION)
    aggregate = np.frombuffer(record.snapshot.aggregate, np.float32).copy()
    aggregate[aggregate.argmax()] *= 1.01
    history.replace_snapshot(record, aggregate=aggregate.tobytes())
    assert history.find_violated_rules() == {"aggregate"}


def test_boosting_update_is_applied_twice(history):
    previous = history.find_record(version=MIDDLE_VERSION - 1)
    record = history.find_record(version=MIDDLE_VERSION)
    history.replace_record(record, updates=previous.updates[:1] + record.updates[1:])
    assert "at-most-once" in history.find_violated_rules()


def test_member_receives_other_rules(history):
    event = history.find_event(ModelReceived, version=MIDDLE_VERSION)
    history.replace_event(event, increments=(*event.increments[:2], 1))
    assert history.find_violated_rules() == {"increments"}


def test_member_misses_an_increment(history):
    history.events.remove(history.find_event(ModelReceived, version=5, member="bank_1"))
    assert any("leaves a gap" in violation for violation in history.list_violations())


def test_restarted_member_receives_only_the_newest_increment(history):
    fields = {"version": MIDDLE_VERSION - 1, "member": "bank_0"}
    before, after = (
        event
        for event in history.events
        if isinstance(event, ModelReceived) and event == replace(event, **fields)
    )
    history.replace_event(after, increments=before.increments)
    assert any("leaves a gap" in violation for violation in history.list_violations())


@pytest.mark.parametrize("version", [NETWORK_VERSION, MIDDLE_VERSION, LAST_VERSION])
def test_model_file_must_have_the_rules_of_its_version(recorded_job, history, version):
    models = recorded_job[1]
    history.entries.append(encode_record(VersionPromoted(ManualPromotion(version, "a", 0.0, "1"))))
    ensembles = {model.ensemble for model in models.values()}
    assert len(ensembles) > 5
    for ensemble in sorted(ensembles):
        summary = summarize_model(encode_stored_model(replace(models[version], ensemble=ensemble)))
        history.events.append(ModelFileWritten(0.0, "bank_0", len(history.entries), *summary))
        expected = set() if ensemble == models[version].ensemble else {"model-file-origin"}
        assert history.find_violated_rules() == expected
        history.events.pop()
