"""Selects the key that an enrollment certifies: the name's newest, unless that is revoked.

- A key that has a certificate of the name is renewed. Only a key without one lists the name's
  tokens, so a renewal never undoes a revocation, whether or not the authority knows of it.
- A signing request has no proof of its age. After a revocation, the operator declares it new.
- A member keeps a current key that the log has and the roster lacks. It gets no certificate.
- No certificate is written beside another key.
- A replica's finished output directory gets a new key, because a machine may run its copy.
"""

from collections import defaultdict
from collections.abc import Set
from contextlib import suppress
from pathlib import Path
from typing import cast

import msgspec

from fedauc.deployment.applicants import Applicant, ProvisioningError, check_empty, list_files
from fedauc.deployment.config import (
    DASHBOARD_PASSWORD_FILE,
    load_operator_config,
    load_replica_config,
)
from fedauc.deployment.roster import IssuedCertificate, Roster
from fedauc.errors import FedaucError
from fedauc.pki.allowlist import NO_KEY
from fedauc.pki.authority import (
    PublicKey,
    compute_key_token,
    decode_key,
    decode_public_key,
    encode_key,
    encode_public_key,
    generate_key,
    read_identity,
)
from fedauc.pki.certificates import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, read_certificate
from fedauc.pki.compatibility import REVOCATION_FILE, has_cutoff
from fedauc.pki.generation_pin import PIN_FILE
from fedauc.pki.identity import OPERATOR_ROLES, Identity, Role

MAX_REPLACED_TOKEN_COUNT = 1000  # Such a certificate has 20 kB.


class SelectedKey(msgspec.Struct, frozen=True):
    public_key: PublicKey
    file_changes: dict[Path, bytes | None]  # The new content, or None to delete the file.
    renewed: Identity | None  # The key's newest certificate of this name.
    replaced_tokens: set[int]  # For a key without `renewed`.
    is_rekeyed: bool  # A renewal was requested, but the directory gets a new key.


class KeySelector:
    def __init__(
        self, roster: Roster, operator_directory: Path, revoked_replica_tokens: Set[int]
    ) -> None:
        self._roster, self._operator_directory = roster, operator_directory
        self._by_name: defaultdict[tuple[Role, str], list[IssuedCertificate]] = defaultdict(list)
        self._by_key: defaultdict[bytes, list[Identity]] = defaultdict(list)
        self._revoked_replica_tokens = revoked_replica_tokens
        self._retired_tokens = revoked_replica_tokens | {
            token
            for entries in roster.allowlist.entries.values()
            for entry in entries.values()
            for token in entry.retired_tokens
        }
        for certificate in roster.certificates:
            self._index_certificate(certificate)

    def has_unknown_key(self, applicant: Applicant, directory: Path) -> bool:
        """Return whether `applicant` would renew an admitted key whose public key is unknown."""
        if applicant.output_directory is not None or applicant.public_key is not None:
            return False
        certificates = self._by_name[applicant.role, applicant.name]
        certificates = [*certificates, *filter(None, [_read_stored_certificate(directory)])]
        token = self._roster.allowlist.get_entry(applicant.role, applicant.name).key_token
        return (
            token != NO_KEY
            and token not in self._retired_tokens
            and all(
                item.identity.key_token != token and self._is_revoked(item.public_key)
                for item in certificates
            )
        )

    def select_key(self, applicant: Applicant, directory: Path) -> SelectedKey:
        certificates = self._by_name[applicant.role, applicant.name]
        # A replica's newest key can be that of a cancelled change.
        candidates = [
            item
            for item in certificates
            if item.identity.key_token not in self._revoked_replica_tokens
        ]
        previous = (candidates or certificates)[-1] if certificates else None
        if applicant.output_directory is not None or directory == self._operator_directory:
            previous = None  # These directories are used as they are, so they need their key.
        if stored := _read_stored_certificate(directory):
            self._index_certificate(stored)  # A roster from a backup can lack it.
        key_path = directory / KEY_FILE
        public_key, file_changes = self._find_or_generate_key(applicant, key_path, previous)
        encoded_key = encode_public_key(public_key)
        if applicant.role == "replica" and applicant.public_key is None:
            _check_key_owner(applicant.name, encoded_key, self._roster.certificates)
        is_rekeyed = (
            applicant.output_directory is None
            and bool(file_changes.get(key_path, key_path.exists()))
            and any(self._is_revoked(item.public_key) for item in (previous, stored) if item)
            and not (stored and stored.public_key == encoded_key)
        )
        renewed = self._find_certificate(applicant, encoded_key)
        if applicant.public_key is not None and not (renewed or applicant.is_new_key):
            self._require_unrevoked_name(applicant)
        replaced_tokens = set() if renewed else self._list_replaced_tokens(applicant)
        return SelectedKey(public_key, file_changes, renewed, replaced_tokens, is_rekeyed)

    def _index_certificate(self, certificate: IssuedCertificate) -> None:
        identity = certificate.identity
        self._by_name[identity.role, identity.name].append(certificate)
        self._by_key[certificate.public_key].append(identity)

    def _find_certificate(self, applicant: Applicant, encoded_key: bytes) -> Identity | None:
        certificates = reversed(self._by_name[applicant.role, applicant.name])
        return next(
            (item.identity for item in certificates if item.public_key == encoded_key), None
        )

    def _is_revoked(self, encoded_key: bytes) -> bool:
        return compute_key_token(encoded_key) in self._retired_tokens or any(
            map(self._roster.allowlist.describe_refusal, self._by_key[encoded_key])
        )

    def _require_unrevoked_name(self, applicant: Applicant) -> None:
        """A revocation covers keys that neither the log nor an outdated roster knows."""
        role, name, allowlist = applicant.role, applicant.name, self._roster.allowlist
        tokens = allowlist.get_entry(role, name).revocation_tokens
        if role != "replica" and (tokens or has_cutoff(role, name, allowlist.revoked_serials)):
            raise ProvisioningError(
                f"{role} {name!r} was revoked, and the signing request may be that of a revoked "
                "key. Ask for a new request, and enroll it with --new-key"
            )

    def _list_replaced_tokens(self, applicant: Applicant) -> set[int]:
        """Return no token for a name's first key, so that its admission needs no log entry."""
        role, name, allowlist = applicant.role, applicant.name, self._roster.allowlist
        tokens = allowlist.get_entry(role, name).list_tokens()
        tokens.update(item.identity.key_token for item in self._by_name[role, name])
        if len(tokens) > MAX_REPLACED_TOKEN_COUNT:
            raise ProvisioningError(
                f"{role} {name!r} has had {len(tokens):,} keys and revocations; the limit is "
                f"{MAX_REPLACED_TOKEN_COUNT:,}, so enroll it under another name"
            )
        has_history = tokens or has_cutoff(role, name, allowlist.revoked_serials)
        return {NO_KEY, *tokens} if has_history or applicant.output_directory else set()

    def _find_or_generate_key(
        self, applicant: Applicant, key_path: Path, previous: IssuedCertificate | None
    ) -> tuple[PublicKey, dict[Path, bytes | None]]:
        public_key = applicant.public_key
        if public_key is not None and self._is_revoked(encode_public_key(public_key)):
            raise ProvisioningError("the signing request's key is revoked; create a new request")
        if public_key is None and previous and not self._is_revoked(previous.public_key):
            public_key = decode_public_key(previous.public_key)
        stored_key = _read_public_key(key_path)
        encoded_key = b"" if stored_key is None else encode_public_key(stored_key)
        is_own = self._find_certificate(applicant, encoded_key) is not None
        is_usable = not self._is_revoked(encoded_key) and (is_own or not self._by_key[encoded_key])
        if (directory := applicant.output_directory) is not None:
            if public_key is None and _is_replica_output(applicant, self._operator_directory):
                key = generate_key()
                changes = {directory / CERTIFICATE_FILE: None, key_path: encode_key(key)}
                return key.public_key(), changes
            self._check_output_directory(applicant, key_path, is_own, is_usable)
        if stored_key is not None and is_usable:
            if public_key not in (None, stored_key):
                raise ProvisioningError(
                    f"{key_path} is not revoked, but {applicant.role} {applicant.name!r} has a "
                    "newer key from --output or --request; delete this file to certify the "
                    "newer key"
                )
            return stored_key, {}
        if public_key is not None:
            return public_key, {} if stored_key is None else {key_path: None}
        key = generate_key()
        return key.public_key(), {key_path: encode_key(key)}

    def _check_output_directory(
        self, applicant: Applicant, key_path: Path, is_own: bool, is_usable: bool
    ) -> None:
        """Require an empty directory, or one that an interrupted enrollment has left."""
        directory = key_path.parent
        config_role = "operator" if applicant.role in OPERATOR_ROLES else applicant.role
        # An interrupted command leaves only the key, or an enrolled key without its configuration.
        has_only_key = list_files(directory) == [key_path]
        is_unfinished = (has_only_key and not key_path.lstat().st_mode & 0o077) or (
            is_own and not (directory / f"{config_role}.toml").exists()
        )
        if applicant.public_key is not None and not key_path.exists():
            is_unfinished = _is_unfinished_output(
                directory, applicant.public_key, self._operator_directory
            )
        if is_own and is_usable and not is_unfinished:
            advice = "" if applicant.role == "replica" else "use that, or "
            raise ProvisioningError(
                f"{directory} is not empty: it holds a finished enrollment of {applicant.role} "
                f"{applicant.name!r}; {advice}name a new directory for a new key"
            )
        if not (is_usable and is_unfinished):
            check_empty(directory)


def _read_stored_certificate(directory: Path) -> IssuedCertificate | None:
    with suppress(OSError, ValueError, FedaucError):
        certificate = read_certificate(directory / CERTIFICATE_FILE)
        public_key = encode_public_key(cast(PublicKey, certificate.public_key()))
        return IssuedCertificate(read_identity(certificate), public_key)
    return None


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


def _is_replica_output(applicant: Applicant, operator_directory: Path) -> bool:
    """Return whether the output directory has only an enrollment of this replica, and no log."""
    directory, config_name = cast(Path, applicant.output_directory), "replica.toml"
    names = {path.name for path in list_files(directory)}
    names -= {KEY_FILE, CERTIFICATE_FILE, AUTHORITY_FILE, DASHBOARD_PASSWORD_FILE, REVOCATION_FILE}
    if applicant.role != "replica" or names - {PIN_FILE} != {config_name}:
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
        return path.name in (REVOCATION_FILE, PIN_FILE) and (directory / AUTHORITY_FILE).exists()

    return all(map(is_expected, list_files(directory)))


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
