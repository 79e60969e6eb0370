"""No callback of a replica's or a worker's event loop does work that grows with the table."""

import numpy as np
import pytest

from fedauc.rounds.policy import promotion
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.archive import Archive
from fedauc.rounds.worker.ingest import Ingest
from fedauc.training.holdout import evaluator
from fedauc.training.holdout.chunks import Part, encode_holdout_chunks
from tests.rounds import harness
from tests.rounds.test_promotion import ROW_COUNTS, run_job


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
        (promotion, "compare_auc"),
        (promotion, "list_majority_findings"),
        (promotion, "estimate_member_auc"),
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

    monkeypatch.setattr("tests.rounds.test_promotion.encode_holdout_chunks", encode_large_chunks)
    events = []
    for owner, name in [
        (Coordinator, "advance_state"),
        (Archive, "read_chunk"),
        (Ingest, "handle_coordinator_message"),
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
