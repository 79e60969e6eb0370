"""The configuration with which each role's new directory starts."""

from pathlib import Path

import msgspec

from fedauc.deployment.applicants import Applicant, ProvisioningError
from fedauc.deployment.config import (
    Config,
    MemberConfig,
    OperatorConfig,
    ReplicaConfig,
    WorkerHostConfig,
    load_replica_config,
    load_worker_host_config,
)
from fedauc.deployment.replica_changes import (
    is_initial_address,
    list_next_addresses,
    select_address,
)
from fedauc.deployment.roster import load_roster
from fedauc.pki.identity import parse_replica_id
from fedauc.proxy_variables import is_loopback_host


def create_config(directory: Path, applicant: Applicant, operator: OperatorConfig) -> Config:
    cluster_id, replicas = operator.cluster_id, operator.replicas
    if applicant.role == "worker":
        return _create_worker_host_config(directory, applicant, operator)
    if applicant.role != "replica":
        config_type = MemberConfig if applicant.role == "member" else OperatorConfig
        return config_type(directory=directory, cluster_id=cluster_id, replicas=replicas)
    return _create_replica_config(directory, applicant, operator)


def _create_replica_config(
    directory: Path, applicant: Applicant, operator: OperatorConfig
) -> ReplicaConfig:
    address = select_address(load_roster(operator.directory), operator, applicant)
    replica_id = int(applicant.name)
    path = directory / "replica.toml"
    is_renewal = applicant.replica_address and path.exists()
    if is_renewal and load_replica_config(directory).own_address != address:
        raise ProvisioningError(f"{path} has another address; name a new directory with --output")
    return ReplicaConfig(
        directory=directory,
        cluster_id=operator.cluster_id,
        replicas=operator.replicas,
        replica_id=replica_id,
        listen_host=_select_listen_host(address.host),
        address=None if is_initial_address(operator, replica_id, address) else address,
    )


def _create_worker_host_config(
    directory: Path, applicant: Applicant, operator: OperatorConfig
) -> WorkerHostConfig:
    replica_id = parse_replica_id(applicant.name)
    if (path := directory / "worker.toml").exists():
        config = load_worker_host_config(directory)
        if applicant.address not in (None, (config.host, config.member_port)):
            raise ProvisioningError(
                f"{path} has another address; a renewal keeps it, so edit `host` and `member_port`"
            )
        return config
    if applicant.address is None:
        raise ProvisioningError(
            f"worker host {applicant.name!r} requires --address HOST[:PORT], which members dial"
        )
    host, port = applicant.address
    addresses = list_next_addresses(load_roster(operator.directory), operator)
    if replica_id not in addresses:
        raise ProvisioningError(
            f"worker host {applicant.name!r}: replica_id must be one of {list(addresses)}"
        )
    for owner_id, replica in addresses.items():
        if host == replica.host and port in (
            replica.member_port,
            replica.control_port,
            replica.dashboard_port,
        ):
            raise ProvisioningError(f"port {port} on {host} belongs to replica {owner_id}")
    fields = {
        "directory": directory,
        "cluster_id": operator.cluster_id,
        "replicas": operator.replicas,
        "replica_id": replica_id,
        "listen_host": _select_listen_host(host),
        "host": host,
        "member_port": port,
    }
    try:
        return msgspec.convert(fields, WorkerHostConfig)
    except msgspec.ValidationError as error:
        raise ProvisioningError(f"worker host {applicant.name!r}: {error}") from error


def _select_listen_host(host: str) -> str:
    """Listen on every interface, unless the cluster is confined to one machine."""
    if is_loopback_host(host):
        return host
    return "::" if ":" in host else "0.0.0.0"
