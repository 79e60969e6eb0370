"""Decides whether a new file's rows equal trained rows only by chance, in a job without IDs.

No value can show that: a table with few distinct rows has the same ones on every day. So a file
counts as *added* only if nothing suggests an earlier row in it:

- Its name and its rows are not those of a noted file, and a noted file is still present.
- In each class, no more of its rows match than the noted rows predict (Good-Turing).
- If nearly all rows are expected to match, it is not much larger than a noted file.

See journal/bugs/member/chance-matches-bias-evaluation.md for the copies that can pass.
"""

import math
from collections.abc import Collection, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.partitions.samples import Partition
from fedauc.data.splitting.row_hashes import Hashes

MAX_EXCESS_SHARE = (
    0.1  # Of the rows that are expected to match, or not to match if those are fewer.
)
MAX_STANDARD_ERRORS = 4
MIN_RARE_ROW_COUNT = 100  # Of the legitimate rows that are expected not to match.
MAX_SIZE_RATIO = 1.5
MIN_PAIR_RATE_RATIO = 0.5  # Of equal pairs within a file to all. It is lower if files overlap.


class NotedFiles(msgspec.Struct, frozen=True):
    digests: set[int]  # Of each file's name, and the sum of its sampled rows' hashes.
    max_row_count: int
    sample_sizes: tuple[int, int]  # By class, as is the next.
    copied_shares: tuple[float, float]  # Of the sampled rows that equal another of any class.

    def is_added_file(self, name: str, matches: "FileMatches") -> bool:
        if {_hash_name(name), matches.hash_sum} & self.digests:
            return False
        for row_count, match_count, size, share in zip(
            *matches.counts, self.sample_sizes, self.copied_shares, strict=True
        ):
            variance = (share * (1 - share) + 1 / (size + 1)) * row_count
            deviation = math.sqrt(variance * (1 + 2 * row_count / (size + 1)))
            margin = MAX_EXCESS_SHARE * min(share, 1 - share) * row_count
            if match_count > share * row_count + margin + MAX_STANDARD_ERRORS * deviation:
                return False
        row_counts = matches.counts[0]
        has_rare_rows = (1 - self.copied_shares[1]) * row_counts[1] >= MIN_RARE_ROW_COUNT
        return bool(has_rare_rows or row_counts.sum() <= MAX_SIZE_RATIO * self.max_row_count)


class FileMatches:
    """Counts one file's rows, and those that equal a row of a note."""

    def __init__(self) -> None:
        self.counts = np.zeros((2, 2), np.int64)  # Of all rows and of the matches, by class.
        self.hash_sum = 0

    def add_rows(
        self, labels: NDArray[np.bool_], hashes: Hashes, is_match: NDArray[np.bool_]
    ) -> None:
        self.counts += [np.bincount(~rows, minlength=2) for rows in (labels, labels[is_match])]
        self.hash_sum = (self.hash_sum + int(hashes.sum())) % 2**64


def describe_files(
    partitions: Collection[Partition], hashes: Sequence[Hashes]
) -> NotedFiles | None:
    """`hashes` has each partition's sample. Return None if overlaps explain the equal rows."""
    classes = [
        np.split(x, [item.sample_sizes[0]]) for item, x in zip(partitions, hashes, strict=True)
    ]
    legitimate = [parts[1] for parts in classes]
    if not sum(map(len, legitimate)):
        return None
    pooled_rate = _compute_pair_rate([np.concatenate(legitimate)])
    if _compute_pair_rate(legitimate) <= MIN_PAIR_RATE_RATIO * pooled_rate:
        return None
    values, counts = np.unique_counts(np.concatenate(hashes))
    fraud, other = (
        counts[values.searchsorted(np.concatenate(parts))] > 1
        for parts in zip(*classes, strict=True)
    )
    return NotedFiles(
        {_hash_name(item.path) for item in partitions} | {int(item.sum()) for item in hashes},
        max(sum(item.row_counts) for item in partitions),
        (len(fraud), len(other)),
        (float(fraud.sum() / max(len(fraud), 1)), float(other.mean())),
    )


def _compute_pair_rate(samples: list[Hashes]) -> float:
    """Return the share of equal pairs among the pairs of rows of one sample."""
    counts = np.concatenate([np.unique_counts(sample).counts for sample in samples]).astype(float)
    return float(counts @ (counts - 1) / max(sum(len(x) * (len(x) - 1) for x in samples), 1))


def _hash_name(name: str) -> int:
    return xxh3_64_intdigest(name.encode(errors="surrogateescape"))
