"""Divides simulated members among processes or machines by their work per round."""

import heapq

import numpy as np

from fedauc.pki.identity import Enrollment
from fedauc.training.contract.settings import TrainingSettings

MESSAGE_COST_ROWS = 150  # A member's fixed cost per round, as the rows that take the same time.


def estimate_batch_rows(roster: list[Enrollment]) -> dict[str, float]:
    """Return the rows that each member with ceilings uses per round, with default settings."""
    ceilings = {member.name: member.row_ceilings for member in roster if member.row_ceilings}
    counts = np.array(list(ceilings.values()), np.float64).reshape(-1, 2)
    round_rows = TrainingSettings().compute_round_rows(counts[:, 0].sum())
    return dict(zip(ceilings, counts / counts.sum(axis=0).clip(1) @ round_rows, strict=True))


def balance_members(batch_rows: dict[str, float], process_count: int) -> list[list[str]]:
    """Split the members so that each process has the same work per round."""
    groups: list[list[str]] = [[] for _ in range(process_count)]
    loads = [(0.0, index) for index in range(process_count)]
    for name in sorted(batch_rows, key=batch_rows.__getitem__, reverse=True):
        load, index = loads[0]
        groups[index].append(name)
        heapq.heapreplace(loads, (load + MESSAGE_COST_ROWS + batch_rows[name], index))
    return [group for group in groups if group]
