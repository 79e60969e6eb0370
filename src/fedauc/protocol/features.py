"""A member takes part in a job only if it has every feature that the job requires.

A feature is a behavior of the member that a job relies on. Once it is released, its name keeps its
meaning, so a changed behavior gets a new name.
"""

from collections.abc import Callable

from fedauc.data.features.spec import FeatureSpec
from fedauc.training.boosting.stages import count_boosting_rounds
from fedauc.training.contract import masked_payload
from fedauc.training.contract.interface import MemberPlan

# The features of this release's member, each with the condition under which a job requires it.
MEMBER_FEATURES: dict[str, Callable[[MemberPlan, FeatureSpec], object]] = {
    f"masked_payload_{masked_payload.FORMAT_VERSION}": lambda plan, spec: True,
    "sum_noise": lambda plan, spec: plan.settings.sum_noise,
    "id_column": lambda plan, spec: spec.id_column,
    "report_filter": lambda plan, spec: spec.report_filter,
    "member_rule": lambda plan, spec: spec.member_rule,
    "column_ranges": lambda plan, spec: spec.ranges,
    "boosting": lambda plan, spec: count_boosting_rounds(plan.settings),
    "evaluation": lambda plan, spec: plan.trained_job_id is not None,
}


def list_required_features(plan: MemberPlan, spec: FeatureSpec) -> tuple[str, ...]:
    return tuple(name for name, is_required in MEMBER_FEATURES.items() if is_required(plan, spec))
