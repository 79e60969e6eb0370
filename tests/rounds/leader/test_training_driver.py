import pytest

from fedauc.rounds.leader import training_driver
from fedauc.rounds.messages.worker_messages import Evaluate, Propose
from fedauc.rounds.worker.state_machine import WorkerStateMachine
from tests.rounds.harness import System


def run_job(max_overlapping_worker_count):
    """Return the versions, and the types of the first worker's evaluations and proposals."""
    system, message_types = System(), []
    handle_message = WorkerStateMachine.handle_coordinator_message

    def record_message(worker, message):
        if worker is system.workers[0] and isinstance(message, Evaluate | Propose):
            message_types.append(type(message))
        handle_message(worker, message)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(training_driver, "MAX_OVERLAPPING_WORKER_COUNT", max_overlapping_worker_count)
        patch.setattr(WorkerStateMachine, "handle_coordinator_message", record_message)
        system.start_job(rounds=3)
        for _ in range(3):
            system.send_updates()
    return [(item.snapshot, item.metrics) for item in system.list_records()], message_types


def test_many_workers_evaluate_the_same_version_after_its_proposal():
    (early_versions, early_types), (late_versions, late_types) = run_job(2), run_job(1)
    assert early_types == [Evaluate, Propose, Evaluate, Propose, Evaluate]
    assert late_types == [Propose, Evaluate, Propose, Evaluate, Evaluate]
    assert late_versions == early_versions and len(late_versions) == 3
