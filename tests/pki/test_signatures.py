from datetime import timedelta

import pytest

from fedauc.pki.authority import Authority, CertificateError, generate_key
from fedauc.pki.signatures import sign_key, verify_key

AUTHORITY = Authority.create_root("test")


def create_signature(authority=AUTHORITY, role="replica", lifetime_minutes=5):
    key, lifetime = generate_key(), timedelta(minutes=lifetime_minutes)
    return sign_key(key, authority.issue_certificate(role, "2", key.public_key(), lifetime), b"key")


def test_signature_names_the_replica_and_binds_the_key():
    assert verify_key(AUTHORITY.certificate, b"key", create_signature()) == 2
    with pytest.raises(CertificateError, match="invalid"):
        verify_key(AUTHORITY.certificate, b"other key", create_signature())


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"authority": Authority.create_root("test")}, "unknown authority"),
        ({"role": "member"}, "signed by member"),
        ({"lifetime_minutes": -5}, "expired"),
    ],
)
def test_signature_of_another_certificate_is_refused(options, message):
    with pytest.raises(CertificateError, match=message):
        verify_key(AUTHORITY.certificate, b"key", create_signature(**options))
