"""A replica's signature on its masking key, which reaches the members through the leader."""

from collections.abc import Set
from datetime import UTC, datetime
from typing import cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedauc.pki.authority import (
    CertificateError,
    PrivateKey,
    PublicKey,
    encode_certificate,
    is_issued_by,
    read_identity,
)
from fedauc.pki.compatibility import is_certificate_listed
from fedauc.pki.generation_pin import GenerationPin

# Cannot begin the content that a TLS 1.3 handshake signs with the same key.
_PREFIX = b"fedauc masking key 1\0"
_ALGORITHM = ec.ECDSA(hashes.SHA256())


class _Signature(msgspec.Struct):
    certificate: bytes
    value: bytes


def sign_key(key: PrivateKey, certificate: x509.Certificate, masking_key: bytes) -> bytes:
    """Return `certificate` and its key's signature on `masking_key`."""
    signature = key.sign(_PREFIX + masking_key, _ALGORITHM)
    return msgspec.msgpack.encode(_Signature(encode_certificate(certificate), signature))


def verify_key(
    authority: x509.Certificate,
    masking_key: bytes,
    signature: bytes,
    revoked_serials: Set[int] = frozenset(),
    pin: GenerationPin | None = None,
) -> int:
    """Return the ID of the replica that signed `masking_key`, or raise `CertificateError`."""
    try:
        fields = msgspec.msgpack.decode(signature, type=_Signature)
        certificate = x509.load_pem_x509_certificate(fields.certificate)
        if not is_issued_by(certificate, authority):
            raise CertificateError("the masking key's certificate is from an unknown authority")
        cast(PublicKey, certificate.public_key()).verify(
            fields.value, _PREFIX + masking_key, _ALGORITHM
        )
    except (msgspec.DecodeError, ValueError, InvalidSignature) as error:
        raise CertificateError("the masking key's signature is invalid") from error
    identity = read_identity(certificate)
    if identity.role != "replica":
        raise CertificateError(f"the masking key is signed by {identity.role} {identity.name!r}")
    if certificate.not_valid_after_utc < datetime.now(UTC):
        raise CertificateError(f"the certificate of replica {identity.name} has expired")
    if is_certificate_listed(identity, revoked_serials):
        raise CertificateError(f"the certificate of replica {identity.name} is revoked")
    if pin and (reason := pin.describe_refusal(identity)):
        raise CertificateError(reason)
    return int(identity.name)
