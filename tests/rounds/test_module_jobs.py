"""A replica runs a job's PyTorch module only if it lists it, and in the job's revision."""

import asyncio
from unittest.mock import Mock

import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.coordinator.worker import Worker
from fedauc.deployment.config import ReplicaConfig
from tests.client import test_modules
from tests.client.test_modules import MODULE, Network
from tests.rounds import harness


@pytest.fixture
def system(monkeypatch):
    monkeypatch.setattr(harness, "ModelSettings", lambda **_: ModelSettings(module=MODULE))
    system = harness.System()
    system.start_job(rounds=3)
    system.send_updates()
    return system


@pytest.mark.parametrize("allowed_modules", [[], ["other:factory"], [MODULE]])
def test_new_leader_runs_only_a_listed_module(system, monkeypatch, allowed_modules):
    async def create_engine():
        return Worker(Mock(spec=ReplicaConfig, allowed_modules=allowed_modules))._ingest._engine

    monkeypatch.setattr(test_modules, "create_network", factory := Mock(wraps=Network))
    system.engine = asyncio.run(create_engine())
    system.restart()
    job = system.coordinator.state.jobs[-1]
    expected = (True, "running") if MODULE in allowed_modules else (False, "failed")
    assert (factory.called, job.state) == expected
    assert ("allowed_modules" in repr(job)) == (job.state == "failed")
