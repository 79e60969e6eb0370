"""Decides whether an evaluation's sum may be opened beside earlier sums of the same weights.

Invariant: each linear combination of the sums that uses the new one is a combination of the earlier
ones, or has `min_sum_rows` rows of the class, of at least two members.

Only the members' row counts are known. So the test assumes the largest overlap that they allow: a
member that counts n rows counts its first n. An *atom* is a set of one member's rows that the same
evaluations count, and its *signature* is the vector of those evaluations. If the new evaluation's
unit vector is in the span of some atoms' signatures, every combination that uses it has one of
those atoms. Disjoint sets of such atoms give a lower bound of the combination's rows.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MAX_COMBINED_COUNT = 32  # Of the newest sums that differ. Each older one is compared alone.
TOLERANCE, MIN_PRODUCT = 1e-7, 1e-11  # Of a residual, and of its product with a signature.

RowCounts = Mapping[str, tuple[int, int]]  # By member name.


class Isolation(NamedTuple):
    class_index: int
    member_name: str | None  # None if the combination has too few rows.


def find_isolation(
    earlier: Sequence[RowCounts], current: RowCounts, min_sum_rows: int
) -> Isolation | None:
    """`earlier` ends with the newest. The only holder of a class in all sums cannot be hidden."""
    names = sorted({name for counts in (*earlier, current) for name in counts})
    table = np.array([[item.get(name, (0, 0)) for name in names] for item in (current, *earlier)])
    for class_index in range(2):
        new, *others = table[..., class_index]
        distinct = list({counts.tobytes(): counts for counts in reversed(others)}.values())
        if any(np.array_equal(counts, new) for counts in distinct):
            continue
        older = ([counts] for counts in distinct[MAX_COMBINED_COUNT:])
        for compared in distinct[:MAX_COMBINED_COUNT], *older:
            atoms = _Atoms(np.array([new, *compared]))
            if (first := atoms.find_spanning_set(atoms.row_counts > 0)) is None:
                break  # The new sum is a combination of the earlier ones.
            if not atoms.has_rows(min_sum_rows):
                return Isolation(class_index, None)
            holder_count = np.count_nonzero(np.any([new, *compared], axis=0))
            for index in np.unique(atoms.owners[first]) if holder_count > 1 else ():
                if index >= 0 and atoms.find_spanning_set(atoms.owners != index) is None:
                    return Isolation(class_index, names[index])
    return None


def count_differing_rows(earlier: RowCounts, current: RowCounts) -> list[int]:
    """Return for each class in how many rows two evaluations differ at least."""
    names = list({*earlier, *current})
    first, second = (
        np.array([counts.get(name, (0, 0)) for name in names]).reshape(-1, 2)
        for counts in (earlier, current)
    )
    return [int(count) for count in np.abs(first - second).sum(axis=0)]


class _Atoms:
    """The atoms of one signature are merged. The owner is -1 if there are several."""

    def __init__(self, counts: NDArray[np.int64]) -> None:
        """`counts` is [evaluation, member], and starts with the new evaluation."""
        ends = np.sort(counts, axis=0)
        sizes = np.diff(ends, axis=0, prepend=0)
        codes = sum((row >= ends).astype(np.int64) << bit for bit, row in enumerate(counts))
        codes, indexes, owner_counts = np.unique(
            np.asarray(codes)[sizes > 0], return_inverse=True, return_counts=True
        )
        self.row_counts = np.bincount(indexes, sizes[sizes > 0])
        self.owners = np.full(len(codes), -1)
        self.owners[indexes] = np.nonzero(sizes)[1]
        self.owners[owner_counts > 1] = -1
        signatures = (codes[:, None] >> np.arange(len(counts))) & 1
        self._signatures = signatures / np.linalg.norm(signatures, axis=1, keepdims=True)

    def find_spanning_set(self, is_allowed: NDArray[np.bool_]) -> list[int] | None:
        """Find few atoms that span the new evaluation's unit vector, by matching pursuit."""
        residual = target = np.eye(self._signatures.shape[1])[0]
        indexes: list[int] = []
        while np.abs(residual).max() > TOLERANCE:
            products = np.abs(self._signatures @ residual) * is_allowed
            if products.max(initial=0) <= MIN_PRODUCT or len(indexes) == len(target):
                return None
            indexes.append(int(products.argmax()))
            basis = self._signatures[indexes].T
            coefficients = np.linalg.lstsq(basis, target)[0]
            residual = target - basis @ coefficients
        return [x for x, value in zip(indexes, coefficients, strict=True) if abs(value) > TOLERANCE]

    def has_rows(self, min_count: int) -> bool:
        remaining, count = self.row_counts.copy(), 0.0
        while count < min_count and (indexes := self.find_spanning_set(remaining > 0)):
            count += (size := remaining[indexes].min())
            remaining[indexes] -= size
        return count >= min_count
