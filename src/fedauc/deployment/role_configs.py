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
    load_worker_host_config,
)
from fedauc.pki.identity import parse_replica_id


def create_config(directory: Path, applicant: Applicant, operator: OperatorConfig) -> Config:
    cluster_id, replicas = operator.cluster_id, operator.replicas
    if applicant.role == "worker":
        return _create_worker_host_config(directory, applicant, operator)
    if applicant.role != "replica":
        config_type = MemberConfig if applicant.role == "member" else OperatorConfig
        return config_type(directory=directory, cluster_id=cluster_id, replicas=replicas)
    if applicant.name not in map(str, range(len(replicas))):
        raise ProvisioningError(
            f"a replica's name is its id, 0 to {len(replicas) - 1}; got {applicant.name!r}"
        )
    replica_id = int(applicant.name)
    return ReplicaConfig(
        directory=directory,
        cluster_id=cluster_id,
        replicas=replicas,
        replica_id=replica_id,
        listen_host=_select_listen_host(replicas[replica_id].host),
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
    for owner_id, replica in enumerate(operator.replicas):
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
    if host in ("localhost", "::1") or host.startswith("127."):
        return host
    return "::" if ":" in host else "0.0.0.0"
