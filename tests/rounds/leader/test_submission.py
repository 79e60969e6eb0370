"""A replica runs a job's PyTorch module only if it lists it, and in the job's revision."""

from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import asdict

from fedauc.algorithms.allowed_modules import restrict_modules
from fedauc.algorithms.factory import add_module_signature, create_model
from fedauc.algorithms.model import ModelError, ModelSettings
from fedauc.client.jobs.submission import resolve_warm_start
from fedauc.client.model_file import TrainedModel, load_model, save_model
from fedauc.coordinator.workers import worker
from fedauc.deployment.config import ReplicaConfig, WorkerHostConfig
from fedauc.protocol.job import JobSpec
from fedauc.rounds.state.records import JobAborted, JobStarted, encode_record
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


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("allowed_modules", [[], ["other:factory"], [MODULE]])
def test_new_leader_runs_only_a_listed_module(system, monkeypatch, allowed_modules, is_queued):
    if is_queued:
        system.queue_job(rounds=3)
        system.log.propose_entry(encode_record(JobAborted(1, "cancelled", "")))
        system.log.commit_entries()
    add_module_signature.cache_clear()
    monkeypatch.setattr(torch_network, "create_network", factory := Mock(wraps=Network))
    with restrict_modules(allowed_modules):
        system.restart()
    job = system.coordinator.state.get_job(1 + is_queued)
    expected = (True, "running") if MODULE in allowed_modules else (False, "failed")
    assert (factory.called, job.state) == expected
    assert ("allowed_modules" in repr(job)) == (job.state == "failed")


@pytest.mark.parametrize("config_type", [ReplicaConfig, WorkerHostConfig])
def test_worker_process_is_restricted_to_its_replicas_modules(monkeypatch, config_type):
    def run_service(coroutine):
        coroutine.close()
        create_model(ModelSettings(module=MODULE), 2)

    monkeypatch.setattr(worker, "run_service", run_service)
    with pytest.raises(ModelError, match="allowed_modules"):
        worker.run_worker(Mock(spec=config_type, allowed_modules=["other:factory"]), None, None, 0)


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
