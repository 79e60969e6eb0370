"""Creates a deployment directory and issues certificates, without contacting the cluster.

    operator/          the authority's key, the roster and the first operator's credentials
    replicas/<id>/  workers/<name>/  members/<name>/  operators/<name>/    one for each machine

- A key is on disk before the roster records it, and no certificate is written beside another key.
- A certificate is recorded in the roster file before it is written, so it can always be revoked.
- Issuing again for a name renews it: its key and configuration are kept, so only certificate.pem
  changes. A revoked key is never certified again, and an issue time is after each known cutoff.
- A directory starts with the operator's revocation list, so its machine never admits those.
  A replica's list adds the other keys of its ID: two machines with one ID could both vote.
  So a replica's finished output directory gets a new key, because a machine may run its copy.
- Only `create_deployment` bootstraps logs. A replica directory issued later starts by recovering.
"""

import secrets
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import cast

import msgspec

from fedauc.deployment.config import (
    DASHBOARD_PASSWORD_FILE,
    REPLICA_COUNTS,
    Config,
    MemberConfig,
    OperatorConfig,
    ReplicaAddress,
    ReplicaConfig,
    WorkerHostConfig,
    load_operator_config,
    load_replica_config,
    load_worker_host_config,
    save_config,
)
from fedauc.deployment.revocation_changes import (
    RevocationChange,
    get_min_issue_time,
    plan_replica_change,
    read_stored_serials,
    write_revocations,
)
from fedauc.deployment.roster import IssuedCertificate, Roster, edit_roster, load_roster
from fedauc.errors import FedaucError
from fedauc.files import is_temporary_file, write_private_file
from fedauc.pki.authority import (
    DEFAULT_LIFETIME,
    Authority,
    PublicKey,
    create_signing_request,
    decode_key,
    decode_public_key,
    encode_certificate,
    encode_key,
    encode_public_key,
    generate_key,
    read_identity,
)
from fedauc.pki.certificates import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    KEY_FILE,
    EphemeralCredentials,
    check_private,
    read_certificate,
)
from fedauc.pki.cutoffs import find_unrevoked_time, read_clock_ms
from fedauc.pki.identity import Enrollment, Role, parse_replica_id, validate_name
from fedauc.pki.revocation_list import REVOCATION_FILE, FetchedRevocations
from fedauc.protocol.operator_messages import MAX_MEMBER_COUNT
from fedauc.replication.service import bootstrap_log

AUTHORITY_KEY_FILE = "ca-key.pem"
DASHBOARD_AUTHORITY_FILE = "dashboard-ca.pem"
REQUEST_FILE = "request.pem"
FIRST_OPERATOR_NAME = "admin"


class ProvisioningError(FedaucError):
    """A deployment directory cannot be created or changed as requested."""


class Applicant(msgspec.Struct, frozen=True):
    role: Role
    name: str
    row_ceilings: tuple[int, int] | None = None  # None keeps a member's enrolled ceilings.
    public_key: PublicKey | None = None  # From a signing request.
    output_directory: Path | None = None  # A new directory with a new key, for a replaced machine.
    address: tuple[str, int] | None = None  # The host and port at which members dial a worker host.


def create_deployment(directory: Path, replicas: list[ReplicaAddress]) -> None:
    _check_empty(directory)
    _validate_addresses(replicas)
    operator_directory = directory / "operator"
    cluster_id = secrets.token_hex(8)
    authority = Authority.create_root(cluster_id)
    for file_name, data in [
        (AUTHORITY_KEY_FILE, encode_key(authority.key)),
        (AUTHORITY_FILE, encode_certificate(authority.certificate)),
        (DASHBOARD_PASSWORD_FILE, f"{secrets.token_urlsafe(24)}\n".encode()),
    ]:
        write_private_file(operator_directory / file_name, data, is_durable=True)
    save_config(
        OperatorConfig(directory=operator_directory, cluster_id=cluster_id, replicas=replicas)
    )
    applicants = [Applicant("replica", str(replica_id)) for replica_id in range(len(replicas))]
    first_operator = Applicant("operator", FIRST_OPERATOR_NAME)
    enroll_applicants(directory, [first_operator, *applicants], is_new_cluster=True)
    for replica_id, applicant in enumerate(applicants):
        config = load_replica_config(get_output_directory(directory, applicant))
        bootstrap_log(config.log_directory, cluster_id, replica_id, len(replicas))


def enroll_members(directory: Path, members: Sequence[tuple[str, tuple[int, int] | None]]) -> None:
    enroll_applicants(directory, [Applicant("member", *member) for member in members])


def enroll_applicants(
    directory: Path,
    applicants: Sequence[Applicant],
    lifetime: timedelta = DEFAULT_LIFETIME,
    is_new_cluster: bool = False,
    fetched: FetchedRevocations | None = None,
) -> list[Applicant]:
    """Issue a certificate to each applicant, or to none if one is invalid.

    Return the applicants whose renewal replaced a revoked key with a generated one.
    """
    fetched = fetched or FetchedRevocations()
    operator = load_operator_config(directory / "operator")
    authority = _load_authority(operator.directory)
    outputs, key_changes, rekeyed_applicants = [], {}, []
    with edit_roster(operator.directory) as roster:
        names = {*roster.members, *(item.name for item in applicants if item.role == "member")}
        if len(names) > MAX_MEMBER_COUNT:
            raise ProvisioningError(
                f"the roster would have {len(names):,} members; the limit is {MAX_MEMBER_COUNT:,}"
            )
        newest = {(item.identity.role, item.identity.name): item for item in roster.certificates}
        revoked_serials = {*read_stored_serials(operator.directory), *roster.list_revoked_serials()}
        revoked_serials |= fetched.confirmed_serials
        revoked_keys = _select_revoked_keys(roster.certificates, revoked_serials)
        reported_keys = _select_revoked_keys(roster.certificates, fetched.reported_serials)
        key_owners = defaultdict(set)
        for item in roster.certificates:
            key_owners[item.public_key].add((item.identity.role, item.identity.name))
        for applicant in applicants:
            validate_name(applicant.name)
            config = _create_config(get_output_directory(directory, applicant), applicant, operator)
            previous = newest.get((applicant.role, applicant.name))
            if applicant.output_directory is not None or config.directory == operator.directory:
                previous = None  # These directories are used as they are, so they need their key.
            key_path = config.directory / KEY_FILE
            # A roster from a backup lacks a later key, whose serial may be revoked.
            stored = _read_stored_certificate(config.directory)
            if stored:
                revoked_keys |= _select_revoked_keys([stored], revoked_serials)
                reported_keys |= _select_revoked_keys([stored], fetched.reported_serials)
            public_key, changes = _select_key(
                applicant, key_path, previous, revoked_keys, key_owners, operator.directory
            )
            key_changes.update(changes)
            time_ms, encoded_key = read_clock_ms(), encode_public_key(public_key)
            if encoded_key in reported_keys:
                raise ProvisioningError(
                    f"a replica reports that the key of {applicant.role} {applicant.name!r} is "
                    "revoked, but no majority confirms it; repeat the command when more replicas "
                    "are reachable, or create a new key with --output"
                )
            if applicant.role == "replica" and applicant.public_key is None:
                _check_key_owner(applicant.name, encoded_key, roster.certificates)
            has_key_file = bool(changes.get(key_path, key_path.exists()))
            if applicant.output_directory is None and has_key_file:
                old_keys = {item.public_key for item in (previous, stored) if item}
                if old_keys & revoked_keys and not (stored and stored.public_key == encoded_key):
                    rekeyed_applicants.append(applicant)
            # The directory may be in use, and know more revocations than the authority.
            stored_serials = read_stored_serials(config.directory)
            discarded_serials: frozenset[int] = frozenset()
            if applicant.output_directory and applicant.public_key and not key_path.exists():
                # No process has used these files, which may be from another name's enrollment.
                stored, stored_serials, discarded_serials = None, frozenset(), stored_serials
            if applicant.role == "replica":
                time_ms = max(time_ms, get_min_issue_time(roster, applicant.name, encoded_key))
                is_new_key = encoded_key not in key_owners
                if stored and is_new_key and _is_unlisted_certificate(stored, applicant, roster):
                    roster.certificates.append(stored)  # Later enrollments must revoke it too.
                    time_ms = max(time_ms, stored.identity.issue_time_ms + 1)
            issue_time_ms = find_unrevoked_time(
                applicant.role, applicant.name, time_ms, revoked_serials | stored_serials
            )
            host, files = None, {}
            if isinstance(config, ReplicaConfig):
                host = config.replicas[config.replica_id].host
                password_path = operator.directory / DASHBOARD_PASSWORD_FILE
                files[DASHBOARD_PASSWORD_FILE] = password_path.read_bytes()
            certificate = authority.issue_certificate(
                applicant.role, applicant.name, public_key, lifetime, host, issue_time_ms
            )
            files[AUTHORITY_FILE] = encode_certificate(authority.certificate)
            issued = IssuedCertificate(read_identity(certificate), encoded_key)
            change = RevocationChange()
            if isinstance(config, ReplicaConfig) and not is_new_cluster:
                # An interrupted replacement leaves its key, which the roster may already list.
                is_replacement = applicant.output_directory is not None or key_path.exists()
                change = plan_replica_change(
                    config, roster, issued, stored, stored_serials, is_replacement
                )
            change.removed_serials |= discarded_serials
            outputs.append((config, files, change, encode_certificate(certificate)))
            _record_certificate(roster, issued, applicant.row_ceilings)
        if any(item.role == "replica" for item in applicants):
            root = authority.create_dashboard_root([item.host for item in operator.replicas])
            root_path = operator.directory / DASHBOARD_AUTHORITY_FILE
            write_private_file(root_path, encode_certificate(root), is_durable=True)
        for key_path, key_data in key_changes.items():
            if key_data is None:
                key_path.unlink(missing_ok=True)
            else:
                write_private_file(key_path, key_data, is_durable=True)
    for config, files, change, certificate_data in outputs:
        for file_name, data in files.items():
            write_private_file(config.directory / file_name, data, is_durable=True)
        write_revocations(config, revoked_serials, change)
        write_private_file(config.directory / CERTIFICATE_FILE, certificate_data, is_durable=True)
        # A renewed certificate must stay readable by the service when another user installs it.
        (config.directory / CERTIFICATE_FILE).chmod(0o644)
        if not (config.directory / f"{config.role}.toml").exists():
            save_config(config)
    return rekeyed_applicants


def load_authority_config(operator_directory: Path) -> OperatorConfig:
    """Return a client configuration that works while `admin` is expired, revoked or missing."""
    config = load_operator_config(operator_directory)
    config.credentials = EphemeralCredentials(config.directory, _load_authority(config.directory))
    return config


def has_earlier_enrollment(directory: Path, applicants: Sequence[Applicant]) -> bool:
    """Return whether any applicant or its key may have a certificate, which may be revoked."""
    certificates = load_roster(directory / "operator").certificates
    names = {(item.identity.role, item.identity.name) for item in certificates}
    return any(
        item.role == "replica"
        or item.public_key is not None
        or (item.role, item.name) in names
        or (get_output_directory(directory, item) / CERTIFICATE_FILE).exists()
        for item in applicants
    )


def get_output_directory(directory: Path, applicant: Applicant) -> Path:
    if applicant.output_directory is not None:
        return applicant.output_directory
    if (applicant.role, applicant.name) == ("operator", FIRST_OPERATOR_NAME):
        return directory / "operator"
    return directory / f"{applicant.role}s" / applicant.name


def create_request(directory: Path) -> Path:
    """On the applicant's machine: write a new key and a signing request for it."""
    _check_empty(directory)
    key = generate_key()
    write_private_file(directory / KEY_FILE, encode_key(key), is_durable=True)
    write_private_file(directory / REQUEST_FILE, create_signing_request(key), is_durable=True)
    return directory / REQUEST_FILE


def _read_stored_certificate(directory: Path) -> IssuedCertificate | None:
    with suppress(OSError, ValueError, FedaucError):
        certificate = read_certificate(directory / CERTIFICATE_FILE)
        public_key = encode_public_key(cast(PublicKey, certificate.public_key()))
        return IssuedCertificate(read_identity(certificate), public_key)
    return None


def _select_revoked_keys(
    certificates: Sequence[IssuedCertificate], serials: Container[int]
) -> set[bytes]:
    return {item.public_key for item in certificates if item.identity.is_revoked(serials)}


def _check_key_owner(name: str, public_key: bytes, certificates: list[IssuedCertificate]) -> None:
    """Refuse to renew `public_key` for replica `name` if another ID has taken it over since."""
    later_keys: dict[str, bytes] = {}  # The newest of each ID that was enrolled after `name`.
    for item in reversed(certificates):
        if item.identity.role == "replica":
            if (other_name := item.identity.name) == name:
                return
            if later_keys.setdefault(other_name, item.public_key) == public_key:
                raise ProvisioningError(
                    f"the newest key of replica {name} was later certified for replica "
                    f"{other_name}; enroll the ID that does not own it with --request or --output"
                )


def _is_unlisted_certificate(
    certificate: IssuedCertificate, applicant: Applicant, roster: Roster
) -> bool:
    """Return whether `certificate` is the applicant's, and missing from an outdated `roster`."""
    role, name = certificate.identity.role, certificate.identity.name
    serials = {item.identity.serial for item in roster.list_certificates(role, name)}
    is_own = (role, name) == (applicant.role, applicant.name)
    return is_own and certificate.identity.serial not in serials


def _select_key(
    applicant: Applicant,
    key_path: Path,
    previous: IssuedCertificate | None,
    revoked_keys: set[bytes],
    key_owners: Mapping[bytes, set[tuple[Role, str]]],
    operator_directory: Path,
) -> tuple[PublicKey, dict[Path, bytes | None]]:
    """Return the key to certify, and the changes of files: their content, or None to delete."""
    public_key = applicant.public_key
    if public_key is not None and encode_public_key(public_key) in revoked_keys:
        raise ProvisioningError("the signing request's key is revoked; create a new request")
    if public_key is None and previous is not None and previous.public_key not in revoked_keys:
        public_key = decode_public_key(previous.public_key)
    stored_key = _read_public_key(key_path)
    encoded_key = b"" if stored_key is None else encode_public_key(stored_key)
    is_own = (applicant.role, applicant.name) in key_owners.get(encoded_key, ())
    is_usable = encoded_key not in revoked_keys and (is_own or encoded_key not in key_owners)
    if (directory := applicant.output_directory) is not None:
        if applicant.public_key is None and _is_replica_output(applicant, operator_directory):
            key = generate_key()
            return key.public_key(), {directory / CERTIFICATE_FILE: None, key_path: encode_key(key)}
        # An interrupted command leaves only the key, or an enrolled key without its configuration.
        is_lone_key = _list_files(directory) == [key_path]
        is_unfinished = (is_lone_key and not key_path.lstat().st_mode & 0o077) or (
            is_own and not (directory / f"{applicant.role}.toml").exists()
        )
        if applicant.public_key is not None and stored_key is None:
            is_unfinished = _is_unfinished_output(
                directory, applicant.public_key, operator_directory
            )
        if is_own and is_usable and not is_unfinished:
            advice = "" if applicant.role == "replica" else "use that, or "
            raise ProvisioningError(
                f"{directory} is not empty: it holds a finished enrollment of {applicant.role} "
                f"{applicant.name!r}; {advice}name a new directory for a new key"
            )
        if not (is_usable and is_unfinished):
            _check_empty(directory)
    if stored_key is not None and is_usable:
        if public_key not in (None, stored_key):
            raise ProvisioningError(
                f"{key_path} is not revoked, but {applicant.role} {applicant.name!r} has a newer "
                "key from --output or --request; delete this file to certify the newer key"
            )
        return stored_key, {}
    if public_key is not None:
        return public_key, {} if stored_key is None else {key_path: None}
    key = generate_key()
    return key.public_key(), {key_path: encode_key(key)}


def _is_replica_output(applicant: Applicant, operator_directory: Path) -> bool:
    """Return whether the output directory has only an enrollment of this replica, and no log."""
    directory, config_name = cast(Path, applicant.output_directory), "replica.toml"
    names = {path.name for path in _list_files(directory)}
    names -= {KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE, DASHBOARD_PASSWORD_FILE, REVOCATION_FILE}
    if applicant.role != "replica" or names != {config_name}:
        return False
    config, operator = load_replica_config(directory), load_operator_config(operator_directory)
    return (config.cluster_id, str(config.replica_id)) == (operator.cluster_id, applicant.name)


def _is_unfinished_output(directory: Path, public_key: PublicKey, operator_directory: Path) -> bool:
    """Return whether each file is from an enrollment of the signing request for `public_key`."""

    def is_expected(path: Path) -> bool:
        if path.name in (AUTHORITY_FILE, DASHBOARD_PASSWORD_FILE):
            return path.read_bytes() == (operator_directory / path.name).read_bytes()
        if path.name == CERTIFICATE_FILE:
            return read_certificate(path).public_key() == public_key
        return path.name == REVOCATION_FILE and (directory / AUTHORITY_FILE).exists()

    return all(map(is_expected, _list_files(directory)))


def _list_files(directory: Path) -> list[Path]:
    paths = directory.iterdir() if directory.exists() else ()
    return [path for path in paths if not is_temporary_file(path)]


def _read_public_key(key_path: Path) -> PublicKey | None:
    try:
        public_key = decode_key(key_path.read_bytes()).public_key()
    except FileNotFoundError:
        return None
    except ValueError as error:
        raise ProvisioningError(f"{key_path} is not a private key; restore or delete it") from error
    if not (isinstance(public_key, PublicKey) and public_key.curve.name == "secp256r1"):
        raise ProvisioningError(
            f"{key_path.parent} is not empty: {key_path.name} is not a P-256 key of fedauc"
        )
    return public_key


def _record_certificate(
    roster: Roster, issued: IssuedCertificate, row_ceilings: tuple[int, int] | None
) -> None:
    roster.certificates.append(issued)
    identity = issued.identity
    if identity.role == "member":
        if row_ceilings is None and identity.name in roster.members:
            row_ceilings = roster.members[identity.name].row_ceilings
        roster.members[identity.name] = Enrollment(
            identity.name, identity.serial, row_ceilings, identity.issue_time_ms
        )


def _check_empty(directory: Path) -> None:
    if _list_files(directory):
        raise ProvisioningError(f"{directory} is not empty; expected a new directory")


def _validate_addresses(replicas: list[ReplicaAddress]) -> None:
    if len(replicas) not in REPLICA_COUNTS:
        raise ProvisioningError(f"expected 1, 3 or 5 replicas, got {len(replicas)}")
    endpoints = set()
    for replica in replicas:
        try:
            msgspec.convert(msgspec.to_builtins(replica), ReplicaAddress)
        except msgspec.ValidationError as error:
            raise ProvisioningError(f"invalid replica address {replica}: {error}") from error
        for port in (replica.member_port, replica.control_port, replica.dashboard_port):
            if (replica.host, port) in endpoints:
                raise ProvisioningError(f"port {port} on {replica.host} is assigned twice")
            endpoints.add((replica.host, port))


def _load_authority(operator_directory: Path) -> Authority:
    key_path = operator_directory / AUTHORITY_KEY_FILE
    check_private(key_path)
    certificate = read_certificate(operator_directory / AUTHORITY_FILE)
    return Authority(decode_key(key_path.read_bytes()), certificate)


def _create_config(directory: Path, applicant: Applicant, operator: OperatorConfig) -> Config:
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
