"""A member requests only a key that it has generated while its current key was in use.

So a key from before a revocation is never requested by a key from after it. The first line of
`NEXT_KEY_FILE` names the requesting key, and the file is durable before it is requested.

After a crash at any step, the directory has a certificate with its key. Writing
`RENEWED_CERTIFICATE_FILE` is the only step that changes the identity: `Credentials` accepts the key
from either key file, and prefers that certificate to one of a key that it replaces.

A key that another system manages would return after its replacement, so it is certified again.
"""

import asyncio
import logging
import stat
import time
from collections.abc import Callable

from cryptography import x509

from fedauc.files import replace_file, write_private_file
from fedauc.pki.authority import (
    CertificateError,
    PrivateKey,
    decode_key,
    encode_key,
    generate_key,
    is_issued_by,
    read_identity,
)
from fedauc.pki.certificates import (
    CERTIFICATE_FILE,
    KEY_FILE,
    NEXT_KEY_FILE,
    RENEWED_CERTIFICATE_FILE,
    Credentials,
)
from fedauc.pki.renewal import RENEWAL_PERIOD, RenewalRequest, create_renewal_request
from fedauc.protocol.member_messages import RequestRenewal, encode_message
from fedauc.transport.endpoints import Connection

CHECK_INTERVAL_SECONDS = 10.0
REQUEST_INTERVAL_SECONDS = 3600.0

logger = logging.getLogger(__name__)


class CertificateRenewer:
    """Requests a renewal that is due, and presents a new certificate once no job runs."""

    def __init__(self, credentials: Credentials, is_idle: Callable[[], bool]) -> None:
        self._credentials, self._is_idle = credentials, is_idle
        self._request_times: dict[Connection, float] = {}  # When each gets the next request.

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self._check_connections()

    def add_connection(self, connection: Connection) -> None:
        self._request_times[connection] = 0.0
        connection.closed.add_done_callback(lambda _: self._request_times.pop(connection))
        if connection.own_serial == self._credentials.identity.serial:
            self._send_request(connection)

    def handle_certificate(self, data: bytes) -> None:
        try:
            if install_certificate(self._credentials, data):
                logger.info("renewed the certificate of %s", self._credentials.identity.name)
        except (OSError, ValueError) as error:
            logger.warning("cannot install the renewed certificate: %s", error)

    def _check_connections(self) -> None:
        serial = self._credentials.identity.serial
        for connection, request_time in self._request_times.items():
            if connection.own_serial == serial and request_time < time.monotonic():
                self._send_request(connection)
            elif connection.own_serial != serial and self._is_idle():
                connection.close("the member's certificate was renewed")

    def _send_request(self, connection: Connection) -> None:
        self._request_times[connection] = time.monotonic() + REQUEST_INTERVAL_SECONDS
        try:
            if request := prepare_renewal(self._credentials):
                connection.send(encode_message(RequestRenewal(request)))
        except (OSError, CertificateError) as error:
            logger.warning("the certificate expires soon, but cannot be renewed: %s", error)


def prepare_renewal(credentials: Credentials) -> RenewalRequest | None:
    """Return the request if a renewal is due. Raises `OSError`."""
    _move_next_key(credentials)
    if credentials.identity.expires_at > time.time() + RENEWAL_PERIOD.total_seconds():
        return None
    if (key := _find_requested_key(credentials)) is None:
        key = generate_key()
        data = _encode_requester(credentials) + encode_key(key)
        write_private_file(credentials.directory / NEXT_KEY_FILE, data, is_durable=True)
    return create_renewal_request(credentials.get_pem_files(), key)


def install_certificate(credentials: Credentials, data: bytes) -> bool:
    """Return whether `data` answers the pending request, and is now in use. Raises `OSError`."""
    certificate, key = x509.load_pem_x509_certificate(data), _find_requested_key(credentials)
    authority = x509.load_pem_x509_certificate(credentials.get_pem_files().authority)
    if not (key and key.public_key() == certificate.public_key()):
        return False
    if not is_issued_by(certificate, authority):
        return False
    current, renewed = credentials.identity, read_identity(certificate)
    is_valid = certificate.not_valid_before_utc.timestamp() <= time.time() < renewed.expires_at
    if not is_valid or (renewed.role, renewed.name) != (current.role, current.name):
        return False
    if renewed.expires_at <= current.expires_at:  # Each replica delivers it.
        return False
    with replace_file(credentials.state_directory / RENEWED_CERTIFICATE_FILE) as temporary_path:
        temporary_path.write_bytes(data)
    _move_next_key(credentials)
    return True


def _find_requested_key(credentials: Credentials) -> PrivateKey | None:
    mode = (credentials.directory / KEY_FILE).lstat().st_mode
    is_writable = credentials.state_directory == credentials.directory and mode & stat.S_IWUSR
    if is_writable and not stat.S_ISLNK(mode):
        key = _read_next_key(credentials, _encode_requester(credentials))
        if key or credentials.identity.replaced_tokens:
            return key
        # A file of 0.5.0 names no requester, and the authority may already have certified its key.
        # The current key is the name's first, so no other key can have created that file.
        return _read_next_key(credentials, b"-----BEGIN")
    return decode_key(credentials.get_pem_files().key)


def _encode_requester(credentials: Credentials) -> bytes:
    """PEM parsers skip the text before a block (RFC 7468), so the line can stay in `KEY_FILE`."""
    return f"Replaces key {credentials.identity.key_token}\n".encode()


def _move_next_key(credentials: Credentials) -> None:
    """Finish a renewal whose key is in use."""
    directory, files = credentials.directory, credentials.get_pem_files()
    if (key := _read_next_key(credentials)) and encode_key(key) == files.key:
        with replace_file(directory / CERTIFICATE_FILE) as temporary_path:
            temporary_path.write_bytes(files.certificate)
        (directory / NEXT_KEY_FILE).replace(directory / KEY_FILE)


def _read_next_key(credentials: Credentials, prefix: bytes = b"") -> PrivateKey | None:
    """Return None unless the file starts with `prefix`."""
    try:
        data = (credentials.directory / NEXT_KEY_FILE).read_bytes()
        return decode_key(data) if data.startswith(prefix) else None
    except (FileNotFoundError, ValueError):
        return None
