"""A local copy of the replicated state, so that a restart does not replay the whole log.

It is only a cache. A missing, damaged or outdated file costs a replay, so it needs no fsync.
"""

import logging
from pathlib import Path

import msgspec

from fedauc import __version__
from fedauc.files import write_private_file
from fedauc.protocol.audit import AuditEvent
from fedauc.rounds.state.records import compute_digest
from fedauc.rounds.state.replicated_state import ClusterState, decode_state, encode_state
from fedauc.rounds.state.table_history import TableEvent

logger = logging.getLogger(__name__)

# A field that the writer lacked would decode to its default, not to what the log determines.
_SCHEMA = msgspec.json.schema(
    tuple[ClusterState, AuditEvent, TableEvent], schema_hook=lambda _: {"type": "array"}
)
_SCHEMA_DIGEST = compute_digest(msgspec.json.encode(_SCHEMA))
_HEADER = b"fedauc checkpoint %s %s\n" % (__version__.encode(), _SCHEMA_DIGEST.hex().encode())
_DIGEST_BYTES = 32


def save_checkpoint(path: Path, state: ClusterState) -> None:
    body = encode_state(state)
    try:
        write_private_file(path, _HEADER + compute_digest(body) + body)
    except OSError as error:
        # If the disk is full, the log's next write stops the replica.
        logger.warning("cannot write %s: %s", path, error)


def load_checkpoint(path: Path) -> ClusterState | None:
    try:
        data = path.read_bytes()
    except OSError:
        return None
    body = data[len(_HEADER) + _DIGEST_BYTES :]
    if not data.startswith(_HEADER + compute_digest(body)):
        return None
    try:
        return decode_state(body)
    except msgspec.DecodeError as error:
        logger.warning("replaying the log, because %s cannot be decoded: %s", path, error)
        return None
