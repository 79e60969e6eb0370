"""The operator's commands name a job that waits for members, and those members."""

import json

import pytest

from fedauc.deployment.provisioning import enroll_members
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

ABSENT_MEMBERS = [f"absent_{index}" for index in range(5)]


@pytest.fixture(scope="module")
def trained_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("waiting_jobs")) as cluster:
        cluster.client.wait_for_job(cluster.submit_job(rounds=1, quorum_fraction=1).job_id)
        enroll_members(cluster.directory, [(name, (10, 10)) for name in ABSENT_MEMBERS])
        cluster.client.publish_roster()
        yield cluster


@pytest.fixture
def cluster(trained_cluster):
    yield trained_cluster
    for job in reversed(trained_cluster.client.list_jobs()):
        if not job.has_ended:
            trained_cluster.client.cancel_job(job.job_id)


def wait_for_absent_members(cluster, job_id):
    def has_no_quorum():
        status = cluster.client.get_job_status(job_id)
        return "no quorum" in status.waiting_reason and status.missing_members == ABSENT_MEMBERS

    wait_until(has_no_quorum)


@pytest.mark.parametrize("kind", ["job", "job_with_a_queue", "evaluation"])
def test_status_gives_the_reason_of_a_running_job_once(cluster, kind):
    job = cluster.client.submit_evaluation(1) if kind == "evaluation" else cluster.submit_job()
    if kind == "job_with_a_queue":
        cluster.submit_job()
    wait_for_absent_members(cluster, job.job_id)
    text = cluster.run_command("status").stdout
    assert text.count(f"job {job.job_id} ({job.name}) running") == 1
    assert text.count("no quorum") == 1 and f"missing: {', '.join(ABSENT_MEMBERS)}" in text
    (status,) = json.loads(cluster.run_command("status", "--json").stdout)["running_jobs"]
    assert (status["job"]["job_id"], status["missing_members"]) == (job.job_id, ABSENT_MEMBERS)


def test_report_has_no_overdue_member_as_pending(cluster):
    job = cluster.submit_job()
    wait_for_absent_members(cluster, job.job_id)
    members = cluster.client.get_job_report(job.job_id).members
    assert [member.name for member in members if member.status == "missing"] == ABSENT_MEMBERS
    assert sum(member.status == "pending" for member in members) == 8
    assert "absent_0 is missing from the open round" in cluster.run_command("job", "report").stdout
