import pytest

from testing.deterministic.mutations import MUTATIONS
from testing.deterministic.schedule import run_schedule
from testing.deterministic.scheduler import ViolationError

MAX_MUTATION_SEED_COUNT = 2000


@pytest.mark.parametrize("first_seed", range(0, 80, 10))
@pytest.mark.parametrize("workload_name", ["log", "system"])
def test_schedules_have_no_violation(workload_name, first_seed):
    for seed in range(first_seed, first_seed + 10):
        assert run_schedule(seed, workload_name).counts["committed entry"] > 0, f"seed {seed}"


@pytest.mark.parametrize("workload_name", ["log", "system", "training"])
def test_seed_reproduces_the_schedule(workload_name):
    assert run_schedule(1, workload_name) == run_schedule(1, workload_name)
    assert run_schedule(1, workload_name) != run_schedule(3, workload_name)


def test_removal_of_crash_vectors_is_detected():
    # Very few schedules reach a forgotten vote. If the seeds' schedules change, search again:
    # python -m benchmarks.faults.deterministic_simulation --mutation no-crash-vectors
    run_schedule(40857, "log")
    with MUTATIONS["no-crash-vectors"].patch_method(), pytest.raises(ViolationError, match="lacks"):
        run_schedule(40857, "log")


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("no-fsync", "durable copies"),
        ("acknowledge-before-fsync", "durable copies"),
        ("no-recovery-rule", "lacks committed entry"),
        ("truncate-at-damage", "lacks committed entry"),
        ("no-handover", "liveness: a commit"),
        ("no-deduplication", "the log lists it"),  # Its stale mask keeps the copy out of the sum.
        ("no-linearizable-read", "linearizable-read"),
        ("no-leadership-confirmation", "a read saw entry"),
        ("no-member-quorum", "member-quorum"),
        ("double-sum", "aggregate"),
        ("resent-masked-payload", "a payload and its mask"),
        ("noise-seed-to-leader", "noise seed"),
        ("small-groups-at-helper", "under 512 rows"),
        ("second-opening", "opened an update twice"),
        ("no-range-check", "did not sum exactly"),
        ("update-of-old-epoch", "refuses an honest update"),
        ("no-helper-replacement", "liveness"),
        ("read-confirmed-by-host", "linearizable-read"),
        ("incomplete-host-sum", "did not sum exactly"),
        ("wrong-pool-tag", "score-pool"),
        ("no-promotion-order", "model-file-order"),
        ("promotion-before-read", "model-file-order"),
        ("no-model-file-repair", "model-file-convergence"),
        ("repeated-promotion", "promotion-read"),
        ("job-overrides-operator", "model-file-origin"),
        ("promotion-without-comparison", "promotion-evidence"),
    ],
)
def test_mutation_is_detected(name, expected_message):
    mutation = MUTATIONS[name]
    with mutation.patch_method():
        for seed in range(MAX_MUTATION_SEED_COUNT):
            try:
                run_schedule(seed, mutation.workload_name)
            except ViolationError as error:
                if expected_message in str(error):
                    return
    pytest.fail(f"{MAX_MUTATION_SEED_COUNT} schedules did not detect {name}")
