"""Creates a deployment directory and issues certificates, without contacting the cluster.

    operator/          the authority's key, the roster and the first operator's credentials
    replicas/<id>/  workers/<name>/  members/<name>/  operators/<name>/    one for each machine

- A key is on disk before the roster records it, and no certificate is written beside another key.
- A certificate is recorded in the roster file before it is written, so it can always be revoked.
- Issuing again for a name renews it: its key and configuration are kept, so only certificate.pem
  changes. `key_selection` has the exceptions.
- Only `create_deployment` bootstraps logs. A replica directory issued later needs `reconfigure`.
"""

import secrets
from collections.abc import Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from fedauc.deployment import replica_changes
from fedauc.deployment.applicants import (
    FIRST_OPERATOR_NAME,
    Applicant,
    ProvisioningError,
    check_empty,
    get_output_directory,
    select_models,
)
from fedauc.deployment.authority_directory import AUTHORITY_KEY_FILE, load_authority
from fedauc.deployment.config import (
    DASHBOARD_PASSWORD_FILE,
    REPLICA_COUNTS,
    Config,
    MemberConfig,
    OperatorConfig,
    ReplicaAddress,
    ReplicaConfig,
    encode_config,
    load_operator_config,
    load_replica_config,
    save_config,
)
from fedauc.deployment.key_selection import KeySelector
from fedauc.deployment.role_configs import create_config
from fedauc.deployment.roster import IssuedCertificate, Roster, edit_roster, load_roster
from fedauc.files import write_private_file, write_private_files
from fedauc.pki.allowlist import Allowlist
from fedauc.pki.authority import (
    DEFAULT_LIFETIME,
    Authority,
    create_signing_request,
    encode_certificate,
    encode_key,
    encode_public_key,
    generate_key,
    read_identity,
)
from fedauc.pki.certificates import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
from fedauc.pki.compatibility import copy_serials
from fedauc.pki.generation_pin import write_pin
from fedauc.pki.identity import DEFAULT_MODEL, Enrollment, RowCeilings, validate_name
from fedauc.protocol.operator_messages import MAX_MEMBER_COUNT
from fedauc.replication.service import bootstrap_log

DASHBOARD_AUTHORITY_FILE = "dashboard-ca.pem"
REQUEST_FILE = "request.pem"


class _Output(NamedTuple):
    config: Config
    files: dict[str, bytes]  # By name.
    certificate: bytes


def create_deployment(
    directory: Path, replicas: list[ReplicaAddress], requires_archive_choice: bool = False
) -> None:
    check_empty(directory)
    if len(replicas) not in REPLICA_COUNTS:
        raise ProvisioningError(f"expected 1, 3 or 5 replicas, got {len(replicas)}")
    replica_changes.validate_addresses(replicas)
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
    enroll_applicants(directory, [first_operator, *applicants])
    for replica_id, applicant in enumerate(applicants):
        config = load_replica_config(get_output_directory(directory, applicant))
        if requires_archive_choice:
            config.requires_archive_choice = True
            save_config(config)
        bootstrap_log(config.log_directory, cluster_id, replica_id, len(replicas))


def enroll_members(directory: Path, members: Sequence[tuple[str, tuple[int, int] | None]]) -> None:
    enroll_applicants(directory, [Applicant("member", *member) for member in members])


def enroll_applicants(
    directory: Path,
    applicants: Sequence[Applicant],
    lifetime: timedelta = DEFAULT_LIFETIME,
    cluster_allowlist: Allowlist | None = None,
    cluster_members: Mapping[str, Enrollment] | None = None,
) -> list[Applicant]:
    """Issue a certificate to each applicant, or to none if one is invalid.

    Return the applicants whose renewal replaced a revoked key with a generated one.
    """
    operator = load_operator_config(directory / "operator")
    authority = load_authority(operator.directory)
    outputs, key_changes, rekeyed_applicants = [], {}, []
    with edit_roster(operator.directory) as roster:
        names = {*roster.members, *(item.name for item in applicants if item.role == "member")}
        if len(names) > MAX_MEMBER_COUNT:
            raise ProvisioningError(
                f"the roster would have {len(names):,} members; the limit is {MAX_MEMBER_COUNT:,}"
            )
        if cluster_allowlist is not None:
            roster.allowlist = roster.allowlist.merge_newer(cluster_allowlist)
        cluster_members = cluster_members or {}
        enrollments = _select_enrollments(roster, applicants, cluster_members)
        revoked_tokens = replica_changes.list_revoked_tokens(roster, operator.get_generation())
        selector = KeySelector(roster, operator.directory, revoked_tokens)
        for applicant in applicants:
            validate_name(applicant.name)
            enrolled = enrollments.get(applicant.name) if applicant.role == "member" else None
            models = select_models(applicant, enrolled, cluster_members.get(applicant.name))
            config = create_config(get_output_directory(directory, applicant), applicant, operator)
            if (
                enrolled
                and not roster.allowlist.is_revoked(enrolled.create_identity())
                and selector.has_unknown_key(applicant, config.directory)
            ):
                _record_uncertified_enrollment(roster, enrolled, models)
                continue
            if isinstance(config, MemberConfig) and DEFAULT_MODEL not in models:
                config.model_name = next(iter(models), DEFAULT_MODEL)
            key = selector.select_key(applicant, config.directory)
            key_changes.update(key.file_changes)
            if key.is_rekeyed:
                rekeyed_applicants.append(applicant)
            address, files = None, {}
            if isinstance(config, ReplicaConfig):
                address = replica_changes.select_address(roster, operator, applicant)
                password_path = operator.directory / DASHBOARD_PASSWORD_FILE
                files[DASHBOARD_PASSWORD_FILE] = password_path.read_bytes()
            certificate = authority.issue_certificate(
                applicant.role,
                applicant.name,
                key.public_key,
                lifetime,
                address.host if address else None,
                replaced_tokens=key.replaced_tokens,
                renewed=key.renewed,
                lacks_default_model=applicant.role == "member" and DEFAULT_MODEL not in models,
            )
            files[AUTHORITY_FILE] = encode_certificate(authority.certificate)
            issued = IssuedCertificate(
                read_identity(certificate), encode_public_key(key.public_key)
            )
            if address:
                replica_changes.record_enrollment(roster, operator, issued.identity, address)
            outputs.append(_Output(config, files, encode_certificate(certificate)))
            _record_certificate(roster, issued, models)
        if any(item.role == "replica" for item in applicants):
            next_addresses = replica_changes.list_next_addresses(roster, operator)
            addresses = *operator.get_addresses().values(), *next_addresses.values()
            root = authority.create_dashboard_root(sorted({item.host for item in addresses}))
            root_path = operator.directory / DASHBOARD_AUTHORITY_FILE
            write_private_file(root_path, encode_certificate(root), is_durable=True)
        for key_path, key_data in key_changes.items():
            if key_data is None:
                key_path.unlink(missing_ok=True)
        write_private_files({path: data for path, data in key_changes.items() if data is not None})
    _write_directories(outputs, operator, roster)
    return rekeyed_applicants


def _select_enrollments(
    roster: Roster, applicants: Sequence[Applicant], cluster_members: Mapping[str, Enrollment]
) -> dict[str, Enrollment]:
    """Return each name's newest enrollment. Record those of the log that `applicants` supersede."""
    enrollments, serials = roster.revoked_members | roster.members, roster.list_member_serials()
    for name in {item.name for item in applicants if item.role == "member"}:
        member = cluster_members.get(name)
        if member and member.serial not in serials.get(name, ()):  # The roster is older.
            enrollments[name] = member
            roster.uncertified_serials.setdefault(name, set()).add(member.serial)
    return enrollments


def _write_directories(outputs: list[_Output], operator: OperatorConfig, roster: Roster) -> None:
    """The configuration is last, because it marks a directory as finished."""
    write_private_files(
        {item.config.directory / name: item.files[name] for item in outputs for name in item.files}
    )
    for item in outputs:
        if generation := operator.credentials.pin.generation:
            write_pin(item.config.directory, generation)
        copy_serials(roster.allowlist.revoked_serials, item.config.directory)
    certificates = {item.config.directory / CERTIFICATE_FILE: item.certificate for item in outputs}
    write_private_files(certificates)
    for path in certificates:
        # A renewed certificate must stay readable by the service when another user installs it.
        path.chmod(0o644)
    configs = {config.directory / f"{config.role}.toml": config for config, _, _ in outputs}
    write_private_files(
        {path: encode_config(config) for path, config in configs.items() if not path.exists()}
    )


def has_earlier_enrollment(directory: Path, applicants: Sequence[Applicant]) -> bool:
    """Return whether any applicant or its key may have a certificate, which may be revoked."""
    certificates = load_roster(directory / "operator").certificates
    names = {(item.identity.role, item.identity.name) for item in certificates}
    return any(
        item.output_directory is not None
        or item.public_key is not None
        or (item.role, item.name) in names
        or (get_output_directory(directory, item) / CERTIFICATE_FILE).exists()
        for item in applicants
    )


def create_request(directory: Path) -> Path:
    """On the applicant's machine: write a new key and a signing request for it."""
    check_empty(directory)
    key = generate_key()
    write_private_file(directory / KEY_FILE, encode_key(key), is_durable=True)
    write_private_file(directory / REQUEST_FILE, create_signing_request(key), is_durable=True)
    return directory / REQUEST_FILE


def _record_certificate(
    roster: Roster, issued: IssuedCertificate, models: dict[str, RowCeilings]
) -> None:
    roster.certificates.append(issued)
    identity = issued.identity
    if identity.role == "member":
        key_fields = identity.issue_time_ms, identity.first_serial, identity.replaced_tokens
        _record_member(
            roster, Enrollment(identity.name, identity.serial, None, *key_fields), models
        )


def _record_uncertified_enrollment(
    roster: Roster, enrolled: Enrollment, models: dict[str, RowCeilings]
) -> None:
    """The log orders enrollments by their serials, so `models` needs a new one."""
    serial, first_serial = (
        1 + secrets.randbelow(2**63 - 1),
        enrolled.first_serial or enrolled.serial,
    )
    roster.uncertified_serials.setdefault(enrolled.name, set()).add(serial)
    _record_member(roster, replace(enrolled, serial=serial, first_serial=first_serial), models)


def _record_member(roster: Roster, member: Enrollment, models: dict[str, RowCeilings]) -> None:
    roster.revoked_members.pop(member.name, None)
    roster.members[member.name] = replace(
        member,
        row_ceilings=models.get(DEFAULT_MODEL),
        models=None if list(models) == [DEFAULT_MODEL] else models,
    )
