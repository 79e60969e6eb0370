"""Bounds on the rounds, messages and bytes of small jobs, so that a regression needs no timing."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.rounds.harness import ManualMember, Peer, System
from tests.training.support import create_consortium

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
