"""Searches files for the bytes in which a log stores held-out rows."""

from pathlib import Path

from fedauc.replication.storage.offline import open_log_read_only
from fedauc.rounds.state.records import ChunkStored, decode_record

SAMPLE_BYTES = 48
_SAMPLE_COUNT = 8  # Per chunk.
_MIN_DISTINCT_BYTE_COUNT = 20  # A run of zeros or of one-hot inputs identifies no row.


def list_row_samples(log_directory: Path, first_index: int = 1) -> set[bytes]:
    """Return pieces from the start to the end of each stored chunk."""
    samples: set[bytes] = set()
    for index, _, entry in open_log_read_only(log_directory):
        if index >= first_index and isinstance(record := decode_record(entry), ChunkStored):
            data = record.data
            offsets = range(0, len(data) - SAMPLE_BYTES, SAMPLE_BYTES)
            pieces = [data[offset : offset + SAMPLE_BYTES] for offset in offsets]
            pieces = [piece for piece in pieces if len(set(piece)) >= _MIN_DISTINCT_BYTE_COUNT]
            samples.update(pieces[:: len(pieces) // _SAMPLE_COUNT + 1], pieces[-1:])
    return samples


def list_files_with_rows(directory: Path, samples: set[bytes]) -> list[Path]:
    assert samples
    paths = []
    for path in sorted(directory.rglob("*")):
        try:
            content = path.read_bytes()
        except (IsADirectoryError, FileNotFoundError):
            continue
        if any(sample in content for sample in samples):
            paths.append(path)
    return paths
