"""Checks replicas' directories after a run: equal, intact logs, and no update or mask key.

    python -m benchmarks.faults.disk_audit HISTORY_DIR REPLICA_DIR...

HISTORY_DIR holds the histories and payloads of `distributed_job.py members --log-payloads`. Every
file of each REPLICA_DIR is searched, at every offset, for each mask key, in binary and hexadecimal,
and for an excerpt of each gradient, masked and unmasked. A copy in another encoding is not found.
"""

import json
import struct
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from fedauc.coordinator.storage.verification import verify_log
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.simulation.checker.events import UpdateSent, read_events
from fedauc.simulation.checker.masked_sum import PAYLOAD_HEADER, unmask_payload
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.simulation.checker.records import VersionCommitted, decode_record

PATTERN_BYTES = 32
MIN_DISTINCT_VALUES = 6  # Of an unmasked excerpt's 8. Fewer could match unrelated small integers.
FILTER_BITS = 28
HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)
BLOCK_BYTES = 1 << 20


class PatternSearch:
    """Finds many patterns of `PATTERN_BYTES` at once, through a filter on their hashes."""

    def __init__(self, kinds: dict[bytes, str]) -> None:
        self._kinds = kinds
        self._filter = np.zeros(1 << FILTER_BITS, np.bool_)
        words = np.frombuffer(b"".join(kinds), np.uint64)
        self._filter[hash_windows(words)[:: PATTERN_BYTES // 8]] = True

    def search_file(self, path: Path) -> list[str]:
        data, matches = path.read_bytes(), []
        last_offset = len(data) - PATTERN_BYTES
        for block_offset in range(0, last_offset + 1, BLOCK_BYTES):
            for start in range(block_offset, min(block_offset + 8, last_offset + 1)):
                word_count = min(len(data) - start, BLOCK_BYTES + PATTERN_BYTES - 8) // 8
                hashes = hash_windows(np.frombuffer(data, np.uint64, word_count, start))
                for offset in (start + 8 * np.flatnonzero(self._filter[hashes])).tolist():
                    if kind := self._kinds.get(data[offset : offset + PATTERN_BYTES]):
                        matches.append(f"{path}, offset {offset}: {kind}")
        return matches


def hash_windows(words: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return `FILTER_BITS` bits for each run of `PATTERN_BYTES` in `words`."""
    windows = np.lib.stride_tricks.sliding_window_view(words.copy(), PATTERN_BYTES // 8)
    hashes = np.zeros(len(windows), np.uint64)
    for column in windows.T:
        hashes += column
        hashes *= HASH_FACTOR
    return np.asarray(hashes >> np.uint64(64 - FILTER_BITS), np.int64)


def extract_patterns(
    payload: bytes, helper_payload: bytes, mask_key: bytes, base_version: int, encoded_length: int
) -> Iterator[tuple[bytes, str]]:
    try:
        update = unmask_payload(payload, helper_payload, mask_key, base_version, encoded_length)
    except (ValueError, struct.error):
        return  # A hostile member's malformed payload.
    *_, route, _, _ = PAYLOAD_HEADER.unpack_from(payload)
    yield mask_key, "mask key"
    yield mask_key.hex().encode()[:PATTERN_BYTES], "hexadecimal mask key"
    if gradients := update.gradients:
        values = helper_payload if route else payload[sum(map(len, update.score_codes.values())) :]
        yield values[PAYLOAD_HEADER.size :][:PATTERN_BYTES], "masked gradient"
    for gradient in gradients.values():
        start = min(int(gradient.argmax()), len(gradient) - PATTERN_BYTES // 4)
        excerpt = gradient[start : start + PATTERN_BYTES // 4]
        if len(set(excerpt.tolist())) >= MIN_DISTINCT_VALUES:
            yield excerpt.tobytes(), "unmasked gradient"


def read_patterns(lengths: dict[int, int], history_path: Path) -> dict[bytes, str]:
    """`lengths` has the encoded length of each base version's updates."""
    read_payload = PayloadFiles(history_path.parent).read_payload
    kinds: dict[bytes, str] = {}
    for event in read_events(history_path):
        if isinstance(event, UpdateSent) and event.payload:
            helper_payload = read_payload(event.helper_payload) if event.helper_payload else b""
            fields = read_payload(event.payload), helper_payload, bytes.fromhex(event.mask_key)
            length = lengths.get(event.base_version, lengths[max(lengths)])
            kinds.update(extract_patterns(*fields, event.base_version, length))
    return kinds


def audit_disks(history_directory: Path, replica_directories: list[Path]) -> None:
    """The replicas must have finished their scrub."""
    entries = (entry for _, _, entry in open_log_read_only(replica_directories[0] / "log") if entry)
    versions = (item for item in map(decode_record, entries) if isinstance(item, VersionCommitted))
    lengths = {item.version - 1: len(item.snapshot.aggregate) // 8 for item in versions}
    kinds: dict[bytes, str] = {}
    with ProcessPoolExecutor() as processes:
        read_history = partial(read_patterns, lengths)
        for patterns in processes.map(read_history, history_directory.glob("*.jsonl")):
            kinds |= patterns
        logs = list(processes.map(verify_log, [path / "log" for path in replica_directories]))
    if "unmasked gradient" not in kinds.values():
        raise typer.BadParameter(f"{history_directory} holds no logged payload")
    paths = [path for root in replica_directories for path in root.rglob("*") if path.is_file()]
    with ThreadPoolExecutor() as threads:
        results = threads.map(PatternSearch(kinds).search_file, paths)
        violations = [match for matches in results for match in matches]
    for directory, log in zip(replica_directories, logs, strict=True):
        violations += [f"{directory}: {problem}" for problem in log.problems]
    # A replica's stored commit index may lag, so the logs are compared entry by entry.
    readers = [open_log_read_only(directory / "log") for directory in replica_directories]
    if len({log.entry_count for log in logs}) > 1:
        violations.append(f"the logs have {[log.entry_count for log in logs]} intact entries")
    else:
        violations += [
            f"the replicas differ in entry {copies[0][0]}"
            for copies in zip(*readers, strict=True)
            if any(copy != copies[0] for copy in copies)
        ]
    summary = {
        "pattern_counts": Counter(kinds.values()),
        "searched_mib": sum(path.stat().st_size for path in paths) >> 20,
        "entry_count": logs[0].entry_count,
        "violation_count": len(violations),
        "first_violations": violations[:20],
    }
    print(json.dumps(summary))
    raise typer.Exit(bool(violations))


if __name__ == "__main__":
    typer.run(audit_disks)
