"""Loads the compiled loops before a round needs them."""

import asyncio
from contextlib import suppress
from functools import cache

import numpy as np

from fedauc.algorithms.scores import GRID
from fedauc.trees.ensemble import Ensemble
from fedauc.trees.grower import apply_sums, plan_round, start_growth
from fedauc.trees.rows import ScoredRows
from fedauc.trees.sums import compute_mean_vector

LOADING_DELAY_SECONDS = 3.0


async def load_kernels_later() -> None:
    """Load them in a thread, once the start of a process or of a job no longer needs the GIL."""
    await asyncio.sleep(LOADING_DELAY_SECONDS)
    with suppress(Exception):  # The first boosting round meets the same error, and reports it.
        await asyncio.to_thread(load_kernels)


@cache
def load_kernels() -> None:
    """Run a round on one row. With an empty cache this takes seconds, so call it in a thread."""
    features, scores = np.zeros((1, 1), np.float32), np.zeros(1, np.float32)
    growth = start_growth((), [features] * 2, seed=0)
    request = plan_round(growth.state, np.full((2, len(GRID)), 1 / len(GRID)), (1, 1))
    rows = ScoredRows(features, scores)
    rows.apply_increment(growth.increment)
    rows.apply_increment(Ensemble(nodes=request.probes, values=scores))
    mean = compute_mean_vector(request, rows, 0, np.random.default_rng(0))
    apply_sums(growth.state, request, [rows] * 2, np.array([mean, mean]), (1, 1))
