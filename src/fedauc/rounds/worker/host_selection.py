"""Assigns members to a replica's worker hosts by weighted rendezvous hashing.

Every worker computes the same assignment without coordination. When a host joins or leaves, only
the members that it gains or loses move. A host's expected share is proportional to its workers.
"""

import hashlib
import math
from collections.abc import Sequence

from fedauc.protocol.member_messages import WorkerHost

_HASH_BYTES = 6  # A float holds the hash exactly.


def select_worker_host(member_name: str, hosts: Sequence[WorkerHost]) -> WorkerHost | None:
    def compute_priority(host: WorkerHost) -> float:
        digest = hashlib.blake2b(f"{host.name}/{member_name}".encode(), digest_size=_HASH_BYTES)
        uniform = (int.from_bytes(digest.digest()) + 1) / 256**_HASH_BYTES
        return math.log(uniform) / host.worker_count

    return max(hosts, key=compute_priority, default=None)
