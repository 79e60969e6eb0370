"""Selects how a job learns merchants and other large vocabularies.

Invariant: a network goes without lookup weights only if its job's rules can replace them. Those
weights are in every upload, so they limit the bucket count. The boosting stage counts each bucket
only once, but its noise hides the counts of few fraud rows.
See journal/decisions/counted-values.md.
"""

from fedauc.data.features.spec import CategoricalFeature
from fedauc.data.fitting.spec_fitting import remove_lookup_weights
from fedauc.data.holdout.parts import SplitHoldout, replace_spec
from fedauc.training.boosting.stages import count_boosting_rounds
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import compute_report_mask

MIN_FRAUD_CEILING = 150_000  # The members' total.
MIN_REFERENCE_FRAUD_COUNT = 1000  # Those rows must confirm each column's fraud rates.
MIN_BOOSTING_ROUND_COUNT = 30


def select_value_model(
    settings: TrainingSettings, holdout: SplitHoldout, fraud_ceiling: int, is_fixed: bool = False
) -> SplitHoldout:
    """Return `holdout`, in a large job with more buckets and without lookup weights.

    `is_fixed` keeps the spec: that of a warm start's parent, or a declared one.
    """
    spec = holdout.spec
    if is_fixed or not spec.list_lookup_inputs():
        return holdout
    if not _can_count_values(settings, holdout, fraud_ceiling):
        return holdout
    return replace_spec(holdout, remove_lookup_weights(holdout.batches, spec))


def _can_count_values(
    settings: TrainingSettings, holdout: SplitHoldout, fraud_ceiling: int
) -> bool:
    separate = holdout.reference
    is_report = compute_report_mask(holdout, settings.reference_fraction, separate is not None)
    reference_count = holdout.labels[~is_report].sum() + (separate.labels.sum() if separate else 0)
    spec = holdout.spec
    has_optional_lookup = any(  # An optional column gets no rules.
        isinstance(item, CategoricalFeature) and item.lookup_size
        for item in spec.features
        if item.column in spec.optional_columns
    )
    return bool(
        not has_optional_lookup
        and fraud_ceiling >= MIN_FRAUD_CEILING
        and reference_count >= MIN_REFERENCE_FRAUD_COUNT
        and count_boosting_rounds(settings) >= MIN_BOOSTING_ROUND_COUNT
    )
