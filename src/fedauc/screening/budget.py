"""Small members are often unusual, but have little effect. So they share a budget of effect.

Invariant: the weights that a budget restores have a total cost of at most 1.
"""

import numpy as np
from numpy.typing import NDArray

from fedauc.screening.cohort import Vector


def select_restored(costs: Vector) -> NDArray[np.bool_]:
    """Select the cheapest first, so that large offsets cannot displace small ones."""
    order = costs.argsort(kind="stable")
    return np.asarray(costs[order].cumsum()[order.argsort()] <= 1)
