"""A replica runs a job's PyTorch module only if it lists it, and in the job's revision."""

import asyncio
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import asdict

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelError, ModelSettings
from fedauc.client.jobs.submission import resolve_warm_start
from fedauc.client.model_file import TrainedModel, load_model, save_model
from fedauc.coordinator.workers.worker import Worker
from fedauc.deployment.config import ReplicaConfig
from fedauc.protocol.job import JobSpec
from fedauc.rounds.state.records import JobStarted
from tests.client import torch_network
from tests.client.torch_network import MODULE, Network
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
        return Worker(
            Mock(spec=ReplicaConfig, allowed_modules=allowed_modules)
        )._state_machine._engine

    monkeypatch.setattr(torch_network, "create_network", factory := Mock(wraps=Network))
    system.engine = asyncio.run(create_engine())
    system.restart()
    job = system.coordinator.get_model().state.jobs[-1]
    expected = (True, "running") if MODULE in allowed_modules else (False, "failed")
    assert (factory.called, job.state) == expected
    assert ("allowed_modules" in repr(job)) == (job.state == "failed")


def test_version_and_plan_keep_their_function_in_another_revision(system, monkeypatch, tmp_path):
    def create_member_network():
        return create_model(plan.settings.model, plan.input_width)

    reader = system.coordinator.get_model().record_reader
    plan = system.engine.create_member_plan(system.list_records(JobStarted)[0].plan, 0)
    save_model(TrainedModel(**asdict(reader.read_model(1))), tmp_path / "flat")
    model, rows = load_model(tmp_path / "flat"), np.eye(plan.input_width, dtype=np.float32)
    expected = create_member_network().compute_scores(model.get_weights(), rows)
    warm_settings = resolve_warm_start(JobSpec(model=ModelSettings(module=MODULE)), model).model
    for create_network in (
        create_member_network,
        partial(model.create_network, [MODULE]),
        partial(create_model, warm_settings, plan.input_width),
    ):
        monkeypatch.setattr(
            torch_network, "create_network", partial(Network, names=("output", "hidden"))
        )
        np.testing.assert_array_equal(
            create_network().compute_scores(model.get_weights(), rows), expected
        )
        monkeypatch.setattr(torch_network, "create_network", partial(Network, activation=abs))
        with pytest.raises(ModelError, match="another revision"):
            create_network()
