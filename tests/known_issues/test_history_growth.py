import msgspec
import pytest

from tests.rounds.harness import System


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it keeps a summary of every job")
def test_replicated_state_does_not_grow_with_the_job_count():
    system, byte_counts = System(), []
    for job_id in range(1, 41):
        system.start_job(rounds=1)
        system.coordinator.abort_job(job_id, "cancelled", "")
        system.run_until_idle()
        byte_counts.append(len(msgspec.msgpack.encode(system.coordinator.get_model().state)))
    assert byte_counts[39] < 1.1 * byte_counts[19]
