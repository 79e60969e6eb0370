"""What a member computes its vectors from, in any kind of round."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import Model
from fedauc.data.encoding.rows import MemberRows
from fedauc.evaluation.counts import ScoredRows
from fedauc.training.contract.interface import MemberPlan


@dataclass(frozen=True)
class MemberData:
    plan: MemberPlan
    rows: MemberRows  # Without copies. Its `row_counts` are those to declare.
    min_class_rows: int
    scored_rows: Iterable[ScoredRows]  # In parts: the rows that did not train an evaluated version.
    volume_factor: float = 1  # See `compute_volume_factor`. `rows.row_counts` include it.

    @cached_property
    def model(self) -> Model:
        plan = self.plan
        return create_model(
            plan.settings.model, plan.input_width, plan.continuous_inputs, plan.lookup_inputs
        )
