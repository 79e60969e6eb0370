"""Decides whether the features of a warm start's parent still suit the job's table and settings.

Invariant: a warm start has exactly its parent's features, so its weights and rules keep their
meaning. Whatever needs other features needs a cold start. See journal/decisions/kept-rules.md.
"""

from collections.abc import Sequence

import numpy as np

from fedauc.data.batches.batch import Batch
from fedauc.data.errors import DataError
from fedauc.data.features.spec import (
    CategoricalFeature,
    Feature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
    set_min_basis_count,
)
from fedauc.data.fitting.categories import CategoricalColumn
from fedauc.data.fitting.inference import MIN_CATEGORY_ROWS, Column
from fedauc.data.fitting.profiling import measure_unknown_shares
from fedauc.data.fitting.spec_fitting import fit_features
from fedauc.data.threads import create_column_executor

# Of one column: the rows whose values only a new fit would tell apart. A few always exceed the
# extremes of another table, so the second constant is added to the limit.
MAX_UNCOVERED_SHARE, MAX_CHANCE_ROW_COUNT = 0.01, 10


class UncoveredInputError(DataError):
    """The job needs other features than its parent's. The message continues "version N ..."."""


def require_same_settings(parent: FeatureSpec, settings: FeatureSettings) -> None:
    declared, inherited = (
        {set_min_basis_count(feature, 0) for feature in features}
        for features in (settings.spec, parent.features)
    )
    if declared and declared != inherited:
        raise UncoveredInputError("has other features than features.spec")
    for feature in parent.features:
        is_numeric = isinstance(feature, NumericFeature)
        conflicts = {
            "ignore": True,
            "numeric": not is_numeric,
            "categorical": is_numeric,
            "public": isinstance(feature, CategoricalFeature)
            and (feature.omits_rare_values or feature.has_unlisted_values),
            "optional": feature.column not in parent.optional_columns,
        }
        for key, is_conflict in conflicts.items():
            if is_conflict and _is_listed(feature, getattr(settings, key)):
                raise UncoveredInputError(
                    f"was trained without {feature.column!r} in features.{key}"
                )


def inherit_spec(
    batches: Sequence[Batch], columns: Sequence[str], settings: FeatureSettings, parent: FeatureSpec
) -> FeatureSpec:
    """Replace `fit_spec` in a warm start, or raise `UncoveredInputError`."""
    row_count = sum(map(len, batches))
    max_share = MAX_UNCOVERED_SHARE + MAX_CHANCE_ROW_COUNT / row_count

    def measure_share(feature: Feature) -> float:
        column = Column(batches, feature.column)
        if isinstance(feature, CategoricalFeature) and _lists_rare_text(column, feature, settings):
            cause = f"lists rare values of column {column.name!r}, which features.public lacks"
            raise UncoveredInputError(cause)
        return _measure_uncovered_share(column, feature)

    with create_column_executor(len(parent.features)) as executor:
        shares = dict(
            zip(parent.column_names, executor.map(measure_share, parent.features), strict=True)
        )
    refitted = [name for name in columns if shares.get(name, 1) > max_share]
    features, reasons = fit_features(batches, refitted, settings, parent.ignored_columns)
    for feature in features:
        if (name := feature.column) not in shares:
            raise UncoveredInputError(f"lacks column {name!r}")
        share = shares[name] - _measure_uncovered_share(Column(batches, name), feature)
        if share > max_share:
            raise UncoveredInputError(
                f"has no input for {share:.0%} of the values of column {name!r}"
            )
    reasons = {name: reason for name, reason in reasons.items() if name not in shares}
    return settings.create_spec(parent.features, reasons, parent.has_lookup_weights)


def _measure_uncovered_share(column: Column, feature: Feature) -> float:
    """Return the share of the rows that get the inputs of another value."""
    if isinstance(feature, CategoricalFeature):
        if feature.bucket_count:
            return 0.0
        return measure_unknown_shares([column.merged_counts], feature)[0]
    numbers, knots = column.numbers.astype(np.float32), feature.get_knots()
    if (text_count := column.count_text_cells()) > np.isfinite(numbers).sum():
        return text_count / len(numbers)
    column.require_numbers("; a warm start keeps the column numeric")
    is_flag = feature.knots == (0, 1) and -1 not in feature.levels
    if is_flag and np.sum(numbers == -1) >= MIN_CATEGORY_ROWS:
        return 1.0  # Members would refuse such cells: see `flag_check.py`.
    is_covered = (knots[0] <= numbers) & (numbers <= knots[-1]) & any(feature.outputs)
    return 1 - float(np.mean(is_covered | np.isnan(numbers) & feature.has_missing_indicator))


def _lists_rare_text(
    column: Column, feature: CategoricalFeature, settings: FeatureSettings
) -> bool:
    """A digest of releases 0.3 and 0.4 counts as a listed value."""
    if feature.omits_rare_values or _is_listed(feature, settings.public):
        return False
    matcher, frequent = feature.get_matcher(), CategoricalColumn(column.merged_counts, False).values
    return not set(map(matcher.find_index, frequent)).issuperset(range(len(matcher.values)))


def _is_listed(feature: Feature, columns: Sequence[str]) -> bool:
    return normalize_column_name(feature.column) in map(normalize_column_name, columns)
