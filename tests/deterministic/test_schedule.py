from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.rounds.state.records import RoundRepeated
from testing.deterministic.mutations import MUTATIONS
from testing.deterministic.schedule import run_schedule
from testing.deterministic.scheduler import ViolationError

MAX_MUTATION_SEED_COUNT = 2000


@pytest.mark.parametrize("first_seed", range(0, 80, 10))
@pytest.mark.parametrize("workload_name", ["log", "files", "generations", "system"])
def test_schedules_have_no_violation(workload_name, first_seed):
    for seed in range(first_seed, first_seed + 10):
        assert run_schedule(seed, workload_name).counts["committed entry"] > 0, f"seed {seed}"


@pytest.mark.parametrize("seed", range(20))
def test_file_faults_in_a_later_generation_cause_no_violation(seed):
    assert run_schedule(seed, "generation-files").counts["committed entry"] > 0


@pytest.mark.parametrize("first_seed", [0, 4])
@pytest.mark.parametrize("workload_name", ["models", "generation-models"])
def test_each_named_model_keeps_the_promises(workload_name, first_seed):
    results = [run_schedule(seed, workload_name) for seed in range(first_seed, first_seed + 4)]
    for name in "concurrent job", "queued job", "overtaken trial":
        assert any(result.counts[name] for result in results), name


@pytest.mark.parametrize("first_seed", range(0, 20, 5))
def test_jobs_run_through_changes_of_generation(first_seed):
    results = [run_schedule(seed, "generation-jobs") for seed in range(first_seed, first_seed + 5)]
    assert all(result.counts["job finished"] for result in results)
    assert any(result.counts["member joins a generation"] for result in results)


@pytest.mark.parametrize("first_seed", [0, 5])
def test_overtaking_role_messages_and_a_slow_archive_stall_no_job(first_seed):
    results = [run_schedule(seed, "overtaking") for seed in range(first_seed, first_seed + 5)]
    assert all(result.counts["job finished"] for result in results)
    assert all(result.counts["reconnection of a role link"] for result in results)


@pytest.mark.parametrize(
    "workload_name", ["log", "generations", "generation-jobs", "system", "training"]
)
def test_seed_reproduces_the_schedule(workload_name):
    assert run_schedule(1, workload_name) == run_schedule(1, workload_name)
    assert run_schedule(1, workload_name) != run_schedule(3, workload_name)


@pytest.mark.parametrize("first_seed", range(0, 16, 4))
def test_boosting_stages_survive_faults(first_seed, monkeypatch):
    """The limits are lowered so that these small models, too, are evaluated in several steps.

    Any change of the round timer moves the faults, so further seeds run until one hits the stage.
    """
    monkeypatch.setattr("fedauc.rounds.leader.training_driver.MAX_STEP_INCREMENT_BYTES", 500)
    monkeypatch.setattr("fedauc.training.contract.incremental_scores.PART_RULE_COUNT", 3)
    seeds = range(first_seed, first_seed + 4)
    counts = sum((run_schedule(seed, "boosting").counts for seed in seeds), Counter())
    for seed in range(first_seed + 16, first_seed + 32):
        if not counts["boosting round of a new leader or helper"]:
            counts.update(run_schedule(seed, "boosting").counts)
    assert counts["version with rules"] and counts["boosting round of a new leader or helper"]


@pytest.fixture
def frequent_closed_sums(monkeypatch):
    monkeypatch.setattr("fedauc.training.leader.expected_rows.MIN_ESTIMATED_ROW_SHARE", 30)
    monkeypatch.setattr("fedauc.training.leader.expected_rows.MIN_ROW_SHARE", 0.99)


@pytest.mark.usefixtures("frequent_closed_sums")
def test_repeated_rounds_have_no_violation(monkeypatch):
    monkeypatch.setattr(
        "fedauc.rounds.leader.training_driver.RoundRepeated", spy := Mock(wraps=RoundRepeated)
    )
    for seed in range(16):
        run_schedule(seed, "training")
    assert spy.called


@pytest.mark.usefixtures("frequent_closed_sums")
@pytest.mark.parametrize(
    ("field_name", "change_value", "expected_message"),
    [
        ("pool_size", lambda size: size + 5, "changes the pool"),
        ("pool_mean_age", lambda age: age + 1, "changes the pool"),
        ("weights", lambda data: (-np.frombuffer(data, "<f4")).tobytes(), "changes the weights"),
        ("coefficients", lambda data: np.ones(len(data) // 4, "<f4").tobytes(), "no closed class"),
        ("updates", lambda updates: [*updates[:-1], updates[0]], "two updates of one member"),
    ],
)
def test_false_attempt_is_detected(monkeypatch, field_name, change_value, expected_message):
    def change_field(struct):
        return replace(struct, **{field_name: change_value(getattr(struct, field_name))})

    def create_false_record(attempt):
        if field_name == "updates":
            return RoundRepeated(change_field(attempt))
        return RoundRepeated(replace(attempt, snapshot=change_field(attempt.snapshot)))

    monkeypatch.setattr("fedauc.rounds.leader.training_driver.RoundRepeated", create_false_record)
    with pytest.raises(ViolationError, match=expected_message):
        for seed in range(16):
            run_schedule(seed, "training")


def test_removal_of_crash_vectors_is_detected():
    # Very few schedules reach a forgotten vote. If the seeds' schedules change, search again:
    # python -m benchmarks.faults.deterministic_simulation --mutation no-crash-vectors
    run_schedule(40857, "log")
    with MUTATIONS["no-crash-vectors"].patch_method(), pytest.raises(ViolationError, match="lacks"):
        run_schedule(40857, "log")


@pytest.mark.parametrize(
    ("name", "expected_message", "first_seed"),
    [
        ("model-for-outsider", "isolation", 1),
        ("shared-helper-epoch", "liveness", 0),
        ("trial-before-daily-job", "version-chain", 1),
        ("stored-proposal", "contradicts the digest", 0),
        ("published-proposal", "contradicts the digest", 0),
        ("proposal-of-old-epoch", "update-base", 182),
        ("one-accepted-update", "last two updates", 15),
        ("no-fsync", "durable copies", 0),
        ("acknowledge-before-fsync", "durable copies", 0),
        ("no-recovery-rule", "lacks committed entry", 7),
        ("truncate-at-damage", "lacks committed entry", 1333),
        ("forgotten-repair", "reports recovery without entry", 1),
        ("no-entry-chain", "committed in terms", 71),
        ("no-handover", "liveness: a commit", 9),
        ("no-deduplication", "the log lists it", 0),
        ("no-linearizable-read", "linearizable-read", 8),
        ("no-leadership-confirmation", "a read saw entry", 40),
        ("no-member-quorum", "member-quorum", 0),
        ("double-sum", "aggregate", 0),
        ("resent-masked-payload", "a payload and its mask", 2),
        ("noise-seed-to-leader", "noise seed", 0),
        ("small-groups-at-helper", "under 512 rows", 44),
        ("second-opening", "opened an update twice", 0),
        ("early-keys-dropped", "liveness: the last job", 40),
        ("no-range-check", "did not sum exactly", 40),
        ("update-of-old-epoch", "refuses an honest update", 13),
        ("no-helper-replacement", "liveness", 6),
        ("read-confirmed-by-host", "linearizable-read", 12),
        ("incomplete-host-sum", "did not sum exactly", 12),
        ("wrong-pool-tag", "score-pool", 0),
        ("no-promotion-order", "model-file-order", 81),
        ("promotion-before-read", "model-file-order", 9),
        ("no-model-file-repair", "model-file-convergence", 12),
        ("repeated-promotion", "promotion-read", 0),
        ("job-overrides-operator", "model-file-origin", 0),
        ("promotion-without-comparison", "promotion-evidence", 0),
    ],
)
def test_mutation_is_detected(name, expected_message, first_seed):
    """`first_seed` only saves the search, as long as its schedule still detects the mutation.

    Few random schedules detect `no-crash-vectors` and `truncate-at-damage`, so
    tests/replication/consensus/test_recovery.py also has a scripted schedule for each.
    tests/replication/generations/test_rules.py has one for each of `GENERATION_MUTATIONS`, and
    tests/rounds/leader/test_proposals.py for `unchecked-proposal`.
    """
    mutation = MUTATIONS[name]
    with mutation.patch_method():
        for seed in dict.fromkeys([first_seed, *range(MAX_MUTATION_SEED_COUNT)]):
            try:
                run_schedule(seed, mutation.workload_name)
            except ViolationError as error:
                if expected_message in str(error):
                    print(f"seed {seed} detects {name}")  # `pytest -rP` shows it.
                    return
    pytest.fail(f"{MAX_MUTATION_SEED_COUNT} schedules did not detect {name}")
