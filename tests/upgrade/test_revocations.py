"""Earlier releases' certificates stay valid, and their revocations stay in force."""

import shutil
from functools import partial

import pytest

from fedauc.api import Cluster
from fedauc.cli.revoke import revoke_identity
from fedauc.client.operator.key_changes import fetch_allowlist
from fedauc.deployment.config import load_operator_config
from fedauc.deployment.roster import load_roster
from fedauc.pki.authority import CertificateError
from fedauc.pki.certificates import Credentials
from testing.credentials import copy_credentials, enroll_copy, is_refused_as_revoked
from tests.support import wait_until
from tests.upgrade import support


def wait_for_refusals(deployment, credentials, is_expected):
    addresses = list(enumerate(load_operator_config(deployment / "operator").replicas))
    is_refused = partial(is_refused_as_revoked, credentials)
    wait_until(lambda: {is_refused(*item) for item in addresses} == {is_expected})


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_old_certificate_is_renewed_replaced_and_revoked(release, tmp_path):
    deployment = support.extract_fixture(release, tmp_path) / "deployment"
    with support.run_fixture(tmp_path):
        lost_name, stolen_name = list(load_roster(deployment / "operator").members)[-2:]
        certificates = []
        for name in (lost_name, stolen_name):
            old = copy_credentials(deployment / "members" / name, tmp_path)
            certificates += [old, renewed := enroll_copy(deployment, "member", name)]
            assert renewed.get_pem_files().key == old.get_pem_files().key
        for credentials in certificates:
            wait_for_refusals(deployment, credentials, False)
        revoke_identity(deployment, stolen_name)
        for name, directory in [(lost_name, tmp_path / "new"), (stolen_name, tmp_path / "other")]:
            wait_for_refusals(deployment, enroll_copy(deployment, "member", name, directory), False)
        for credentials in certificates:
            wait_for_refusals(deployment, credentials, True)


@pytest.mark.parametrize("has_replica_files", [True, False])
def test_revocations_of_0_4_0_cover_their_keys_and_offline_renewals(tmp_path, has_replica_files):
    deployment = support.extract_fixture("0.4.0", tmp_path) / "deployment"
    # The revoked machines missed their revocations, and the authority missed another operator's.
    patterns = ["revoked/*", "deployment/operator"]
    for pattern in patterns + ([] if has_replica_files else ["deployment/replicas/*"]):
        for directory in tmp_path.glob(pattern):
            (directory / "revocations.json").unlink(missing_ok=True)
    files = {path: path.read_bytes() for path in tmp_path.rglob("revocations.json")}
    revoked_directories = list((tmp_path / "revoked").iterdir())
    assert len(revoked_directories) == 4
    with support.run_fixture(tmp_path):
        for directory in revoked_directories:
            wait_for_refusals(deployment, Credentials(directory), True)
        renewed = enroll_copy(deployment, "operator", "former_operator")
        shutil.copy(tmp_path / "revoked/operator-former_operator/key.pem", renewed.directory)
        wait_for_refusals(deployment, renewed, True)
        allowlist = wait_until(lambda: fetch_allowlist(deployment / "operator"))
        rekeyed = enroll_copy(deployment, "operator", "former_operator", None, allowlist)
        with Cluster(rekeyed.directory, support.TIMEOUT_SECONDS) as client:
            assert len(client.list_jobs()) == 3
        wait_for_refusals(deployment, enroll_copy(deployment, "member", "former_bank"), False)
    assert files == {path: path.read_bytes() for path in files}


def test_old_and_new_parties_refuse_the_replica_key_that_0_4_0_revoked(tmp_path):
    deployment = support.extract_fixture("0.4.0", tmp_path) / "deployment"
    revoked = Credentials(tmp_path / "revoked/replica-2")
    renewed = enroll_copy(deployment, "replica", "2")
    parties = [
        *map(Credentials, [*deployment.glob("members/*"), *deployment.glob("replicas/*")]),
        load_operator_config(deployment / "operator").credentials,
        *(enroll_copy(deployment, role, "0.new") for role in ("member", "operator", "worker")),
    ]
    for party in parties:
        assert party.verify_key(b"key", renewed.sign_key(b"key")) == 2
        with pytest.raises(CertificateError, match="is revoked"):
            party.verify_key(b"key", revoked.sign_key(b"key"))
