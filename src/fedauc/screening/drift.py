"""A discrepancy that the median group shares is an error of the reference, and is nobody's noise.

Reference rows of the newest days differ from the members' longer windows. The sum's discrepancy D
then changes with every step, as if a member added noise. But the median M of the groups'
discrepancies changes with it, and a hostile minority cannot move that median far. The leader raises
its limit on noise by the amount by which the part of D along M exceeds the rest.
See journal/decisions/reference-drift.md.
"""

import numpy as np

from fedauc.screening.cohort import Cohort, Vector, subtract_scaled
from fedauc.screening.interface import MULTIPLIER_DENOMINATOR
from fedauc.screening.vectors import TINY


def estimate_common_share(cohort: Cohort, multipliers: Vector) -> float:
    """Return the share of |D|^2 that M explains. It is coarse, because the leader receives it."""
    comparison = cohort.compare_to_reference(multipliers)
    if not (comparison and all(cohort.has_trusted_medians)):
        return 0.0
    medians = [
        np.median(cohort.products[cohort.select_group_terms(index), index], axis=0)
        for index in range(2)
    ]
    products = -subtract_scaled(np.array(comparison.reference.products), np.array(medians))
    total, median = comparison.remove_reference_span(
        np.array([comparison.discrepancy, products.sum(axis=0)])
    )
    # Without the upper limit, an offset of any size along M would count as common.
    common = np.clip(total @ median / (median @ median + TINY), 0, 1) * median
    share = common @ common / (total @ total + TINY)
    return round(float(MULTIPLIER_DENOMINATOR * share)) / MULTIPLIER_DENOMINATOR
