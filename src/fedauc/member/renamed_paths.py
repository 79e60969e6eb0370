"""Finds the files that an export wrote again under a new name, as Spark does."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping


def map_renamed_paths(earlier_paths: Collection[bytes], paths: set[bytes]) -> dict[bytes, bytes]:
    """Map each absent one of `earlier_paths` to its successor in `paths`, if it has one.

    They share a prefix of whole tokens that no other file of `paths` has, such as `day=2/part-0-`.
    """
    absent_paths, added_paths = set(earlier_paths) - paths, paths.difference(earlier_paths)
    if not (absent_paths and added_paths):
        return {}
    by_prefix = defaultdict(list)
    for path in absent_paths:
        for prefix in _list_prefixes(path):
            by_prefix[prefix].append(path)
    path_counts = Counter(prefix for path in paths for prefix in _list_prefixes(path))
    successors: dict[bytes, bytes] = {}
    for path in added_paths:
        shared = [prefix for prefix in _list_prefixes(path) if prefix in by_prefix]
        if shared and path_counts[shared[-1]] == 1:
            successors |= dict.fromkeys(by_prefix[shared[-1]], path)
    return successors


def map_paths_by_row_count(
    earlier_counts: Mapping[bytes, int], counts: Mapping[bytes, int]
) -> dict[bytes, bytes]:
    """Map the paths of an export with random names by their unique row counts.

    A few counts may be equal by chance, so most files must have such a predecessor.
    """

    def invert_counts(row_counts: Mapping[bytes, int]) -> dict[int, bytes]:
        path_counts = Counter(row_counts.values())
        return {count: path for path, count in row_counts.items() if path_counts[count] == 1}

    old, new = invert_counts(earlier_counts), invert_counts(counts)
    successors = {
        old[count]: new[count]
        for count in old.keys() & new.keys()
        if old[count] not in counts and new[count] not in earlier_counts
    }
    return successors if 2 * len(successors) > max(len(counts), 2) else {}


def _list_prefixes(path: bytes) -> list[bytes]:
    return [path[: match.end()] for match in re.finditer(rb"[-_./]", path)]
