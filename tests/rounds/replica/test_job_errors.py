"""An error in a job's work fails that job with its reason, and never stops the replica."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import RequestError
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.job_leader import JobLeader
from fedauc.rounds.leader.submission import create_queue_record
from fedauc.rounds.replica import coordinator
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import JobAborted, RecordError, RetentionSet, encode_record
from fedauc.rounds.state.replicated_state import decode_state, encode_state
from tests.coordinator.support import RecordingClient
from tests.rounds.harness import System
from tests.rounds.job_steps import finish_job


def run_without_error(system):
    try:
        system.run_until_idle()
    except Exception as error:
        raise AssertionError("the error has stopped the replica") from error


def require_next_job_finishes(system):
    system.start_job(rounds=2)
    finish_job(system, range(6))
    assert system.get_status().job.state == "finished"


def test_queued_job_whose_start_exceeds_a_log_entry_fails(monkeypatch):
    system = System()
    system.start_job(rounds=2)
    system.queue_job(rounds=2, hidden_sizes=(100, 100))
    max_bytes = 2 * max(map(len, system.log.entries))
    monkeypatch.setattr(coordinator, "MAX_ENTRY_BYTES", max_bytes)
    system.coordinator.abort_job(1, "cancelled", "")
    run_without_error(system)
    job = system.coordinator.state.get_job(2)
    assert job.state == "failed" and "exceeds the limit of a log entry" in job.reason
    assert max(map(len, system.log.entries)) <= max_bytes
    require_next_job_finishes(system)


@pytest.mark.parametrize("method", ["advance_state", "handle_message", "handle_role_result"])
def test_error_in_any_step_of_a_round_fails_the_job(monkeypatch, method):
    system = System()
    system.start_job(rounds=2)
    with monkeypatch.context() as patch:
        patch.setattr(JobLeader, method, Mock(side_effect=ValueError("x" * (15 << 20))))
        for member in system.members:
            member.send_update()
        run_without_error(system)
    job = system.get_status().job
    assert job.state == "failed" and job.reason.startswith("ValueError: xxx")
    assert len(system.log.entries[-1]) < 1 << 20
    require_next_job_finishes(system)


def test_record_that_followers_cannot_decode_is_not_proposed():
    system = System()
    entry_count = len(system.log.entries)
    with pytest.raises(RecordError, match="cannot decode"):
        system.coordinator.propose_record(RetentionSet("a week"))
    assert len(system.log.entries) == entry_count


def test_log_with_an_unresolved_warm_start_of_release_0_5_0_starts_again():
    system = System()
    system.start_job(rounds=2)
    request = system.create_request(rounds=2, warm_start_version="latest")
    model = system.coordinator.get_model().state
    for record in create_queue_record(request, 2, model, 0.0), JobAborted(1, "cancelled", ""):
        system.log.propose_entry(encode_record(record))
    system.log.commit_entries()
    system.restart()
    job = system.coordinator.state.get_job(2)
    assert (job.state, job.parent_version) == ("failed", None) and '"latest"' in job.reason
    system.restart(decode_state(encode_state(system.coordinator.state)))
    for member in system.members:
        member.connect()
    require_next_job_finishes(system)


def create_submission(client, **settings):
    job = client.first_job
    return api.SubmitJob(
        "request 2",
        replace(job.spec, **settings),
        job.feature_spec,
        job.plan.probe_rows,
        job.chunk_digests,
        baseline=api.Baseline(client.state.promoted_version, error="none"),
    )


def test_unresolved_warm_start_is_refused_for_a_busy_model():
    client = RecordingClient()
    client.system.start_job(rounds=2)
    request = create_submission(client, warm_start_version="latest")
    with pytest.raises(RequestError, match="must resolve"):
        asyncio.run(client.call_leader(request, api.Submission))
    assert not client.state.queue


def test_submission_succeeds_once_its_damaged_chunk_is_repaired(monkeypatch):
    async def submit_twice():
        request = replace(create_submission(client), read_index=client.system.log.commit_index)
        with monkeypatch.context() as patch, pytest.raises(EntryUnavailableError):
            patch.setattr(RecordReader, "read_chunk", Mock(side_effect=EntryUnavailableError()))
            await client.api._execute_request(request, identity)
        results = client.api._execute_request(request, identity)
        return (await asyncio.gather(results, return_exceptions=True))[0]

    client, identity = RecordingClient(), Identity("operator", "admin", 1000, 0)
    assert isinstance(asyncio.run(submit_twice()), api.Submission)
    assert client.state.get_running_job().request_id == "request 2"
