"""An operator's directory notes the newest versions that it has seen, and so witnesses a loss."""

import logging
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.protocol.operator_messages import SeenVersions

SEEN_VERSIONS_FILE = "seen-versions-1.json"  # The name has the format version.

logger = logging.getLogger(__name__)


def load_seen_versions(directory: Path) -> SeenVersions | None:
    try:
        return msgspec.json.decode((directory / SEEN_VERSIONS_FILE).read_bytes(), type=SeenVersions)
    except (OSError, ValueError, msgspec.DecodeError):
        return None


def save_seen_version(directory: Path, history_id: str, model_name: str, version: int) -> None:
    """A failed or overtaken write leaves an older note, which is still true."""
    seen = load_seen_versions(directory)
    versions = seen.versions if seen and seen.history_id == history_id else {}
    if version > versions.get(model_name, 0):
        data = msgspec.json.encode(SeenVersions(history_id, versions | {model_name: version}))
        try:
            write_private_file(directory / SEEN_VERSIONS_FILE, data)
        except OSError as error:
            logger.debug("cannot write %s: %s", SEEN_VERSIONS_FILE, error)
