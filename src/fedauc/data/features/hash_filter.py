"""A set of hashes that matches each of its members, and about 1% of all other hashes.

It stores hash prefixes. Unlike Bloom filters of different sizes, two such filters of one set have
nested false matches, so the filters of many jobs confirm a guess no better than one does.
"""

import math
from functools import lru_cache

import msgspec
import numpy as np
from numpy.typing import NDArray

FALSE_MATCH_RATE = 0.01
# A row takes 4 bytes in the job's log entry, and about 1.3 in each member's copy.
MAX_FILTER_ROW_COUNT = 1 << 20
# The share of a class's rows that occur twice in the held-out table estimates the share of new rows
# that equal one of its unique rows by chance (Good-Turing). Members would lose those.
MAX_CHANCE_MATCH_SHARE = 0.05


class HashFilter(msgspec.Struct, frozen=True):
    prefix_bit_count: int
    prefix_gaps: bytes  # uint32: the differences of the sorted prefixes, which compress well.
    has_both_classes: bool = False  # Otherwise all its hashes are those of fraud rows.

    def __post_init__(self) -> None:
        if (
            not 1 <= self.prefix_bit_count <= 32
            or not self.prefix_gaps
            or len(self.prefix_gaps) % 4
        ):
            raise ValueError("prefix_bit_count must be from 1 to 32, and prefix_gaps hold uint32")

    def match_hashes(self, hashes: NDArray[np.uint64]) -> NDArray[np.bool_]:
        stored = _decode_prefixes(self.prefix_gaps)
        prefixes = hashes >> np.uint64(64 - self.prefix_bit_count)
        return np.asarray(stored.take(stored.searchsorted(prefixes), mode="clip") == prefixes)

    def compute_false_match_rate(self, range_share: float = 1.0) -> float:
        """Return the rate of matches among random hashes in the lowest `range_share` of all."""
        prefix_count: int = math.ceil(range_share * 2**self.prefix_bit_count)
        return int((_decode_prefixes(self.prefix_gaps) < prefix_count).sum()) / prefix_count


@lru_cache(maxsize=1)  # A job's load needs them three times, in each member of the process.
def _decode_prefixes(gaps: bytes) -> NDArray[np.uint64]:
    return np.frombuffer(gaps, "<u4").cumsum(dtype=np.uint64)


def compute_excess_errors(match_count: int, expected_count: float) -> float:
    """Return by how many standard errors `match_count` exceeds its expected value.

    The square root of a Poisson count has a variance of about 1/4.
    """
    return 2 * (math.sqrt(match_count) - math.sqrt(expected_count))


def create_hash_filter(
    hashes: NDArray[np.uint64], false_match_rate: float = FALSE_MATCH_RATE
) -> HashFilter:
    """`hashes` must be uniformly distributed and not empty."""
    bit_count = round(math.log2(len(hashes) / false_match_rate))
    # Without the counts, NumPy would use a hash table, which is ten times slower than its sort.
    prefixes = np.unique_counts(hashes >> np.uint64(64 - bit_count)).values.astype(np.int64)
    return HashFilter(bit_count, np.diff(prefixes, prepend=0).astype("<u4").tobytes())
