"""The authority's revocations at a forced generation, which a restored log may lack.

Each voter stores them before that generation is signed, so none ever admits a key that they refuse.
Its first leader commits them. After that the file has no effect, so its damage stops no replica.
"""

import logging
from pathlib import Path

import msgspec

from fedauc.files import write_private_file
from fedauc.rounds.state.records import AllowlistRecord

REQUIRED_REVOCATIONS_FILE = "required-revocations-1.json"  # The name has the format version.

logger = logging.getLogger(__name__)


def save_required_revocations(directory: Path, records: list[AllowlistRecord]) -> None:
    data = msgspec.json.encode(records)
    write_private_file(directory / REQUIRED_REVOCATIONS_FILE, data, is_durable=True)


def load_required_revocations(directory: Path) -> list[AllowlistRecord]:
    path = directory / REQUIRED_REVOCATIONS_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[AllowlistRecord])
    except FileNotFoundError:
        return []
    except (OSError, ValueError, msgspec.DecodeError) as error:
        logger.warning("cannot read %s: %s", path, error)
        return []
