"""Loads the certificate authority from the first operator's directory."""

from pathlib import Path

from fedauc.deployment.config import (
    OperatorConfig,
    load_operator_config,
)
from fedauc.pki.authority import (
    Authority,
    decode_key,
)
from fedauc.pki.certificates import (
    AUTHORITY_FILE,
    EphemeralCredentials,
    check_private,
    read_certificate,
)

AUTHORITY_KEY_FILE = "ca-key.pem"


def load_authority(operator_directory: Path) -> Authority:
    key_path = operator_directory / AUTHORITY_KEY_FILE
    check_private(key_path)
    certificate = read_certificate(operator_directory / AUTHORITY_FILE)
    return Authority(decode_key(key_path.read_bytes()), certificate)


def load_authority_config(operator_directory: Path) -> OperatorConfig:
    """Return a client configuration that works while `admin` is expired, revoked or missing."""
    config = load_operator_config(operator_directory)
    credentials = EphemeralCredentials(config.directory, load_authority(config.directory))
    credentials.legacy_serials = config.credentials.legacy_serials
    config.credentials = credentials
    return config
