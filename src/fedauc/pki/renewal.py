"""A renewed certificate is refused whenever a revocation covers the key that requested it.

It lists the requesting key's token and the tokens that this key lists, and no others. So it
replaces that key, and lacks every revocation token that the key lacks. Both keys sign the request,
so the replicas that carry it can neither forge nor change it.
"""

from datetime import UTC, datetime, timedelta
from typing import Annotated, NamedTuple, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from fedauc.pki.authority import (
    CLOCK_SKEW_ALLOWANCE,
    Authority,
    CertificateError,
    PrivateKey,
    PublicKey,
    compute_key_token,
    decode_key,
    decode_public_key,
    encode_public_key,
    is_issued_by,
    read_identity,
)
from fedauc.pki.certificates import PemFiles
from fedauc.pki.identity import Identity

RENEWAL_PERIOD = timedelta(days=60)  # A member requests a renewal this long before its expiry.
MIN_RENEWED_LIFETIME = timedelta(days=90)
# Cannot begin the content that a TLS 1.3 handshake signs with the same key.
_PREFIX = b"fedauc renewal request 1\0"
_ALGORITHM = ec.ECDSA(hashes.SHA256())
_ShortBytes = Annotated[bytes, msgspec.Meta(max_length=128)]


class RenewalRequest(msgspec.Struct, frozen=True):
    certificate: Annotated[bytes, msgspec.Meta(max_length=30_000)]  # The current one, as PEM.
    public_key: _ShortBytes  # The new one, or the current one if the member keeps it.
    signature: _ShortBytes  # By the current key.
    new_key_signature: _ShortBytes


class VerifiedRequest(NamedTuple):
    identity: Identity  # Of the current certificate.
    public_key: PublicKey
    lifetime: timedelta


def create_renewal_request(files: PemFiles, new_key: PrivateKey) -> RenewalRequest:
    public_key = encode_public_key(new_key.public_key())
    content = _PREFIX + public_key + files.certificate
    signatures = (key.sign(content, _ALGORITHM) for key in (decode_key(files.key), new_key))
    return RenewalRequest(files.certificate, public_key, *signatures)


def verify_renewal_request(request: RenewalRequest, authority: Authority) -> VerifiedRequest:
    """Raise `CertificateError` unless the holder of a member's valid certificate has made it."""
    content = _PREFIX + request.public_key + request.certificate
    try:
        certificate = x509.load_pem_x509_certificate(request.certificate)
        if not is_issued_by(certificate, authority.certificate):
            raise CertificateError("its certificate is from an unknown authority")
        identity, public_key = read_identity(certificate), decode_public_key(request.public_key)
        cast(PublicKey, certificate.public_key()).verify(request.signature, content, _ALGORITHM)
        public_key.verify(request.new_key_signature, content, _ALGORITHM)
    except (ValueError, InvalidSignature) as error:
        raise CertificateError("its signature is invalid") from error
    if identity.role != "member" or certificate.not_valid_after_utc < datetime.now(UTC):
        raise CertificateError(f"{identity.role} {identity.name!r} has no valid member certificate")
    lifetime = certificate.not_valid_after_utc - certificate.not_valid_before_utc
    lifetime = max(lifetime - CLOCK_SKEW_ALLOWANCE, MIN_RENEWED_LIFETIME)
    return VerifiedRequest(identity, public_key, lifetime)


def issue_renewal(request: VerifiedRequest, authority: Authority) -> x509.Certificate:
    identity, key_token = request.identity, compute_key_token(encode_public_key(request.public_key))
    tokens = tuple(sorted({*identity.replaced_tokens, identity.key_token} - {key_token}))
    renewed = msgspec.structs.replace(identity, replaced_tokens=tokens)
    return authority.issue_certificate(
        identity.role,
        identity.name,
        request.public_key,
        request.lifetime,
        renewed=renewed,
        lacks_default_model=identity.lacks_default_model,
    )
