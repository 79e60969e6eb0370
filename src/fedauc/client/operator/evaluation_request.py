"""Checks the options of an evaluation at the members against the version's features."""

from collections.abc import Sequence

from fedauc.arguments import list_names
from fedauc.data.encoding.segments import SegmentMatcher
from fedauc.data.features.spec import (
    CategoricalFeature,
    FeatureSpec,
    NumericFeature,
    normalize_column_name,
)
from fedauc.evaluation.layout import MAX_SEGMENT_COUNT, EvaluationSettings
from fedauc.protocol.operator_errors import RequestError

DEFAULT_WEIGHT_COLUMN = "amount"


def create_evaluation_settings(
    version: int,
    spec: FeatureSpec,
    by: str | None,
    values: Sequence[str],
    weight_column: str | None,
) -> EvaluationSettings:
    """`values` default to the categories that the model lists for the column `by`."""
    features = {normalize_column_name(feature.column): feature for feature in spec.features}
    values = [str(value) for value in list_names(values)]
    for text in filter(None, [by, weight_column, *values]):
        if text != text.encode(errors="replace").decode():
            raise RequestError(f"{text!a} is not valid Unicode")
    if values and not by:
        raise RequestError("segment values need the column `by`")
    if by and (feature := features.get(normalize_column_name(by))):
        by = feature.column
        if isinstance(feature, CategoricalFeature) and not values:
            # A code can be listed in two spellings, which match one value.
            matcher = feature.get_matcher()
            listed = dict.fromkeys(map(matcher.find_value, matcher.values))
            values = [value for value in listed if value and isinstance(value, str)]
    if by and not 1 <= len(values) <= MAX_SEGMENT_COUNT:
        raise RequestError(
            f"column {by!r} needs 1 to {MAX_SEGMENT_COUNT} segment values, but has {len(values)}; "
            "list them with --value"
        )
    if len(set(map(SegmentMatcher(spec, by or "", values).compute_key, values))) < len(values):
        raise RequestError(f"two segment values of column {by!r} are spellings of one value")
    feature = features.get(normalize_column_name(weight_column or DEFAULT_WEIGHT_COLUMN))
    if isinstance(feature, NumericFeature) or (feature and weight_column):
        weight_column = feature.column
    return EvaluationSettings(
        version=version,
        segment_column=by or None,
        segment_values=tuple(values),
        weight_column=weight_column or None,
    )
