import base64
import errno
import time
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.serialization import (
    BestAvailableEncryption,
    Encoding,
    PrivateFormat,
)

from fedauc.pki.authority import (
    Authority,
    CertificateError,
    create_signing_request,
    encode_certificate,
    encode_key,
    generate_key,
    verify_signing_request,
)
from fedauc.pki.identity import InvalidNameError
from tests.transport.support import issue_credentials

AUTHORITY = Authority.create_root("test")


@pytest.mark.parametrize("name", ["a", "Crédit <b>,OU=operator+UID=x", "銀" * 66])
def test_identity_keeps_the_role_and_the_exact_name(tmp_path, name):
    credentials = issue_credentials(tmp_path, AUTHORITY, "member", name)
    assert (credentials.identity.role, credentials.identity.name) == ("member", name)
    assert 0 < credentials.identity.serial < 2**63
    assert credentials.get_client_context() is credentials.get_client_context()


@pytest.mark.parametrize("name", ["", ".", "..", "../x", "a\nb", "a\0", "\udcff", "x" * 201])
def test_unsafe_name_is_refused(name):
    with pytest.raises(InvalidNameError):
        AUTHORITY.issue_certificate("member", name, generate_key().public_key())


@pytest.mark.parametrize("mode", [0o400, 0o440, 0o640])
def test_key_that_only_its_owner_and_group_can_read_is_accepted(tmp_path, mode):
    credentials = issue_credentials(tmp_path, AUTHORITY, "member", "a")
    (tmp_path / "key.pem").chmod(mode)
    assert credentials.identity.name == "a"


@pytest.mark.parametrize("mode", [0o604, 0o602, 0o444, 0o660])
def test_key_that_others_can_read_or_write_is_refused(tmp_path, mode):
    credentials = issue_credentials(tmp_path, AUTHORITY, "member", "a")
    (tmp_path / "key.pem").chmod(mode)
    with pytest.raises(CertificateError, match="chmod 600"):
        credentials.get_client_context()


def test_certificate_of_another_authority_is_refused(tmp_path):
    credentials = issue_credentials(tmp_path, Authority.create_root("test"), "member", "a")
    (tmp_path / "ca.pem").write_bytes(encode_certificate(AUTHORITY.certificate))
    with pytest.raises(CertificateError, match="unknown authority"):
        credentials.get_client_context()


def test_previous_context_stays_while_key_and_certificate_differ(tmp_path):
    credentials = issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    context = credentials.get_server_context()
    (tmp_path / "key.pem").unlink()
    (tmp_path / "key.pem").touch(mode=0o600)
    (tmp_path / "key.pem").write_bytes(encode_key(generate_key()))
    assert credentials.get_server_context() is context
    issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    assert credentials.get_server_context() is not context


def test_signing_request_must_prove_possession_of_its_key():
    key = generate_key()
    request = create_signing_request(key)
    assert verify_signing_request(request) == key.public_key()
    first_line, *body, last_line = request.splitlines()
    altered = base64.b64decode(b"".join(body)).replace(b"fedauc", b"fedaux")
    with pytest.raises(CertificateError, match="signature"):
        verify_signing_request(b"\n".join([first_line, base64.b64encode(altered), last_line]))
    with pytest.raises(CertificateError, match="PEM"):
        verify_signing_request(b"text")


@pytest.mark.parametrize("file_name", ["certificate.pem", "key.pem"])
def test_identity_and_signer_stay_with_the_context_while_the_files_differ(tmp_path, file_name):
    credentials = issue_credentials(tmp_path / "own", AUTHORITY, "replica", "0")
    issue_credentials(tmp_path / "other", AUTHORITY, "replica", "1")
    context, identity = credentials.get_server_context(), credentials.identity
    (tmp_path / "other" / file_name).replace(tmp_path / "own" / file_name)
    assert credentials.get_server_context() is context
    assert credentials.identity == identity
    assert credentials.verify_key(b"key", credentials.sign_key(b"key")) == 0


def test_renewal_is_read_again_after_a_failed_read(tmp_path, monkeypatch):
    credentials = issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    context = credentials.get_server_context()
    issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        assert credentials.get_server_context() is context
    assert credentials.get_server_context() is not context


def test_renewal_is_used_only_once_it_is_valid(tmp_path, monkeypatch, caplog):
    credentials = issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    identity = credentials.identity
    monkeypatch.setattr("fedauc.pki.authority.CLOCK_SKEW_ALLOWANCE", timedelta(hours=-1))
    issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    context = credentials.get_dashboard_context()
    assert credentials.identity == identity
    assert len(caplog.records) == 1
    monkeypatch.setattr("fedauc.pki.certificates.time", Mock(time=lambda: time.time() + 3700))
    assert credentials.identity != identity
    assert credentials.get_dashboard_context() is not context


def test_encrypted_key_leaves_the_previous_credentials_in_use(tmp_path):
    credentials = issue_credentials(tmp_path, AUTHORITY, "replica", "0")
    identities = [credentials.identity]
    encryption = BestAvailableEncryption(b"password")
    data = generate_key().private_bytes(Encoding.PEM, PrivateFormat.PKCS8, encryption)
    (tmp_path / "key.pem").write_bytes(data)
    with suppress(TypeError):
        identities.append(credentials.identity)
    assert identities == 2 * identities[:1]
