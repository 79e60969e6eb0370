"""A job's report states a margin only under the conditions in which it was measured."""

from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from fedauc.algorithms.factory import MAX_DEFAULT_UNIT_COUNT, create_spec_model
from fedauc.algorithms.hyperparameters import select_hyperparameters
from fedauc.rounds.state.records import JobDescription
from fedauc.screening.margin import MARGINS, RECALL_SHARE, WORKING_SET_MARGINS, get_margin
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.leader.term_selection import get_wide_network

MIN_BATCH_ROW_COUNT = 24_000
# The margins were measured only with the defaults of these settings.
FIXED_SETTINGS = "learning_rate", "regularization", "min_sum_rows", "max_score_age", "pool_capacity"
# These follow docs/design/threat-model.md and docs/reference/known-issues.md.
MARGIN_LIMITS = (
    "These figures are measured with simulated attacks, and not proven. Known attacks by members "
    "with up to 30% of a class exceed the published margins. No margin covers a backdoor that "
    "keeps the AUC."
)


def describe_margin(
    job: JobDescription, reference_fraud_row_count: int, has_uncovered_majority: bool
) -> str:
    conditions = list(_list_unmeasured_conditions(job))
    if has_uncovered_majority:
        conditions.append("three quarters of the members use inputs that the reference rows lack")
    if conditions:
        return f"No margin applies against hostile members, because {', and '.join(conditions)}."
    model = create_spec_model(job.model_settings, job.feature_spec)
    hyperparameters = select_hyperparameters(model, job.row_ceilings)
    is_wide = get_wide_network(model, hyperparameters) is not None
    prefix = f"With {reference_fraud_row_count:,} reference fraud rows"
    prefix += " and a working set" * is_wide
    if margin := get_margin(reference_fraud_row_count, is_wide):
        return (
            f"{prefix}, the margin against 5% hostile members is {margin.large_set} AUC, relative "
            "to a job without those members. If they hold at most a tenth of each class, it is "
            f"{margin.small_set} AUC and {RECALL_SHARE:.0%} of the recall at 0.1% false "
            f"positives, relative to an all-honest job. {MARGIN_LIMITS}"
        )
    min_row_count = (WORKING_SET_MARGINS if is_wide else MARGINS)[-1].min_row_count
    return (
        f"{prefix}, no margin applies against hostile members; that requires {min_row_count:,} or "
        "more distinct ones."
    )


def _list_unmeasured_conditions(job: JobDescription) -> Iterator[str]:
    defaults = TrainingSettings()
    settings = msgspec.to_builtins(defaults) | job.settings  # An older release had fewer keys.
    if not settings["screening"]["enabled"]:
        yield "screening is disabled"
    elif names := [name for name, is_enabled in settings["screening"].items() if not is_enabled]:
        yield f"[screening] disables {', '.join(names)}"
    for name in "positive_batch_rows", "negative_batch_rows":
        if 0 < settings[name] < MIN_BATCH_ROW_COUNT:
            yield f"{name} is below {MIN_BATCH_ROW_COUNT:,}"
    if settings["sum_noise"] > defaults.sum_noise:
        yield f"sum_noise is above {defaults.sum_noise:g}"
    for name in FIXED_SETTINGS:
        if settings[name] != getattr(defaults, name):
            yield f"{name} is not the default"
    unit_counts = range(defaults.model.unit_count, MAX_DEFAULT_UNIT_COUNT + 1)
    if job.model_settings not in (replace(defaults.model, unit_count=n) for n in unit_counts):
        yield f"[model] is not the default network of {unit_counts[0]} to {unit_counts[-1]} units"
    if count := sum(job.row_ceilings[index] is None for index in job.members.values()):
        yield f"row ceilings are missing for {count:,} of the {len(job.members):,} members"
