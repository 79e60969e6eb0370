"""The authority renews only the keys that descend from a member's newest enrollment.

A certificate is in the roster file before it leaves this module, so a later key replaces it.
The member's enrollment stays as it is: under a new serial, an outdated roster's models and ceilings
would replace those in the log.
"""

import logging
from collections import defaultdict
from pathlib import Path

from fedauc.deployment.authority_directory import load_authority
from fedauc.deployment.key_selection import MAX_REPLACED_TOKEN_COUNT
from fedauc.deployment.roster import IssuedCertificate, Roster, edit_roster
from fedauc.errors import escape_text
from fedauc.pki.authority import (
    CertificateError,
    compute_key_token,
    encode_certificate,
    read_identity,
)
from fedauc.pki.identity import Identity
from fedauc.pki.renewal import RenewalRequest, issue_renewal, verify_renewal_request

logger = logging.getLogger(__name__)


def sign_renewals(directory: Path, requests: dict[str, RenewalRequest]) -> dict[str, bytes]:
    """Return the new certificate of each member whose request is valid. Log the other requests."""
    authority, certificates = load_authority(directory), {}
    with edit_roster(directory) as roster:
        by_key, newest_by_name = defaultdict(list), {}
        for item in roster.certificates:
            by_key[item.identity.key_token].append(item.identity)
            if item.identity.role == "member":
                newest_by_name[item.identity.name] = item.identity
        for name, request in requests.items():
            try:
                verified = verify_renewal_request(request, authority)
                _check_requester(verified.identity, roster, newest_by_name)
                _check_new_key(verified.identity, by_key[compute_key_token(request.public_key)])
            except CertificateError as error:
                logger.warning("%s", escape_text(f"cannot renew member {name!r}: {error}"))
                continue
            certificate = issue_renewal(verified, authority)
            identity = read_identity(certificate)
            roster.certificates.append(IssuedCertificate(identity, request.public_key))
            certificates[identity.name] = encode_certificate(certificate)
    return certificates


def _check_requester(
    identity: Identity, roster: Roster, newest_by_name: dict[str, Identity]
) -> None:
    if reason := roster.allowlist.describe_refusal(identity):
        raise CertificateError(reason)
    if identity.name not in roster.members:
        raise CertificateError("roster.json does not list it")
    # A roster from a backup is older than the requester, and an undelivered renewal is newer. After
    # any other newer key, this renewal could connect first, and so prevent its own replacement.
    newest = newest_by_name.get(identity.name, identity)
    is_current = newest.key_token in (identity.key_token, *identity.replaced_tokens)
    if not is_current and newest.first_serial != (identity.first_serial or identity.serial):
        raise CertificateError("`fedauc enroll` has issued a newer key, which it does not use")
    if len(identity.replaced_tokens) >= MAX_REPLACED_TOKEN_COUNT:
        raise CertificateError("it has had too many keys; enroll it under another name")


def _check_new_key(requester: Identity, certificates: list[Identity]) -> None:
    """`certificates` are the requested key's, which must be the requester's key or replace it."""
    for item in certificates:
        if item.name != requester.name or requester.key_token not in (
            item.key_token,
            *item.replaced_tokens,
        ):
            raise CertificateError("the requested key is not new")
