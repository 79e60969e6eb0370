import pytest

from fedauc.rounds.state.records import RoundRepeated, decode_record
from fedauc.transport.link_rate import LinkRate
from testing.deterministic.overload import (
    UPLOAD_BYTES,
    ElectionError,
    LimitedSystem,
    run_overload_job,
)


@pytest.mark.parametrize(("seed", "megabits_per_second"), [(0, 1000), (1, 100), (2, 10), (4, 1)])
def test_job_keeps_its_leader_and_repeats_no_upload(seed, megabits_per_second):
    result = run_overload_job(seed, megabits_per_second, round_count=3)
    assert (result.election_count, result.epoch_count) == (0, 1)
    assert result.upload_ratio <= 1.2
    assert result.failover_seconds <= 3
    assert result.round_seconds > 60 / megabits_per_second  # The link does limit the job.
    # Proposals would delay the commit of a round that is so long that the job seems stalled.
    assert (result.proposal_count > 0) == (megabits_per_second > 1)


def test_large_job_loses_members_and_time_without_flow_control(monkeypatch):
    controlled = run_overload_job(2, 20, member_count=200, round_count=2)
    assert (controlled.election_count, controlled.min_participant_count) == (0, 200)
    monkeypatch.setattr(LinkRate, "get_rate", lambda rate: 1e12)
    uncontrolled = run_overload_job(2, 20, member_count=200, round_count=2)
    assert uncontrolled.min_participant_count < 180
    assert uncontrolled.round_seconds > 1.5 * controlled.round_seconds


def test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control(monkeypatch):
    """Which seeds have an election without flow control depends on every message's size."""
    with monkeypatch.context() as patch, pytest.raises(ElectionError):
        patch.setattr(LinkRate, "get_rate", lambda rate: 1e12)
        for seed in range(2, 100, 2):
            run_overload_job(seed, 2, round_count=1, raises_on_election=True)
    for controlled_seed in {2, seed}:
        assert run_overload_job(controlled_seed, 2, round_count=1).election_count == 0


def test_new_epoch_does_not_wait_for_the_uploads_of_the_previous_one():
    system = LimitedSystem(0, 50, 300)
    system.start_job(5)
    helper_id = system.wait_for_version(3)[-1].masking.helper
    system.scheduler.run_for(0.5)
    ends = [member._ends[system.leader.replica_id] for member in system.members]
    initial_bytes = sum(end.sent_bytes for end in ends)
    system.cluster.stop_replica(helper_id)
    entries = system.cluster.checker.committed
    entry_count = len(entries)
    # The round ends with a version or, if screening keeps its sum closed, with a repetition.
    system.scheduler.run_until(lambda: len(entries) > entry_count, "the round's record", 3e3)
    record = decode_record(entries[entry_count].data)
    version = record.attempt if isinstance(record, RoundRepeated) else record
    assert (version.version, len(version.updates)) == (4, 300)
    assert sum(end.sent_bytes for end in ends) - initial_bytes < 1.75 * 300 * UPLOAD_BYTES
    assert len(system.wait_for_version(4)[-1].updates) == 300
