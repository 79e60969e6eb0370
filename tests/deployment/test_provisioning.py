import random
import shutil
from contextlib import suppress

import pytest

from fedauc.cli.enroll import enroll_identity
from fedauc.cli.init import init_deployment
from fedauc.cli.revoke import revoke_identity
from fedauc.deployment.arguments import parse_replica_address, read_roster_file
from fedauc.deployment.config import (
    ConfigError,
    ReplicaAddress,
    load_member_config,
    load_operator_config,
    load_replica_config,
    save_config,
)
from fedauc.deployment.provisioning import (
    Applicant,
    ProvisioningError,
    create_deployment,
    enroll_applicants,
    enroll_members,
)
from fedauc.deployment.roster import RosterError, load_roster, mark_revoked
from fedauc.errors import FedaucError
from fedauc.pki.certificates import Credentials

HEADER = "name,max_fraud_rows,max_legitimate_rows\n"


@pytest.fixture
def deployment(tmp_path):
    init_deployment(tmp_path / "deployment", ["a.example", "b.example", "127.0.0.1:8000"])
    return tmp_path / "deployment"


def read_ceilings(deployment):
    roster = load_operator_config(deployment / "operator").read_roster()
    return {member.name: member.row_ceilings for member in roster}


def test_each_directory_works_after_it_is_moved(deployment, tmp_path):
    enroll_members(deployment, [("bank", (3, 4000))])
    enroll_identity(deployment, "analyst", role="operator")
    for source, load_config, role, name in [
        ("replicas/2", load_replica_config, "replica", "2"),
        ("members/bank", load_member_config, "member", "bank"),
        ("operators/analyst", load_operator_config, "operator", "analyst"),
    ]:
        config = load_config((deployment / source).rename(tmp_path / role))
        assert (config.credentials.identity.role, config.credentials.identity.name) == (role, name)
        assert config.credentials.get_client_context()
        assert config.replicas[2] == ReplicaAddress("127.0.0.1", 8000, 8001, 8002)
        assert not (config.directory / "ca-key.pem").exists()
        assert config.directory.stat().st_mode & 0o077 == 0
    assert load_operator_config(tmp_path / "operator").read_roster() == []


@pytest.mark.parametrize("seed", range(3))
def test_reused_replica_output_gets_a_new_key_and_keeps_its_settings(deployment, tmp_path, seed):
    generator, identities = random.Random(seed), {name: [] for name in "012"}
    for name in generator.choices("012", k=10):
        directory = tmp_path / name
        with suppress(ProvisioningError):
            enroll_applicants(deployment, [Applicant("replica", name, output_directory=directory)])
        config = load_replica_config(directory)
        assert config.credentials.get_client_context()
        assert config.credentials.identity.key_token not in [i.key_token for i in identities[name]]
        assert not config.credentials.is_revoked()
        assert config.allowed_modules == ["models:create"] * len(identities[name])
        identities[name].append(config.credentials.identity)
        config.allowed_modules.append("models:create")
        save_config(config)
        if generator.random() < 0.3:  # As after an interruption.
            (directory / "certificate.pem").unlink()


@pytest.mark.parametrize(("name", "has_log"), [("1", True), ("2", False)])
def test_output_keeps_the_key_of_a_started_or_other_replica(deployment, tmp_path, name, has_log):
    directory = tmp_path / "output"
    enroll_applicants(deployment, [Applicant("replica", "1", output_directory=directory)])
    key = (directory / "key.pem").read_bytes()
    if has_log:
        (directory / "log").mkdir()
    with pytest.raises(ProvisioningError, match="is not empty") as error:
        enroll_applicants(deployment, [Applicant("replica", name, output_directory=directory)])
    assert "use that" not in str(error.value)
    assert (directory / "key.pem").read_bytes() == key


def test_init_never_overwrites_a_deployment(deployment):
    with pytest.raises(ProvisioningError, match="not empty"):
        init_deployment(deployment, ["a.example"])


@pytest.mark.parametrize("addresses", [["a", "a"], ["a:65535"], ["a b"], ["::1"], ["a:1:2"], []])
def test_invalid_addresses_create_nothing(tmp_path, addresses):
    with pytest.raises(ProvisioningError):
        init_deployment(tmp_path, addresses)
    assert list(tmp_path.iterdir()) == []


def test_address_may_name_each_port():
    assert parse_replica_address("[::1]:443:7:8") == ReplicaAddress("::1", 443, 7, 8)


def test_key_of_a_signing_request_stays_with_the_member(deployment, tmp_path):
    bank, issued = tmp_path / "bank", deployment / "members/bank"
    enroll_identity(bank, create_request=True)
    serials = set()
    for request in (bank / "request.pem", None):  # A renewal needs no new request.
        enroll_identity(deployment, "bank", request=request)
        assert not (issued / "key.pem").exists()
        shutil.copytree(issued, bank, dirs_exist_ok=True)
        assert Credentials(bank).get_client_context()
        serials.add(Credentials(bank).identity.serial)
    assert len(serials) == 2
    assert set(mark_revoked(deployment / "operator", "member", "bank")) == serials
    assert load_roster(deployment / "operator").allowlist.is_revoked(Credentials(bank).identity)
    with pytest.raises(ProvisioningError, match="key is revoked"):
        enroll_identity(deployment, "bank", request=bank / "request.pem")


def test_renewal_keeps_key_configuration_and_ceilings(deployment):
    enroll_identity(deployment, "bank", max_fraud_rows=0, max_legitimate_rows=9)
    bank = deployment / "members/bank"
    (bank / "member.toml").write_text("edited")
    before = {path.name: path.read_bytes() for path in bank.iterdir()}
    enroll_identity(deployment, "bank")
    changed = [path.name for path in bank.iterdir() if path.read_bytes() != before[path.name]]
    assert changed == ["certificate.pem"]
    assert read_ceilings(deployment) == {"bank": (0, 9)}


def test_revoked_member_leaves_the_roster_and_returns_with_a_new_key(deployment):
    enroll_members(deployment, [("bank", None), ("other", None)])
    key = (deployment / "members/bank/key.pem").read_bytes()
    mark_revoked(deployment / "operator", "member", "bank")
    assert list(read_ceilings(deployment)) == ["other"]
    enroll_identity(deployment, "bank")
    assert (deployment / "members/bank/key.pem").read_bytes() != key
    with pytest.raises(RosterError, match="no operator named 'bank'"):
        revoke_identity(deployment, "bank", "operator")


def test_replacement_replica_has_no_bootstrapped_log(deployment, tmp_path):
    enroll_identity(deployment, "1", role="replica", output=tmp_path / "replacement")
    replacement = load_replica_config(tmp_path / "replacement")
    assert replacement.credentials.get_server_context()
    assert not replacement.log_directory.exists()
    assert load_replica_config(deployment / "replicas/1").log_directory.exists()
    with pytest.raises(ProvisioningError, match="0 to 9"):
        enroll_identity(deployment, "10", role="replica")


def test_invalid_name_enrolls_nobody(deployment):
    with pytest.raises(FedaucError, match="must not be"):
        enroll_members(deployment, [("bank", None), ("../operator", None)])
    assert read_ceilings(deployment) == {}
    assert not (deployment / "members").exists()


def test_roster_file_as_a_spreadsheet_exports_it(deployment, tmp_path):
    text = '\ufeffMax_Legitimate_Rows;Name;max_fraud_rows\r\n900;"A; B";0\r\n;;\r\n; C ;\r\n'
    (tmp_path / "roster.csv").write_text(text)
    enroll_identity(deployment, roster=tmp_path / "roster.csv")
    assert read_ceilings(deployment) == {"A; B": (0, 900), "C": None}


def test_roster_file_may_have_other_columns(deployment, tmp_path):
    text = "Name,Contact,Max Fraud Rows,Max Legitimate Rows,\na,Ada,450.0,9000.0,\n"
    (tmp_path / "roster.csv").write_text(text)
    enroll_identity(deployment, roster=tmp_path / "roster.csv")
    assert read_ceilings(deployment) == {"a": (450, 9000)}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "expected the header"),
        ("name,fraud,legitimate\na,1,2", "expected the header"),
        (HEADER + "a,1,2\n\na,1,2", "line 4: member 'a' is listed twice"),
        (HEADER + "a,1.000,2", "line 2: max_fraud_rows must be"),
        (HEADER + "a,1,2,000", "line 2: expected 3 values"),
        (HEADER + "a,1", "line 2: give both"),
        (HEADER + ",1,2", "line 2: name"),
        (HEADER + "a,1,2\nb,1,2\nTotal,2,4", "line 4: 'Total' is a total row"),
    ],
)
def test_invalid_roster_file_names_the_line(tmp_path, text, message):
    (tmp_path / "roster.csv").write_text(text)
    with pytest.raises(ProvisioningError, match=message):
        read_roster_file(tmp_path / "roster.csv")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("format_version = 1", "format_version = 2", "format_version"),
        ("min_class_rows = 1", "min_class_row = 8", "unknown field `min_class_row`"),
        ("min_class_rows = 1", "min_class_rows = 0", "min_class_rows"),
        ("min_class_rows = 1", 'proxy = "proxy.example:3128"', "proxy must have the form"),
        ("min_class_rows = 1", 'proxy = "http://user:pass#word@proxy:1"', "proxy must have"),
        ("min_class_rows = 1", "min_class_rows =", "line"),
    ],
)
def test_invalid_configuration_names_the_file_and_the_key(deployment, old, new, message):
    enroll_identity(deployment, "bank")
    path = deployment / "members/bank/member.toml"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(ConfigError, match=f"member.toml: .*{message}"):
        load_member_config(path.parent)


def test_unsupported_replica_count_writes_nothing(tmp_path):
    replicas = [ReplicaAddress(f"host{index}", 1, 2, 3) for index in range(2)]
    with pytest.raises(ProvisioningError, match="1, 3 or 5"):
        create_deployment(tmp_path, replicas)
    assert not list(tmp_path.iterdir())
