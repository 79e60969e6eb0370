"""Groups whose lost weight makes all of their members suspects.

A group has the lowest level of its members. If only the member that caused it became a suspect,
hostile members could take turns to void an honest group in every round.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import (
    FULL_LEVEL,
    MIN_GROUP_ROWS,
    SumPlan,
    find_minor_terms,
    find_remainder_terms,
)

MIN_VOIDED_SHARE = 1 / 4  # Of a class's weight. A smaller loss does not justify smaller groups.


def find_group_suspects(plan: SumPlan, levels: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Return whether each update has a term in such a group."""
    term_levels, has_weight = plan.get_term_levels(levels), plan.base_weights > 0
    is_voided = (term_levels <= 1) & (plan.compute_group_totals(np.ones(has_weight.shape)) > 1)
    shares = plan.compute_shares()
    is_voided &= shares.sum(axis=0, where=is_voided) >= MIN_VOIDED_SHARE
    is_lowered = find_remainder_terms(plan.row_counts * has_weight) & (
        term_levels <= FULL_LEVEL / 2
    )
    # The products of a minor term's group can lower the multiplier of a large holder.
    has_grouped_minor = find_minor_terms(shares) & has_weight & (plan.row_counts < MIN_GROUP_ROWS)
    is_exposed = has_grouped_minor[:, ::-1] & (term_levels <= FULL_LEVEL / 2)
    is_exposed &= shares.sum(axis=0, where=is_exposed) >= MIN_VOIDED_SHARE
    return np.asarray((is_voided | is_lowered | is_exposed).any(axis=1))
