"""The cluster's certificate authority, and signing requests.

- The authority signs leaf certificates directly. It alone chooses the role and the name: only the
  public key is taken from a signing request.
- The subject holds the role (OU) and the name (UID, because CN is limited to 64 bytes).
- The key's fields of `Identity` are in an alternative name. That URI has a host, because Go
  refuses one without a host under a root with name constraints.
- Only a replica's or a worker host's certificate can authenticate a server.
- Keys are ECDSA P-256, which browsers accept for the dashboard (journal/decisions/transport.md).
"""

import hashlib
import ipaddress
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Self, cast
from urllib.parse import parse_qsl, urlencode

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity, Role, validate_name

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
DEFAULT_LIFETIME = timedelta(days=365)
CLOCK_SKEW_ALLOWANCE = timedelta(hours=1)
KEY_URI_PREFIX = "fedauc://key.invalid/?"
_LEGACY_URI_PREFIX = "urn:fedauc:issued:"  # Of 0.4.0, before the issue time in milliseconds.

PrivateKey = ec.EllipticCurvePrivateKey
PublicKey = ec.EllipticCurvePublicKey


class CertificateError(FedaucError):
    """A key, certificate or signing request cannot be used."""


class Authority:
    def __init__(self, key: PrivateKey, certificate: x509.Certificate) -> None:
        self.key = key
        self.certificate = certificate

    @classmethod
    def create_root(cls, cluster_id: str) -> Self:
        key = generate_key()
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"fedauc {cluster_id}")])
        return cls(key, _create_root_builder(subject, key).sign(key, hashes.SHA256()))

    def create_dashboard_root(self, hosts: list[str]) -> x509.Certificate:
        """Return a root certificate of this key that can only authenticate servers at `hosts`.

        The transport's root has no constraints, so that a replica can move to another host.
        """
        subtrees: list[x509.GeneralName] = [
            x509.IPAddress(ipaddress.ip_network(name.value))
            if isinstance(name, x509.IPAddress)
            else name
            for name in map(_parse_host, dict.fromkeys(hosts))
        ]
        # A name type without a permitted subtree is unconstrained, so each gets an unusable one.
        subtrees += [x509.DNSName("invalid"), x509.IPAddress(ipaddress.ip_network("100::/128"))]
        return (
            _create_root_builder(self.certificate.subject, self.key)
            .add_extension(x509.NameConstraints(subtrees, None), critical=True)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
            .sign(self.key, hashes.SHA256())
        )

    def issue_certificate(
        self,
        role: Role,
        name: str,
        public_key: PublicKey,
        lifetime: timedelta = DEFAULT_LIFETIME,
        host: str | None = None,
        not_before: datetime | None = None,
        replaced_tokens: Iterable[int] = (),
        renewed: Identity | None = None,
        lacks_default_model: bool = False,
    ) -> x509.Certificate:
        """`host` lets browsers and Prometheus verify a replica. The transport ignores it.

        A new key has `replaced_tokens`. A renewal copies them from the key's certificate `renewed`.
        """
        validate_name(name)
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
                x509.NameAttribute(NameOID.USER_ID, name),
            ]
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role in ("replica", "worker"):
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = (
            _create_builder(subject, self.certificate.subject, public_key, lifetime, not_before)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(key_identifier, critical=False)
        )
        names = [] if host is None else [_parse_host(host)]
        if query := _encode_key_fields(replaced_tokens, renewed, lacks_default_model):
            names.append(x509.UniformResourceIdentifier(KEY_URI_PREFIX + query))
        if names:
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.sign(self.key, hashes.SHA256())


def generate_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def decode_key(data: bytes) -> PrivateKey:
    """Raises `ValueError`, also for an encrypted key."""
    try:
        return cast(PrivateKey, serialization.load_pem_private_key(data, password=None))
    except (TypeError, UnsupportedAlgorithm) as error:
        raise ValueError(str(error)) from error


def encode_public_key(public_key: PublicKey) -> bytes:
    return public_key.public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
    )


def decode_public_key(data: bytes) -> PublicKey:
    return PublicKey.from_encoded_point(ec.SECP256R1(), data)


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def create_signing_request(key: PrivateKey) -> bytes:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "fedauc")])
    request = x509.CertificateSigningRequestBuilder(subject).sign(key, hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM)


def verify_signing_request(data: bytes) -> PublicKey:
    """Return the public key of a PEM request whose sender holds the private key."""
    try:
        request = x509.load_pem_x509_csr(data)
    except ValueError as error:
        raise CertificateError("the signing request is not in PEM PKCS #10 format") from error
    public_key = request.public_key()
    if not isinstance(public_key, PublicKey) or public_key.curve.name != ec.SECP256R1.name:
        raise CertificateError("the signing request's key must be ECDSA P-256")
    if not request.is_signature_valid:
        raise CertificateError("the signing request's signature is invalid")
    return public_key


def is_issued_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def read_identity(certificate: x509.Certificate) -> Identity:
    """Return the identity in a certificate that `Authority.issue_certificate` created."""
    role, name = (str(attribute.value) for attribute in certificate.subject)
    expires_at = certificate.not_valid_after_utc.timestamp()
    fields = _read_key_fields(certificate)
    return Identity(
        cast(Role, role),
        name,
        certificate.serial_number,
        expires_at,
        int(fields.get("issued", 0)),
        int(fields["renews"]) if "renews" in fields else None,
        tuple(map(int, fields.get("replaces", "").split())),
        compute_key_token(encode_public_key(cast(PublicKey, certificate.public_key()))),
        "lacks_default" in fields,
    )


def compute_key_token(encoded_public_key: bytes) -> int:
    return int.from_bytes(hashlib.sha256(encoded_public_key).digest()[:8]) >> 1


def _encode_key_fields(
    replaced_tokens: Iterable[int], renewed: Identity | None, lacks_default_model: bool
) -> str:
    tokens = renewed.replaced_tokens if renewed else sorted(replaced_tokens)
    fields: dict[str, object] = {"replaces": " ".join(map(str, tokens))}
    fields["lacks_default"] = int(lacks_default_model)
    if renewed:
        fields |= {
            "renews": renewed.first_serial or renewed.serial,
            "issued": renewed.issue_time_ms,
        }
    return urlencode({name: value for name, value in fields.items() if value})


def _read_key_fields(certificate: x509.Certificate) -> dict[str, str]:
    for extension in certificate.extensions:
        if isinstance(extension.value, x509.SubjectAlternativeName):
            for uri in extension.value.get_values_for_type(x509.UniformResourceIdentifier):
                if uri.startswith(KEY_URI_PREFIX):
                    return dict(parse_qsl(uri.removeprefix(KEY_URI_PREFIX)))
                if uri.startswith(_LEGACY_URI_PREFIX):
                    return {"issued": uri.removeprefix(_LEGACY_URI_PREFIX)}
    return {}


def _create_root_builder(subject: x509.Name, key: PrivateKey) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        _create_builder(subject, subject, key.public_key(), AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
    )


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: PublicKey,
    lifetime: timedelta,
    not_before: datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(1 + secrets.randbelow(2**63 - 1))
        .not_valid_before(not_before or now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
