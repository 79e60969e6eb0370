"""A replica rarely runs a full garbage collection, so its large objects must be in no cycle."""

import gc

import pytest

from tests.rounds.harness import System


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
