"""Bounds on a replica's rounds, messages, event loop work and garbage, without timing."""

import gc
from collections import Counter

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.rounds.policy import member_agreement, model_comparison, promotion
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout import evaluator
from fedauc.training.holdout.chunks import Part, encode_holdout_chunks
from testing.in_process import run_rounds
from tests.rounds import harness
from tests.rounds.harness import ManualMember, Peer, System
from tests.rounds.promotions import ROW_COUNTS, run_job
from tests.training.support import create_consortium

# Bounds on the rounds, messages and bytes of small jobs, so that a regression needs no timing.


MODEL = ModelSettings(unit_count=8, head_count=1, head_size=4)


def create_day_consortium(fraud_row_count):
    """Members are of unequal sizes, and have ceilings of 1.5 times their rows."""
    shares = np.arange(10, 30) / sum(range(10, 30))
    return create_consortium([(round(s * fraud_row_count), round(s * 80_000)) for s in shares])


@pytest.mark.parametrize("fraud_row_count", [34_000, 40_000, 70_000])
def test_first_round_opens_both_classes_without_noise(fraud_row_count):
    settings = TrainingSettings(model=MODEL, boosting_rounds=0)
    snapshot = next(run_rounds(create_day_consortium(fraud_row_count), settings)).snapshot
    assert np.frombuffer(snapshot.coefficients, np.float32).reshape(-1, 2).any(axis=0).all()
    assert decode_broadcast(snapshot.broadcast).sum_noise is None


def test_default_job_stays_within_its_rounds_and_log_bytes():
    settings = TrainingSettings(model=MODEL, boosting_rounds=0)
    results = list(run_rounds(create_day_consortium(40_000), settings))
    aucs = np.array([result.metrics.auc for result in results])
    assert aucs[7:].min() > aucs.max() - 0.002
    assert len(results) <= 28
    # A round has 104,000 scores, which would take 208 KB without compression.
    assert max(len(msgspec.msgpack.encode(item.snapshot)) for item in results) < 85_000
    assert max(len(item.snapshot.broadcast) for item in results) < 8000


def test_round_stays_within_its_messages_and_upload_bytes(monkeypatch):
    system, message_counts = System(), Counter()
    system.start_job(rounds=12)
    system.send_updates()  # The first round also sets up the epoch.

    def count_calls(owner, name):
        method = getattr(owner, name)

        def record_call(*arguments):
            message_counts[name] += 1
            return method(*arguments)

        monkeypatch.setattr(owner, name, record_call)

    count_calls(ManualMember, "send")
    count_calls(ManualMember, "receive_message")
    count_calls(Peer, "handle_peer_message")
    round_count, member_count = 4, len(system.members)
    for _ in range(round_count):
        system.send_updates()
    records = system.list_records()
    assert len(records) == 1 + round_count
    assert message_counts["send"] <= round_count * member_count
    assert message_counts["receive_message"] <= 2 * round_count * member_count
    assert message_counts["handle_peer_message"] <= 8 * round_count
    value_bytes = 4 * 2 * records[-1].snapshot.gradient_length + 2 * (50 + 200)
    assert len(system.members[0].updates[-1].payload) <= value_bytes + 100


# No callback of a replica's or a worker's event loop does work that grows with the table.


def record_calls(monkeypatch, events, owner, name):
    function = getattr(owner, name)

    def call_function(*arguments):
        events.append(name)
        result = function(*arguments)
        events.append(f"end of {name}")
        return result

    monkeypatch.setattr(owner, name, call_function)


def count_nested_calls(events, outer, inner):
    """Return the number of calls of `inner` in each call of `outer`."""
    names = np.array(events)
    counts = np.cumsum(names == inner)
    return counts[names == f"end of {outer}"] - counts[names == outer]


@pytest.mark.parametrize(
    ("module", "name"),
    [
        (model_comparison, "compare_auc"),
        (promotion, "list_majority_findings"),
        (member_agreement, "estimate_member_auc"),
        (evaluator, "compute_metrics"),
    ],
)
def test_long_computation_runs_only_in_tasks(monkeypatch, module, name):
    record_calls(monkeypatch, events := [], harness, "run_task")
    record_calls(monkeypatch, events, module, name)
    system = harness.System(ROW_COUNTS)
    assert run_job(system).is_promoted and run_job(system).is_promoted
    assert count_nested_calls(events, "run_task", name).sum() == events.count(name) > 0


def test_large_table_is_read_and_scored_in_steps(monkeypatch):
    def encode_large_chunks(features, labels):
        """Return 65 chunks of 1 MiB in each part. Zstandard ignores the padding."""
        return [
            chunk + bytes(1 << 20)
            for part in (Part.UNLABELLED, Part.REPORT)
            for index, rows in enumerate(np.array_split(np.arange(len(labels)), 65))
            for chunk in encode_holdout_chunks(features, labels, part, rows, index)
        ]

    monkeypatch.setattr("tests.rounds.promotions.encode_holdout_chunks", encode_large_chunks)
    events = []
    for owner, name in [
        (Coordinator, "advance_state"),
        (RecordReader, "read_chunk"),
        (WorkerStateMachine, "handle_coordinator_message"),
        (evaluator, "decode_part"),
        (evaluator, "compute_precise_scores"),
    ]:
        record_calls(monkeypatch, events, owner, name)
    run_job(system := harness.System(ROW_COUNTS), rounds=1)
    metrics = system.list_records()[-1].metrics
    assert (sum(metrics.positive_histogram), sum(metrics.negative_histogram)) == (50, 200)
    assert 0 < count_nested_calls(events, "advance_state", "read_chunk").max() <= 48
    for name in "decode_part", "compute_precise_scores":
        assert 0 < count_nested_calls(events, "handle_coordinator_message", name).max() <= 32


# A replica rarely runs a full garbage collection, so its large objects must be in no cycle.


@pytest.fixture
def list_garbage():
    """Return a function that lists the package's types that only a collection would free."""

    def list_types():
        gc.collect()
        types = set(map(type, gc.garbage))
        return sorted(item.__name__ for item in types if item.__module__.startswith("fedauc."))

    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    yield list_types
    gc.set_debug(0)
    gc.garbage.clear()


def test_finished_jobs_leave_no_cycle(list_garbage):
    system = System()
    for _ in range(3):
        system.start_job(rounds=2)
        system.send_updates()
        system.send_updates()
    assert len(system.list_records()) == 6
    assert list_garbage() == []


def test_ended_epochs_leave_no_cycle(list_garbage):
    system = System()
    system.start_job(rounds=9)
    for _ in range(3):
        system.send_updates([0, 1])
        for peer in system.peers.values():
            peer.roles.stop_helper()
        system.run_until_idle(0.2)
        system.send_updates()
    assert len({update.helper_key for update in system.members[0].updates}) == 4
    assert list_garbage() == []
