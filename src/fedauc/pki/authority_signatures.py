"""Only the holder of the authority's key can prepare or sign a change of the replicas."""

from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from fedauc.pki.authority import Authority, PublicKey
from fedauc.pki.identity import Identity
from fedauc.replication.contract.generation import Generation, GenerationError

_ALGORITHM = ec.ECDSA(hashes.SHA256())


def sign_generation(authority: Authority, generation: Generation) -> Generation:
    return replace(generation, signature=authority.key.sign(generation.signed_content, _ALGORITHM))


def verify_generation(authority: x509.Certificate, generation: Generation) -> None:
    subject = f"generation {generation.number}"
    _verify_signature(authority, generation.signature, generation.signed_content, subject)


def sign_delegation(authority: Authority, identity: Identity) -> bytes:
    """Return the proof that the holder of `identity`'s certificate acts for the authority."""
    return authority.key.sign(_encode_delegation(identity), _ALGORITHM)


def verify_delegation(authority: x509.Certificate, identity: Identity, signature: bytes) -> None:
    subject = f"the request of {identity.role} {identity.name!r}"
    _verify_signature(authority, signature, _encode_delegation(identity), subject)


def _encode_delegation(identity: Identity) -> bytes:
    # Neither a certificate nor a generation's record begins with these bytes.
    return b"fedauc delegation 1\0%d %d" % (identity.serial, identity.key_token)


def _verify_signature(
    authority: x509.Certificate, signature: bytes, content: bytes, subject: str
) -> None:
    try:
        cast(PublicKey, authority.public_key()).verify(signature, content, _ALGORITHM)
    except InvalidSignature:
        raise GenerationError(f"{subject} is not signed by the cluster's authority") from None
