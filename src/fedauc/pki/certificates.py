"""One party's key and certificates on disk, and the TLS contexts made from them.

- Contexts are TLS 1.3 only and are cached. The files are checked on every use, so a renewal
  applies to the next connection without a restart.
- While changed files are inconsistent, as during a renewal, the previous ones stay in use.
- A key that other users can access is refused.
"""

import logging
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509

from fedauc.pki import signatures
from fedauc.pki.authority import (
    CertificateError,
    PrivateKey,
    decode_key,
    is_issued_by,
    read_identity,
)
from fedauc.pki.identity import Identity

AUTHORITY_FILE = "ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"

logger = logging.getLogger(__name__)


class _Signer(NamedTuple):
    key: PrivateKey
    certificate: x509.Certificate
    identity: Identity


class Credentials:
    def __init__(self, directory: Path) -> None:
        self.directory = Path(directory)
        self._cache: dict[str, tuple[object, Any]] = {}

    @property
    def identity(self) -> Identity:
        return self._get_signer().identity

    def get_client_context(self) -> ssl.SSLContext:
        return self._get_context(ssl.PROTOCOL_TLS_CLIENT, ssl.CERT_REQUIRED)

    def get_server_context(self) -> ssl.SSLContext:
        return self._get_context(ssl.PROTOCOL_TLS_SERVER, ssl.CERT_REQUIRED)

    def get_dashboard_context(self) -> ssl.SSLContext:
        """Return a server context that asks for no certificate. HTTP authenticates the client."""
        return self._get_context(ssl.PROTOCOL_TLS_SERVER, ssl.CERT_NONE)

    def sign_key(self, masking_key: bytes) -> bytes:
        signer = self._get_signer()
        return signatures.sign_key(signer.key, signer.certificate, masking_key)

    def verify_key(self, masking_key: bytes, signature: bytes) -> int:
        """Return the ID of the replica that signed `masking_key`, or raise `CertificateError`."""
        path = self.directory / AUTHORITY_FILE
        authority = self._load_cached("authority", lambda: read_certificate(path))
        return signatures.verify_key(authority, masking_key, signature)

    def _get_signer(self) -> _Signer:
        signer: _Signer = self._load_cached("signer", self._read_signer)
        return signer

    def _get_context(self, protocol: int, verify_mode: ssl.VerifyMode) -> ssl.SSLContext:
        self._get_signer()  # Caches the identity of the certificate that the context presents.
        context: ssl.SSLContext = self._load_cached(
            f"{protocol} {verify_mode}", lambda: self._create_context(protocol, verify_mode)
        )
        return context

    def _load_cached(self, cache_key: str, load: Callable[[], Any]) -> Any:
        cached_stamp, value = self._cache.get(cache_key, (None, None))
        stamp = None
        try:
            stamp = [
                (status.st_ino, status.st_ctime_ns)
                for name in (AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)
                for status in [(self.directory / name).stat()]
            ]
            if stamp != cached_stamp:
                value = load()
        except (OSError, ValueError, CertificateError) as error:
            message = f"cannot load the credentials in {self.directory}: {error}"
            if value is None:
                raise CertificateError(message) from error
            if stamp != cached_stamp:
                logger.warning("%s; the previous credentials stay in use", message)
        self._cache[cache_key] = (stamp, value)
        return value

    def _read_signer(self) -> _Signer:
        """Every use of the files passes these checks."""
        certificate = read_certificate(self.directory / CERTIFICATE_FILE)
        if not is_issued_by(certificate, read_certificate(self.directory / AUTHORITY_FILE)):
            raise CertificateError(
                f"{CERTIFICATE_FILE} is from an unknown authority, not the one in {AUTHORITY_FILE}"
            )
        check_private(self.directory / KEY_FILE)
        key = decode_key((self.directory / KEY_FILE).read_bytes())
        if key.public_key() != certificate.public_key():
            raise CertificateError(f"{KEY_FILE} is not the key of {CERTIFICATE_FILE}")
        return _Signer(key, certificate, read_identity(certificate))

    def _create_context(self, protocol: int, verify_mode: ssl.VerifyMode) -> ssl.SSLContext:
        self._read_signer()
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The transport checks the replica id in the certificate instead of the host name.
        context.check_hostname = False
        context.verify_mode = verify_mode
        if protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0  # No client resumes a session, and tickets cost CPU time.
        context.load_verify_locations(self.directory / AUTHORITY_FILE)
        context.load_cert_chain(self.directory / CERTIFICATE_FILE, self.directory / KEY_FILE)
        return context


def read_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError as error:
        raise CertificateError(f"{path} is not a PEM certificate") from error


def check_private(path: Path) -> None:
    if path.stat().st_mode & 0o077:
        raise CertificateError(f"{path} is accessible to other users; run: chmod 600 {path}")
