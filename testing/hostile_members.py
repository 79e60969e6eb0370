"""Hostile members for the in-process runner, on rows that are already in memory."""

from collections.abc import Collection
from pathlib import Path
from typing import cast

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.simulation.attacks.knowledge import HonestSample
from fedauc.training.contract.interface import LocalTrainer, MemberPlan
from fedauc.training.local import DEFAULT_MIN_CLASS_ROWS, create_local_trainer
from testing.in_process import Consortium, TrainerFactory


class LoadedHonestSample(HonestSample):
    def __init__(self, members: list[MemberRows], spec: FeatureSpec, seed: int) -> None:
        super().__init__({}, spec, "label", seed)
        self._members = members
        self._row_counts = np.array([rows.row_counts for rows in members])

    def _load_rows(self, index: int, row_limits: tuple[int, int]) -> MemberRows:
        rows = self._members[index]
        return rows._replace(
            positive=rows.positive[: row_limits[0]], negative=rows.negative[: row_limits[1]]
        )


def create_hostile_factory(
    consortium: Consortium,
    hostile_members: Collection[int],
    attacks: list[str],
    start_version: int = 0,
    seed: int = 0,
) -> TrainerFactory:
    """Without `attacks`, all members are honest."""
    spec = cast(FeatureSpec, consortium.spec)  # Only a sample that reads files uses it.
    honest = [rows for index, rows in enumerate(consortium.members) if index not in hostile_members]
    specs = dict.fromkeys(map(str, hostile_members), HostileSpec(attacks, start_version))
    coalition = Coalition(Path(), specs, seed, LoadedHonestSample(honest, spec, seed))

    def create_trainer(plan: MemberPlan, rows: MemberRows) -> LocalTrainer:
        if not attacks or plan.member_index not in hostile_members:
            return create_local_trainer(plan, rows, noise_seed=seed)
        name = str(plan.member_index)
        return coalition.create_trainer(name, plan, spec, "label", rows, DEFAULT_MIN_CLASS_ROWS)

    return create_trainer
