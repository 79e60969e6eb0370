"""One party's key and certificates on disk, and the TLS contexts made from them.

- Contexts are TLS 1.3 only and are cached. The files are checked on every use, so a renewal
  applies to the next connection without a restart.
- The files are loaded together or not at all. While changed ones are unreadable, inconsistent or
  not yet valid, as during a renewal, the previous ones stay in use.
- A key is refused unless only its owner can write it, and only its owner and group can read it.
"""

import logging
import os
import re
import secrets
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from fedauc.pki import authority_signatures, signatures
from fedauc.pki.authority import (
    Authority,
    CertificateError,
    PrivateKey,
    decode_key,
    encode_certificate,
    encode_key,
    generate_key,
    is_issued_by,
    read_identity,
)
from fedauc.pki.compatibility import is_certificate_listed, read_serials
from fedauc.pki.generation_pin import GenerationPin
from fedauc.pki.identity import Identity

AUTHORITY_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"
# See `fedauc.member.renewal`.
NEXT_KEY_FILE, RENEWED_CERTIFICATE_FILE = "next-key.pem", "renewed-certificate.pem"
_NOT_YET_VALID = "its certificate is not yet valid by its clock"
_X509_V_FLAG_NO_CHECK_TIME = 0x200000  # From OpenSSL's x509_vfy.h; `ssl` has no name for it.

logger = logging.getLogger(__name__)


_ContextKind = tuple[int, ssl.VerifyMode]
_CLIENT = ssl.PROTOCOL_TLS_CLIENT, ssl.CERT_REQUIRED
_SERVER = ssl.PROTOCOL_TLS_SERVER, ssl.CERT_REQUIRED
_DASHBOARD = ssl.PROTOCOL_TLS_SERVER, ssl.CERT_NONE
_SERVER_KINDS = {"replica": [_SERVER, _DASHBOARD], "worker": [_SERVER]}  # By role.


class PemFiles(NamedTuple):
    authority: bytes
    certificate: bytes
    key: bytes


class _LoadedFiles(NamedTuple):
    pem_files: PemFiles
    authority: x509.Certificate
    certificate: x509.Certificate
    key: PrivateKey
    identity: Identity
    contexts: dict[_ContextKind, ssl.SSLContext]


class Credentials:
    checks_peer_validity = True  # Whether this machine's clock must be in a peer's validity period.

    def __init__(self, directory: Path, state_directory: Path | None = None) -> None:
        """`state_directory` holds the files that change, if `directory` is read-only."""
        self.directory, self.state_directory = Path(directory), Path(state_directory or directory)
        self._cached: tuple[object, _LoadedFiles | None] = None, None  # With the files' stamp.
        self._logged_error = ""
        self.legacy_serials = read_serials(self.directory)
        self.pin = GenerationPin(
            self.state_directory, lambda: self._get_files().authority, self.directory
        )

    @property
    def identity(self) -> Identity:
        return self._get_files().identity

    def is_revoked(self) -> bool:
        return self.is_peer_revoked(self.identity)

    def is_peer_revoked(self, identity: Identity) -> bool:
        """Return whether an earlier release stored the revocation. The log has all later ones."""
        return is_certificate_listed(identity, self.legacy_serials)

    def describe_invalidity(self) -> str:
        """Return why peers would refuse this machine's certificate, or "" if they would not."""
        if self.is_revoked():
            return "its certificate is revoked"
        return _describe_invalidity(self._get_files().certificate)

    def get_pem_files(self) -> PemFiles:
        """Return the contents that are in use, which can differ from those on disk."""
        return self._get_files().pem_files

    def set_previous_files(self, pem_files: PemFiles) -> None:
        """Use a parent process's `pem_files` for as long as it would refuse those on disk."""
        authority = x509.load_pem_x509_certificate(pem_files.authority)
        certificate = x509.load_pem_x509_certificate(pem_files.certificate)
        self._cached = None, _load_files(authority, certificate, decode_key(pem_files.key))

    def get_client_context(self) -> ssl.SSLContext:
        return self._get_context(_CLIENT)

    def get_server_context(self) -> ssl.SSLContext:
        return self._get_context(_SERVER)

    def get_dashboard_context(self) -> ssl.SSLContext:
        """Return a server context that asks for no certificate. HTTP authenticates the client."""
        return self._get_context(_DASHBOARD)

    def sign_key(self, masking_key: bytes) -> bytes:
        files = self._get_files()
        return signatures.sign_key(files.key, files.certificate, masking_key)

    def verify_key(self, masking_key: bytes, signature: bytes) -> int:
        """Return the ID of the replica that signed `masking_key`, or raise `CertificateError`."""
        authority = self._get_files().authority
        return signatures.verify_key(
            authority, masking_key, signature, self.legacy_serials, self.pin
        )

    def verify_delegation(self, identity: Identity, signature: bytes) -> None:
        authority_signatures.verify_delegation(self._get_files().authority, identity, signature)

    def _get_context(self, kind: _ContextKind) -> ssl.SSLContext:
        files = self._get_files()
        return files.contexts.get(kind) or _create_context(files.pem_files, *kind)

    def _get_files(self) -> _LoadedFiles:
        cached_stamp, previous = self._cached
        try:
            stamp = [
                (status.st_ino, status.st_ctime_ns)
                for name in (AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)
                for status in [(self.directory / name).stat()]
            ]
            with suppress(OSError):
                status = (self.state_directory / RENEWED_CERTIFICATE_FILE).stat()
                stamp.append((status.st_ino, status.st_ctime_ns))
            if previous and stamp == cached_stamp:
                return previous
            files = self._read_files()
            is_replacing_valid = previous and not _describe_invalidity(previous.certificate)
            if is_replacing_valid and _describe_invalidity(files.certificate) == _NOT_YET_VALID:
                raise CertificateError(_NOT_YET_VALID)
        except (OSError, ValueError, CertificateError) as error:
            message = f"cannot load the credentials in {self.directory}: {error}"
            if previous is None:
                raise CertificateError(message) from error
            if message != self._logged_error:
                logger.warning("%s; the previous credentials stay in use", message)
            self._logged_error = message
            return previous
        self._cached, self._logged_error = (stamp, files), ""
        return files

    def _read_files(self) -> _LoadedFiles:
        authority = read_certificate(self.directory / AUTHORITY_FILE)
        certificate = read_certificate(self.directory / CERTIFICATE_FILE)
        if not is_issued_by(certificate, authority):
            raise CertificateError(
                f"{CERTIFICATE_FILE} is from an unknown authority, not the one in {AUTHORITY_FILE}"
            )
        with suppress(OSError, ValueError, CertificateError):
            renewed = read_certificate(self.state_directory / RENEWED_CERTIFICATE_FILE)
            if is_issued_by(renewed, authority) and _is_successor(renewed, certificate):
                return _load_files(authority, renewed, self._find_key(renewed))
        return _load_files(authority, certificate, self._find_key(certificate))

    def _find_key(self, certificate: x509.Certificate) -> PrivateKey:
        key = _read_key(self.directory / KEY_FILE)
        if key.public_key() != certificate.public_key():
            with suppress(FileNotFoundError):
                key = _read_key(self.directory / NEXT_KEY_FILE)
        if key.public_key() != certificate.public_key():
            raise CertificateError(f"{KEY_FILE} is not the key of {CERTIFICATE_FILE}")
        return key


class EphemeralCredentials(Credentials):
    """An operator's credentials that exist only in the memory of the authority's process.

    No revocation covers the random name. They have the authority's validity period and ignore the
    replicas', so neither a wrong clock nor an expired replica stops `enroll` or `revoke`.
    """

    checks_peer_validity = False

    def __init__(self, directory: Path, authority: Authority) -> None:
        super().__init__(directory)
        key, name = generate_key(), f"authority-{secrets.token_hex(8)}"
        not_before = authority.certificate.not_valid_before_utc
        lifetime = authority.certificate.not_valid_after_utc - datetime.now(UTC)
        certificate = authority.issue_certificate(
            "operator", name, key.public_key(), lifetime, not_before=not_before
        )
        self._files = _load_files(authority.certificate, certificate, key)
        self._files.contexts[_CLIENT].verify_flags |= _X509_V_FLAG_NO_CHECK_TIME

    def _get_files(self) -> _LoadedFiles:
        return self._files


def is_ephemeral(identity: Identity) -> bool:
    return re.fullmatch("authority-[0-9a-f]{16}", identity.name) is not None


def _is_successor(renewed: x509.Certificate, certificate: x509.Certificate) -> bool:
    """Return whether `renewed` replaces the key of `certificate`, or certifies it for longer."""
    if renewed.subject != certificate.subject:
        return False
    if renewed.public_key() == certificate.public_key():
        return renewed.not_valid_after_utc > certificate.not_valid_after_utc
    return read_identity(certificate).key_token in read_identity(renewed).replaced_tokens


def _read_key(path: Path) -> PrivateKey:
    check_private(path)
    return decode_key(path.read_bytes())


def _load_files(
    authority: x509.Certificate, certificate: x509.Certificate, key: PrivateKey
) -> _LoadedFiles:
    pem_files = PemFiles(
        encode_certificate(authority), encode_certificate(certificate), encode_key(key)
    )
    identity = read_identity(certificate)
    kinds: list[_ContextKind] = [_CLIENT, *_SERVER_KINDS.get(identity.role, [])]
    contexts = {kind: _create_context(pem_files, *kind) for kind in kinds}
    return _LoadedFiles(pem_files, authority, certificate, key, identity, contexts)


def _create_context(
    pem_files: PemFiles, protocol: int, verify_mode: ssl.VerifyMode
) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The transport checks the replica id in the certificate instead of the host name.
    context.check_hostname = False
    context.verify_mode = verify_mode
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0  # No client resumes a session, and tickets cost CPU time.
    context.load_verify_locations(cadata=pem_files.authority.decode())
    with _open_pipe(pem_files.certificate) as certificate, _open_pipe(pem_files.key) as key:
        context.load_cert_chain(certificate, key)
    return context


@contextmanager
def _open_pipe(data: bytes) -> Iterator[str]:
    """Yield a path that returns `data` once, for `ssl`, which loads keys only from paths."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb"):
        with os.fdopen(write_descriptor, "wb") as pipe:
            pipe.write(data)  # A key or certificate is smaller than the smallest pipe buffer.
        yield f"/dev/fd/{read_descriptor}"


def _describe_invalidity(certificate: x509.Certificate) -> str:
    if time.time() < certificate.not_valid_before_utc.timestamp():
        return _NOT_YET_VALID
    if time.time() >= certificate.not_valid_after_utc.timestamp():
        return "its certificate has expired by its clock"
    return ""


def read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError as error:
        raise CertificateError(f"{path} is not a PEM certificate") from error


def check_private(path: Path) -> None:
    if path.stat().st_mode & 0o037:  # A mounted secret is readable through its group.
        raise CertificateError(f"{path} is accessible to other users; run: chmod 600 {path}")
