"""Builders of credentials, and a probe of a running replica's admission."""

import asyncio
import hashlib
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timedelta, tzinfo
from pathlib import Path
from tempfile import mkdtemp
from typing import Self
from unittest.mock import patch

from fedauc.deployment.applicants import Applicant, get_output_directory
from fedauc.deployment.config import OperatorConfig, ReplicaAddress
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.deployment.provisioning import enroll_applicants
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.certificates import Credentials
from fedauc.pki.identity import Role
from fedauc.transport.endpoints import CredentialsRejectedError, TransportError, connect

CONNECT_TIMEOUT_SECONDS = 120


def create_offline_config() -> OperatorConfig:
    """Return the configuration of one replica in generation 0, for a client that never dials."""
    replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]
    return OperatorConfig(directory=Path("/nonexistent"), cluster_id="test", replicas=replicas)


def enroll_copy(
    deployment: Path,
    role: Role,
    name: str,
    output_directory: Path | None = None,
    cluster_allowlist: Allowlist | None = None,
) -> Credentials:
    """Enroll a name, and return a copy of its directory that a later enrollment does not change."""
    address = ("127.0.0.1", 9) if role == "worker" else None
    applicant = Applicant(role, name, output_directory=output_directory, address=address)
    enroll_applicants(deployment, [applicant], cluster_allowlist=cluster_allowlist)
    return copy_credentials(get_output_directory(deployment, applicant), deployment)


def copy_credentials(directory: Path, parent_directory: Path) -> Credentials:
    """Omit caches and temporary files, which a running process can delete during the copy."""
    copy_directory = Path(mkdtemp(dir=parent_directory))
    for pattern in ("*.pem", "*.toml", "*.json"):
        for path in directory.glob(pattern):
            shutil.copy(path, copy_directory)
    return Credentials(copy_directory)


def is_refused_as_revoked(
    credentials: Credentials, replica_id: int, address: ReplicaAddress
) -> bool:
    port = address.member_port if credentials.identity.role == "member" else address.control_port

    async def open_connection() -> None:
        arguments = address.host, port, credentials, CONTROL_LIMITS, replica_id
        (await connect(*arguments, lambda connection: None)).abort("the test has ended")

    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            asyncio.run(open_connection())
            return False
        except CredentialsRejectedError as error:
            return "is revoked" in str(error)
        except TransportError:  # The port may not listen yet, or limit the connection rate.
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def list_cutoff_serials(role: Role, name: str, cutoff_ms: int) -> list[int]:
    """Return the serials with which 0.4.0 revoked the name's certificates up to `cutoff_ms`."""
    name_hash = -1 - (int.from_bytes(hashlib.sha256(f"{role}/{name}".encode()).digest()[:8]) >> 1)
    end = (1 << 44) + cutoff_ms + 1
    nodes = [(end >> level) - 1 for level in range(44) if end >> level & 1]
    return [name_hash ^ node for node in (0, *nodes)]


@contextmanager
def shift_wall_clock(seconds: float) -> Iterator[None]:
    """Shift the clock of `time.time`, `time.time_ns` and the authority."""

    class ShiftedDatetime(datetime):
        @classmethod
        def now(cls, tz: tzinfo | None = None) -> Self:
            return super().now(tz) + timedelta(seconds=seconds)

    get_time, get_time_ns = time.time, time.time_ns
    with (
        patch("fedauc.pki.authority.datetime", ShiftedDatetime),
        patch("time.time", lambda: get_time() + seconds),
        patch("time.time_ns", lambda: get_time_ns() + int(seconds * 1e9)),
    ):
        yield
