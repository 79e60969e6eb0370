from fedauc.protocol.member_messages import WorkerHost, encode_message
from fedauc.rounds.messages.worker_messages import LoadJob
from fedauc.rounds.state.records import JobStarted
from tests.rounds.harness import System


def test_no_message_to_a_worker_host_has_a_held_out_row():
    system, messages = System(), []
    host = system.create_worker(2)
    system.workers.append(host)
    handle_message = host.handle_coordinator_message
    host.handle_coordinator_message = lambda item: (messages.append(item), handle_message(item))
    system.coordinator.add_worker_host(2, WorkerHost("host", 7, "127.0.0.1", 1, 1))
    system.start_job(rounds=2)
    system.send_updates()
    probe_rows = system.list_records(JobStarted)[0].plan.probe_rows
    data = b"".join(map(encode_message, messages))
    assert any(isinstance(message, LoadJob) for message in messages)
    assert probe_rows and not any(
        probe_rows[start : start + 16] in data for start in range(0, len(probe_rows), 16)
    )
