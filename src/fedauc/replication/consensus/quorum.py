"""A quorum shares an intact log with every majority of the voters.

Fault budget: at most one replica has lost data and not yet recovered. Any recovering replica may
be that one. Elections, recovery and check-quorum all use this rule.
"""

from collections.abc import Collection
from enum import IntEnum


class Trust(IntEnum):
    ACTIVE = 0  # Has recovered since its last start.
    RECOVERING = 1  # Its disk looks intact, but may have been rolled back.
    LOST = 2  # Recovering, and its disk is known to have lost data.


def count_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def intersects_every_majority(trust_levels: Collection[Trust], replica_count: int) -> bool:
    """Return whether every majority includes one of these replicas that has lost no data."""
    lost_count = sum(trust is Trust.LOST for trust in trust_levels)
    suspect_count = max(lost_count, int(Trust.RECOVERING in trust_levels))
    return len(trust_levels) - suspect_count > replica_count - count_majority(replica_count)


def is_quorum(trust_levels: Collection[Trust], replica_count: int) -> bool:
    is_majority = len(trust_levels) >= count_majority(replica_count)
    return is_majority and intersects_every_majority(trust_levels, replica_count)
