"""See journal/enroll-fetch-limits.md."""

import asyncio
from contextlib import suppress
from datetime import timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from typer.testing import CliRunner

from fedauc.cli.enroll import enroll_identity
from fedauc.cli.main import app
from fedauc.client.connection import ClusterConnection
from fedauc.deployment.provisioning import Applicant, enroll_applicants
from fedauc.deployment.roster import mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.revocation_list import read_serials
from tests.cli import test_revocation_fetch
from tests.cli.test_revocation_fetch import enroll_and_revoke
from tests.coordinator.live_cluster import run_cluster
from tests.deployment.test_outdated_roster import enroll_replica

cluster, deployment = test_revocation_fetch.cluster, test_revocation_fetch.deployment
extend_fetch_timeout = test_revocation_fetch.extend_fetch_timeout


def test_revoked_key_is_not_certified_under_a_new_name(deployment):
    key_data = enroll_and_revoke(deployment, "carol").get_pem_files().key
    key = serialization.load_pem_private_key(key_data, None)
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    request = builder.sign(key, None if isinstance(key, Ed25519PrivateKey) else hashes.SHA256())
    path, output = deployment / "request.pem", deployment / "output"
    path.write_bytes(request.public_bytes(serialization.Encoding.PEM))
    with suppress(FedaucError):
        enroll_identity(deployment, "carol2", role="operator", request=path, output=output)
    assert not (output / "certificate.pem").exists()


def test_unchanged_key_is_not_reported_as_new(deployment, capsys):
    credentials = enroll_and_revoke(deployment, "dave")
    roster = (path := deployment / "operator" / "roster.json").read_bytes()
    enroll_identity(deployment, "dave", role="operator")
    key = credentials.get_pem_files().key
    path.write_bytes(roster)
    capsys.readouterr()
    enroll_identity(deployment, "dave", role="operator")
    assert ("new key" in capsys.readouterr().out) == (credentials.get_pem_files().key != key)


def test_enroll_rebuilds_a_damaged_list(tmp_path):
    with run_cluster(tmp_path) as cluster:
        cluster.run_command("revoke", cluster.directory, "member_0000").check_returncode()
        expected_serials = read_serials(cluster.directory / "operator")
        (cluster.directory / "operator" / "revocations.json").write_text("[12")
        arguments = ["enroll", str(cluster.directory), "admin", "--role=operator"]
        assert CliRunner().invoke(app, arguments).exit_code == 0
    assert read_serials(cluster.directory / "operator") == expected_serials


def test_only_replica_can_be_revoked_after_an_unused_output_and_a_renewal(tmp_path):
    with run_cluster(tmp_path, replica_count=1) as cluster:
        enroll_replica(cluster.directory, "0", tmp_path / "unused")
        mark_revoked(cluster.directory / "operator", "replica", "0")
        enroll_applicants(cluster.directory, [Applicant("operator", "admin")])
        result = cluster.run_command("revoke", cluster.directory, "0", "--role=replica")
    assert result.returncode == 0, result.stderr


def test_replica_outside_its_validity_period_reports_a_revocation(tmp_path, monkeypatch):
    """A wrong clock at `enroll` has the same effect on the handshake and on the liveness check."""

    async def fetch_status_with_delay(connection, replica_id):
        await asyncio.sleep(0.3)  # The first liveness check of an expired peer is after 0.1 s.
        return await fetch_status(connection, replica_id)

    fetch_status = ClusterConnection.fetch_status
    with run_cluster(tmp_path, replica_count=1) as cluster:
        credentials = enroll_and_revoke(cluster.directory, "bob")
        revoked_key, lifetime = credentials.get_pem_files().key, timedelta(minutes=-1)
        enroll_applicants(cluster.directory, [Applicant("replica", "0")], lifetime)
        monkeypatch.setattr(ClusterConnection, "fetch_status", fetch_status_with_delay)
        enroll_identity(cluster.directory, "bob", role="operator")
    assert credentials.get_pem_files().key != revoked_key
