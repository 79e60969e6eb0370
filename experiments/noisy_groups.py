"""A pytest plugin: with two live replicas, a small group's products get the noise of 512 rows."""

import msgspec
import numpy as np

from fedauc.masking.plan import MIN_GROUP_ROWS_WITHOUT_SCREENER as ROW_COUNT
from fedauc.screening import screener
from fedauc.screening.interface import VECTOR_COUNT
from fedauc.screening.messages import UPDATE_DTYPE

create_cohort, generator = screener.Cohort, np.random.default_rng(0)


def create_noisy_cohort(request, products, compute_level_ratios):
    if request.is_degraded and request.reference:
        updates = np.frombuffer(request.updates, UPDATE_DTYPE).copy()
        sizes, groups = updates["batch_sizes"].clip(1), updates["group_indexes"]
        deviations = np.sqrt((ROW_COUNT - sizes.astype(float)).clip(0)) / sizes * (groups >= 0)
        deviations *= request.reference.row_deviations
        noise = generator.standard_normal((groups.max() + 1, VECTOR_COUNT - 1))[groups]
        products = products.copy()
        products[..., : VECTOR_COUNT - 1] += deviations[..., None] * noise
        updates["batch_sizes"] = np.minimum(sizes, sizes**2 // ROW_COUNT).clip(1)
        request = msgspec.structs.replace(request, updates=updates.tobytes())
    return create_cohort(request, products, compute_level_ratios)


screener.Cohort = create_noisy_cohort
