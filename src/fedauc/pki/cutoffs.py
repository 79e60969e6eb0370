"""Encodes "the name's certificates that were issued up to this time" as serials.

Certificates are issued offline, so only a clock can order one against a revocation that the
authority has not seen. Times are Unix milliseconds, and are the leaves of a binary tree. Each node
is a range of times, and has a *range serial* for each name. A cutoff is the at most `TIME_BITS`
ranges that partition the times up to it. So revocation lists stay sets that merge by their union.
A cutoff also has the serial of the unused node 0, so one lookup excludes a name without a cutoff.
"""

import hashlib
import time
from collections.abc import Container, Iterable

TIME_BITS = 44  # Sufficient until the year 2527.
_FIRST_LEAF = 1 << TIME_BITS  # The root is node 1, and the parent of a node is `node >> 1`.


def read_clock_ms() -> int:
    return time.time_ns() // 1_000_000


def list_cutoff_serials(role: str, name: str, cutoff_ms: int) -> list[int]:
    """Return the range serials that cover exactly the times from 0 to `cutoff_ms`, inclusive."""
    name_hash, end = _hash_name(role, name), _FIRST_LEAF + cutoff_ms + 1
    nodes = [(end >> level) - 1 for level in range(TIME_BITS) if end >> level & 1]
    return [name_hash ^ node for node in (0, *nodes)]


def list_covering_serials(role: str, name: str, time_ms: int) -> list[int]:
    """Return the serial of each range that contains `time_ms`. Item `i` spans `2**i` ms."""
    name_hash, leaf = _hash_name(role, name), _FIRST_LEAF + time_ms
    return [name_hash ^ (leaf >> level) for level in range(TIME_BITS)]


def is_time_revoked(role: str, name: str, time_ms: int, revoked_serials: Container[int]) -> bool:
    return _hash_name(role, name) in revoked_serials and any(
        serial in revoked_serials for serial in list_covering_serials(role, name, time_ms)
    )


def find_unrevoked_time(role: str, name: str, time_ms: int, revoked_serials: Container[int]) -> int:
    """Return `time_ms`, or the first later time that `revoked_serials` does not cover."""
    while is_time_revoked(role, name, time_ms, revoked_serials):
        serials = list_covering_serials(role, name, time_ms)
        level = max(level for level, serial in enumerate(serials) if serial in revoked_serials)
        time_ms = ((time_ms >> level) + 1) << level
    return time_ms


def select_range_serials(role: str, name: str, serials: Iterable[int]) -> list[int]:
    """Return the name's range serials, and each of another name with a probability of 2**-18."""
    name_hash = _hash_name(role, name)
    return [serial for serial in serials if 0 <= serial ^ name_hash < 2 * _FIRST_LEAF]


def _hash_name(role: str, name: str) -> int:
    """The result is negative, so that a range serial is no certificate's serial."""
    return -1 - (int.from_bytes(hashlib.sha256(f"{role}/{name}".encode()).digest()[:8]) >> 1)
