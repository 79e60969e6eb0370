"""Every request under every role, and the audit trail, on a running cluster."""

import asyncio
import json
from contextlib import closing
from datetime import UTC, datetime
from typing import get_args

import msgspec
import pytest

from fedauc.api import Cluster, FedaucError, JobSpec
from fedauc.client.operator.connection import ClusterConnection
from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.deployment.config import load_operator_config
from fedauc.evaluation.layout import EvaluationSettings
from fedauc.pki.certificates import Credentials
from fedauc.pki.identity import Enrollment
from fedauc.protocol import generation_messages
from fedauc.protocol import operator_messages as api
from fedauc.protocol.operator_errors import RequestError
from tests.coordinator.live_cluster import TIMEOUT_SECONDS, run_cluster
from tests.support import wait_until

SPEC = FeatureSpec((NumericFeature("amount", (0.0, 1.0), (0.0, 1.0)),))
EVERYONE = {"operator", "analyst", "auditor"}


def list_job_requests(promote):
    spec = JobSpec(promote=promote)
    submission = api.SubmitJob("request", spec, SPEC, b"", [b"absent"])
    announcement, staging = api.AnnounceJob("attempt", spec, SPEC), api.StageJob(submission, "0")
    return [announcement, api.PrepareJob(submission), staging, submission]


PERMITTED_ROLES = [
    *((request, {"operator"}) for request in list_job_requests(promote=True)),
    *((request, {"operator", "analyst"}) for request in list_job_requests(promote=False)),
    (api.ListChunks("default"), {"operator", "analyst"}),
    (api.PutChunk(b"chunk"), {"operator", "analyst"}),
    (api.SubmitEvaluation(EvaluationSettings(version=999), "attempt"), {"operator", "analyst"}),
    (api.GetEvaluation(1), EVERYONE),
    (api.SubmitStagedJob("default", "attempt", "request"), {"operator", "analyst"}),
    (api.GetStagedJob("default"), EVERYONE),
    (api.CancelJob(1), {"operator"}),
    (api.Enroll([]), {"operator", "analyst"}),
    (api.Enroll([Enrollment("new_bank", 1, None)]), {"operator"}),
    (api.Revoke([12345]), {"operator"}),
    (api.PromoteVersion(1, "attempt"), {"operator"}),
    (api.EraseTables(1.0), {"operator"}),
    (api.SetRetention(90.0), {"operator"}),
    (api.GetErasure(), EVERYONE),
    (api.ListRenewals(), {"operator"}),
    (api.PutRenewals({}), {"operator"}),
    (api.GetRecords(1), {"operator", "auditor"}),
    (api.ListAuditEvents(), {"operator", "auditor"}),
    (api.GetStatus(), EVERYONE),
    (api.GetAppliedIndex(), EVERYONE),
    (api.GetKeys(), EVERYONE),
    (api.ListMembers(), EVERYONE),
    (api.ListJobs(), EVERYONE),
    (api.ListModels(), EVERYONE),
    (api.GetProgress(1, 0), EVERYONE),
    (api.GetModel(1), EVERYONE),
    (api.GetJobReport(1), EVERYONE),
    (api.GetPromotedVersion(), EVERYONE),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("roles")) as cluster:
        cluster.client.wait_for_job(cluster.submit_job(rounds=1).job_id)
        for role in EVERYONE:
            run_command(cluster, "enroll", cluster.directory, "alice", "--role", role)
        yield cluster


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def get_directory(cluster, role):
    return cluster.directory / f"{role}s" / "alice"


def test_each_request_type_has_its_permitted_roles_listed():
    # A `RepeatCall` becomes a request of its own connection, before the check of the role.
    expected = set(get_args(api.OperatorRequest)) - {api.RepeatCall}
    assert {type(request) for request, _ in PERMITTED_ROLES} == expected


@pytest.mark.parametrize("role", sorted(EVERYONE))
def test_replicas_refuse_exactly_the_requests_that_the_role_lacks(cluster, role):
    async def list_refused_requests():
        refused, config = [], load_operator_config(get_directory(cluster, role))
        with closing(ClusterConnection(config, TIMEOUT_SECONDS)) as connection:
            for request, _ in PERMITTED_ROLES:
                try:
                    await connection.call_leader(request, msgspec.Raw)
                except RequestError as error:
                    refused += [request] * (f"is refused for {role} 'alice'" in str(error))
        return refused

    event_count = len(cluster.client.list_audit_events())
    expected = [request for request, roles in PERMITTED_ROLES if role not in roles]
    assert asyncio.run(list_refused_requests()) == expected
    actions = [event.action for event in cluster.client.list_audit_events()[event_count:]]
    expected_actions = ["enroll", "revoke", "promote", "erase", "set retention"]
    read_actions = ["read tables"] * (role != "analyst")
    assert actions == (expected_actions if role == "operator" else []) + read_actions


@pytest.mark.parametrize("role", ["analyst", "auditor"])
def test_no_lesser_role_can_change_or_copy_a_replica(cluster, role):
    config = load_operator_config(get_directory(cluster, role))
    requests = [
        generation_messages.GetReport(),
        generation_messages.CheckArchive(b"", str(cluster.directory / "archive"), True),
        generation_messages.PrepareGeneration(b"", None, "", []),
        generation_messages.ProposeGeneration(b"", config.get_generation()),
        generation_messages.RequireRevocations(b"", api.Revoke([1])),
        generation_messages.FetchEntries(b""),
    ]
    assert set(map(type, requests)) == set(get_args(generation_messages.GenerationRequest))

    async def send_requests():
        with closing(
            GenerationConnection(config, 0, config.get_addresses()[0], [""])
        ) as connection:
            for request in requests:
                with pytest.raises(FedaucError, match=f"{role} .?alice.? (is not an|may copy)"):
                    await connection.call_replica(request, msgspec.Raw)

    asyncio.run(send_requests())


def test_analyst_runs_trials_and_an_auditor_reads_who_made_each_change(cluster):
    run_command(cluster, "enroll", cluster.directory, "bob", "--role", "analyst")
    start_time, directory = datetime.now(UTC), cluster.directory / "analysts" / "bob"
    settings = {"holdout": cluster.holdout, "connect_timeout_seconds": 0}
    with Cluster(directory, TIMEOUT_SECONDS) as analyst:
        with pytest.raises(FedaucError, match="submit a job with promote = false"):
            analyst.submit_job(JobSpec(**settings))
        first, second = (
            analyst.submit_job(JobSpec(promote=False, rounds=round_count, **settings)).job_id
            for round_count in (100_000, 1)
        )
        other_analyst = Cluster(get_directory(cluster, "analyst"), TIMEOUT_SECONDS)
        with other_analyst, pytest.raises(FedaucError, match="cancel its own jobs"):
            other_analyst.cancel_job(first)
        assert analyst.cancel_job(first).reason == "cancelled by analyst bob"
        job = analyst.wait_for_job(second)
    assert (job.author.name, job.promotion.is_promoted) == ("bob", False)
    cluster.client.promote_version(job.last_version, force=True)
    run_command(cluster, "revoke", cluster.directory, "bob", "--role", "analyst")
    wait_until(lambda: cluster.is_revoked(Credentials(directory)))

    command = "audit", "--operator", get_directory(cluster, "auditor")
    events = json.loads(run_command(cluster, *command, "--json", "--since", start_time.isoformat()))
    assert [(e["role"], e["name"][:9], e["action"], e["subjects"][0]) for e in events] == [
        ("analyst", "bob", "submit trial", f"job {first}"),
        ("analyst", "bob", "submit trial", f"job {second}"),
        ("analyst", "bob", "cancel", f"job {first}"),
        ("operator", "admin", "promote", f"version {job.last_version}"),
        ("operator", "authority", "revoke", "analyst bob"),
    ]
    assert events[0]["serial"] == Credentials(directory).identity.serial
    assert "enroll" in run_command(cluster, *command, "--since", "2020-01-01")
