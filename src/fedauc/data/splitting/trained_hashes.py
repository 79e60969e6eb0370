"""`Split.trained_row_hashes` has a job's trained fraud rows, and its ancestors' reference tables.

It has up to two sections of sorted uint64, with `_SEPARATOR` between them:

1. The job's own rows. They show whether the next table keeps each row in its part.
2. The rows of the `reference` tables of the job and its ancestors, which no split rule selects.

A full section has the lowest hashes, and so a uniform sample of its rows. fedauc 0.5 wrote only the
first section, and reads both as one.
"""

import numpy as np

from fedauc.data.features.split import Split
from fedauc.data.splitting.row_hashes import Hashes, Mask

MAX_SECTION_SIZE = 1 << 16
_SEPARATOR = np.uint64(2**64 - 1)


def encode_trained_hashes(table_hashes: Hashes, reference_hashes: Hashes, parent: Split) -> bytes:
    parent_hashes, inherited = _decode_sections(parent)
    if not (len(inherited) or parent.list_selecting_rules()):  # No held-out row has trained it.
        inherited = parent_hashes
    own = np.union1d(table_hashes, reference_hashes)[:MAX_SECTION_SIZE]
    sections = [own if len(own) else parent_hashes]
    if len(merged := np.union1d(reference_hashes, inherited)[:MAX_SECTION_SIZE]):
        sections += [np.array([_SEPARATOR]), merged]
    return np.concatenate(sections).astype("<u8").tobytes()


def match_trained_hashes(split: Split, hashes: Hashes) -> Mask:
    return np.isin(hashes, np.concatenate(_decode_sections(split)))


def estimate_match_count(split: Split, hashes: Hashes) -> int:
    """Return how many rows have trained. `hashes` is [kind of hash, row]."""
    counts = [int(match_trained_hashes(split, hashes).any(axis=0).sum())]
    for section in _decode_sections(split):
        if len(section) == MAX_SECTION_SIZE:
            sampled_share = int(section[-1]) / 2**64
            counts.append(round(np.isin(hashes, section).sum(axis=1).max() / sampled_share))
    return max(counts)


def _decode_sections(split: Split) -> tuple[Hashes, Hashes]:
    hashes = np.frombuffer(split.trained_row_hashes, "<u8")
    index = min(np.flatnonzero(hashes == _SEPARATOR), default=len(hashes))
    return hashes[:index], hashes[index + 1 :]
