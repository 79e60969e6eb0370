"""`enroll` and `revoke` record exactly the changes that the next generation must make."""

import pytest

from fedauc.deployment import replica_changes
from fedauc.deployment.applicants import Applicant, ProvisioningError, get_output_directory
from fedauc.deployment.config import (
    ConfigError,
    ReplicaAddress,
    load_operator_config,
    load_replica_config,
)
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.deployment.roster import load_roster
from fedauc.pki.generation_pin import format_key_digest
from fedauc.replication.contract.generation import Voter

ADDRESSES = [ReplicaAddress(f"127.0.0.{index + 1}", 1, 2, 3) for index in range(5)]


@pytest.fixture
def deployment(tmp_path):
    create_deployment(tmp_path, ADDRESSES[:3])
    return tmp_path


def enroll_replica(deployment, name, output_name=None, address=None):
    output = output_name and deployment / output_name
    applicant = Applicant("replica", name, output_directory=output, replica_address=address)
    enroll_applicants(deployment, [applicant])
    config = load_replica_config(get_output_directory(deployment, applicant))
    return config.own_address, format_key_digest(config.credentials.identity)


def remove_replica(deployment, name):
    replica_changes.record_removal(load_operator_config(deployment / "operator"), name)


def list_changes(deployment):
    operator = load_operator_config(deployment / "operator")
    return {
        replica_id: voter and (operator.get_address(voter), voter.key_digest)
        for replica_id, voter in load_roster(operator.directory).replica_changes.items()
    }


def test_voter_whose_address_was_deleted_from_the_configuration_is_named(deployment):
    config = load_operator_config(deployment / "operator")
    del config.replicas[0]
    with pytest.raises(ConfigError, match=r"operator\.toml has no address of replica 2"):
        config.get_address(Voter(2, "voter"))


def test_renewal_neither_records_nor_undoes_a_change(deployment):
    enroll_replica(deployment, "0")
    moved = enroll_replica(deployment, "3", address=ADDRESSES[3])
    assert enroll_replica(deployment, "3") == moved
    assert list_changes(deployment) == {3: moved} and moved[0] == ADDRESSES[3]


def test_newest_enrollment_has_the_previous_address_and_a_new_key(deployment):
    first = enroll_replica(deployment, "1", "first", ADDRESSES[4])
    second = enroll_replica(deployment, "1", "second")
    assert second[0] == ADDRESSES[4] and second[1] != first[1]
    assert list_changes(deployment) == {1: second}


def test_removed_replica_returns_at_its_address_but_never_with_its_key(deployment):
    removed = enroll_replica(deployment, "3", address=ADDRESSES[3])
    remove_replica(deployment, "3")
    assert list_changes(deployment) == {3: None}
    address, key_digest = enroll_replica(deployment, "3")
    assert address == removed[0] and key_digest != removed[1]
    assert list_changes(deployment) == {3: (address, key_digest)}


@pytest.mark.parametrize(
    ("name", "output_name", "address", "message"),
    [
        ("3", "new", None, "requires --address"),
        ("3", "new", ADDRESSES[0], "assigned twice"),
        ("3", "new", ReplicaAddress("127.0.0.9", 1, 2, 70_000), "invalid replica address"),
        ("03", "new", ADDRESSES[3], "0 to 9"),
        ("1", None, ADDRESSES[3], "has another address"),
    ],
)
def test_invalid_enrollment_records_nothing(deployment, name, output_name, address, message):
    roster = load_roster(deployment / "operator")
    with pytest.raises(ProvisioningError, match=message):
        enroll_replica(deployment, name, output_name, address)
    assert load_roster(deployment / "operator") == roster and not (deployment / "new").exists()


def test_unknown_replica_and_the_last_one_cannot_be_removed(deployment):
    for name in "0", "1", "1":
        remove_replica(deployment, name)
    for name, message in ("2", "is the only one"), ("7", "there is no replica '7'"):
        with pytest.raises(ProvisioningError, match=message):
            remove_replica(deployment, name)
    assert list_changes(deployment) == {0: None, 1: None}
