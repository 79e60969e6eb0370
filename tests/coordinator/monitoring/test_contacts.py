"""`fedauc members`, expiry warnings and renewals, on a running cluster."""

import json
import ssl
import subprocess
import sys
import time
from base64 import b64encode
from contextlib import closing, contextmanager
from datetime import timedelta
from http.client import HTTPSConnection

import pytest

from fedauc import __version__
from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.provisioning import enroll_applicants, enroll_members
from fedauc.pki.certificates import Credentials
from testing.credentials import copy_credentials
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until

DAY_SECONDS = 86_400
MEMBER_PROGRAM = """
from fedauc.cli.main import main
from fedauc.member import renewal
from fedauc.transport import protocol_headers

renewal.CHECK_INTERVAL_SECONDS = 0.2
{}
main()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("contacts")) as cluster:
        yield cluster


@contextmanager
def run_member(cluster, name, statement=""):
    data_path = min((cluster.directory.parent / "data" / "members").iterdir())
    arguments = "member", cluster.directory / "members" / name, "--data", data_path
    command = [sys.executable, "-c", MEMBER_PROGRAM.format(statement), *arguments]
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


def get_member(cluster, name):
    return next(member for member in cluster.client.list_members() if member.name == name)


def list_warnings(cluster):
    return {item.role: item.warning for item in cluster.get_leader().certificate_expiries}


def read_expiry_metric(cluster):
    directory = cluster.directory / "operator"
    port = load_operator_config(directory).replicas[cluster.get_leader().replica_id].dashboard_port
    password = (directory / "dashboard-password").read_text().strip()
    headers = {"Authorization": f"Basic {b64encode(f'viewer:{password}'.encode()).decode()}"}
    context = ssl.create_default_context(cafile=directory / "dashboard-ca.pem")
    with closing(HTTPSConnection("127.0.0.1", port, context=context)) as connection:
        connection.request("GET", "/metrics", headers=headers)
        text = connection.getresponse().read().decode()
    return float(text.split('fedauc_first_expiry_timestamp_seconds{role="member"}')[1].split()[0])


def enroll_for_20_days(cluster, role, name):
    enroll_applicants(cluster.directory, [Applicant(role, name)], timedelta(days=20))


def run_job(cluster):
    cluster.client.wait_for_job(cluster.submit_job(rounds=1).job_id)


def test_members_shows_the_release_the_last_connection_and_the_refusal(cluster):
    enroll_members(cluster.directory, [("bank", None)])
    member = get_member(cluster, "bank")
    assert (member.release, member.last_connected_at, member.is_connected) == ("", None, False)
    assert member.expires_at == Credentials(cluster.directory / "members/bank").identity.expires_at
    statement = "protocol_headers.__version__, protocol_headers.CLIENT_PROTOCOLS = '9.0', ('x',)"
    with run_member(cluster, "bank", statement):
        assert "the member runs fedauc 9.0" in wait_until(
            lambda: get_member(cluster, "bank").refusal
        )
    assert get_member(cluster, "bank").release == "9.0"
    log_path = cluster.directory.parent / f"replica_{cluster.get_leader().replica_id}.log"
    assert log_path.read_text().count("refused member 'bank': the releases have no") == 1
    with run_member(cluster, "bank"):
        wait_until(lambda: get_member(cluster, "bank").release == __version__)
        wait_until(lambda: get_member(cluster, "bank").is_connected)
        start_time = time.time()
        members = json.loads(cluster.run_command("members", "--json").stdout)
        assert (members[0]["name"], members[0]["refusal"]) == ("bank", "")
        assert members[0]["last_connected_at"] > start_time
        assert cluster.run_command("revoke", cluster.directory, "bank").returncode == 0
        assert "is revoked" in wait_until(lambda: get_member(cluster, "bank").refusal)
    assert "revoked" in cluster.run_command("members").stdout
    assert get_member(cluster, "bank").last_connected_at > start_time


def test_submission_renews_connected_and_absent_members_and_retires_their_keys(cluster):
    for name in "absent", "present":
        enroll_for_20_days(cluster, "member", name)
    old_credentials = copy_credentials(cluster.directory / "members/present", cluster.directory)
    with run_member(cluster, "absent"):
        wait_until(lambda: get_member(cluster, "absent").renewal == "requested")
    with run_member(cluster, "present"):
        wait_until(lambda: get_member(cluster, "present").renewal == "requested")
        assert "on: absent, present; see `fedauc members`" in cluster.run_command("status").stdout
        assert read_expiry_metric(cluster) == get_member(cluster, "absent").expires_at
        run_job(cluster)
        wait_until(lambda: not get_member(cluster, "present").renewal)
        assert get_member(cluster, "present").expires_at > time.time() + 89 * DAY_SECONDS
        wait_until(lambda: cluster.is_revoked(old_credentials))
        assert "on: absent; see" in cluster.run_command("job", "report").stdout
        assert get_member(cluster, "absent").renewal == "signed"
        with run_member(cluster, "absent"):
            wait_until(lambda: not list_warnings(cluster)["member"])
            assert read_expiry_metric(cluster) > time.time() + 89 * DAY_SECONDS
            job = cluster.submit_job(rounds=100_000)
            wait_until(lambda: {"absent", "present"} <= list_reporting_members(cluster))
            cluster.client.cancel_job(job.job_id)


def test_renewal_with_an_outdated_roster_keeps_the_ceilings_of_the_log(cluster):
    roster_path = cluster.directory / "operator" / "roster.json"
    enroll_for_20_days(cluster, "member", "outdated")
    outdated_roster = roster_path.read_bytes()
    applicant = Applicant("member", "outdated", (3, 4))
    enroll_applicants(cluster.directory, [applicant], timedelta(days=20))
    run_job(cluster)
    roster_path.write_bytes(outdated_roster)
    with run_member(cluster, "outdated"):
        wait_until(lambda: get_member(cluster, "outdated").renewal)
        run_job(cluster)
        wait_until(lambda: not get_member(cluster, "outdated").renewal)
    run_job(cluster)
    members = cluster.client.get_job_report().members
    assert [item.row_ceilings for item in members if item.name == "outdated"] == [(3, 4)]


def list_reporting_members(cluster):
    return {member.name for member in cluster.client.get_job_report().members if member.row_counts}


def test_leader_warns_of_an_operator_and_of_another_replica_until_their_renewal(cluster):
    follower = str((cluster.get_leader().replica_id + 1) % 3)
    applicants = [Applicant("operator", "alice"), Applicant("replica", follower)]
    command = "status", "--operator", cluster.directory / "operators" / "alice"
    for day_count in 20, 365:
        enroll_applicants(cluster.directory, applicants, timedelta(days=day_count))
        assert cluster.run_command(*command).returncode == 0
        for item in applicants:
            text, is_due = f"on: {item.name}; run `fedauc enroll`", day_count == 20
            wait_until(lambda: (text in list_warnings(cluster)[item.role]) == is_due)  # noqa: B023
