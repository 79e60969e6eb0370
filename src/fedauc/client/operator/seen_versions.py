"""An operator's directory notes the newest versions that it has seen, and so witnesses a loss."""

import logging
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.protocol.operator_messages import SeenVersions

SEEN_VERSIONS_FILE = "seen-versions-1.json"  # The name has the format version.

logger = logging.getLogger(__name__)


class _SeenVersionsFile(msgspec.Struct):
    cluster_id: str  # The first history of every cluster has the same ID.
    seen: SeenVersions


def load_seen_versions(directory: Path, cluster_id: str) -> SeenVersions | None:
    """Ignore the file of another deployment, whose directory this one has overwritten."""
    try:
        data = (directory / SEEN_VERSIONS_FILE).read_bytes()
        stored = msgspec.json.decode(data, type=_SeenVersionsFile)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    return stored.seen if stored.cluster_id == cluster_id else None


def save_seen_version(
    directory: Path, cluster_id: str, history_id: str, model_name: str, version: int
) -> None:
    """A failed or overtaken write leaves an older note, which is still true."""
    seen = load_seen_versions(directory, cluster_id)
    versions = seen.versions if seen and seen.history_id == history_id else {}
    if version > versions.get(model_name, 0):
        seen = SeenVersions(history_id, versions | {model_name: version})
        data = msgspec.json.encode(_SeenVersionsFile(cluster_id, seen))
        try:
            write_private_file(directory / SEEN_VERSIONS_FILE, data)
        except OSError as error:
            logger.debug("cannot write %s: %s", SEEN_VERSIONS_FILE, error)
