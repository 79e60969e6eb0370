"""Matches the inputs of a warm start's feature spec with those of its parent's."""

from collections.abc import Callable, Hashable
from itertools import accumulate

import numpy as np
from msgspec.structs import replace

from fedauc.data.features.spec import (
    CategoricalFeature,
    Feature,
    FeatureSettings,
    FeatureSpec,
    NumericFeature,
    compute_basis_count,
    get_continuous_feature,
    normalize_column_name,
    set_min_basis_count,
)
from fedauc.data.features.value_matching import Value


def find_conflict(
    settings: FeatureSettings, spec: FeatureSpec, can_drop_columns: bool
) -> str | None:
    """Return the setting that `spec`, which was fitted for an earlier job, does not satisfy."""
    sources = list_source_inputs(spec, FeatureSpec(settings.spec)) if settings.spec else []
    if settings.spec and not set(sources).issuperset(range(spec.input_width)):
        return "features.spec"
    types = {normalize_column_name(feature.column): type(feature) for feature in spec.features}
    for key, columns, expected_type in (
        ("ignore", () if can_drop_columns else settings.ignore, None),
        ("numeric", settings.numeric, NumericFeature),
        ("categorical", settings.categorical, CategoricalFeature),
    ):
        for column in columns:
            # A listed column that is new or was constant is not in `spec`.
            if types.get(normalize_column_name(column), expected_type) is not expected_type:
                return f"{column!r} in features.{key}"
    return None


def inherit_basis_counts(spec: FeatureSpec, parent: FeatureSpec) -> FeatureSpec:
    """Set `min_basis_count` wherever `spec` would omit a basis function that `parent` has."""
    old_features, new_features = (
        list(filter(None, map(get_continuous_feature, item.features))) for item in (parent, spec)
    )
    old_count = compute_basis_count(parent.input_width, len(old_features))
    new_count = compute_basis_count(spec.input_width, len(new_features))
    counts = {
        normalize_column_name(feature.column): max(old_count, feature.min_basis_count)
        for feature in old_features
    }

    def update_feature(feature: Feature) -> Feature:
        count = counts.get(normalize_column_name(feature.column), 0)
        return set_min_basis_count(feature, count) if count > new_count else feature

    return replace(spec, features=tuple(map(update_feature, spec.features)))


def list_source_inputs(old_spec: FeatureSpec, new_spec: FeatureSpec) -> list[int]:
    """Return the index in `old_spec` of each input of `new_spec`, or -1 if it is new."""

    def list_sources(old: Feature, new: Feature) -> list[int]:
        indexes = {key: index for index, key in enumerate(_list_input_keys(old))}
        keys = _list_input_keys(new)
        if isinstance(old, CategoricalFeature):
            find_value = old.get_matcher().find_value
            keys = [
                find_value(key) if isinstance(key, Value) and key not in indexes else key
                for key in keys
            ]
        return [indexes.get(key, -1) for key in keys]

    return _join_sources(old_spec, new_spec, lambda feature: feature.width, list_sources)


def list_source_lookups(old_spec: FeatureSpec, new_spec: FeatureSpec) -> list[int]:
    """Do the same as `list_source_inputs` for the positions of all lookup inputs."""

    def get_size(feature: Feature) -> int:
        return feature.lookup_size if isinstance(feature, CategoricalFeature) else 0

    def list_sources(old: Feature, new: Feature) -> list[int]:
        assert isinstance(old, CategoricalFeature) and isinstance(new, CategoricalFeature)
        old_matcher, new_matcher = old.get_matcher(), new.get_matcher()
        buckets = np.zeros(new.bucket_count, np.intp)
        if old.bucket_count:
            buckets[:] = 1 + len(old.lookup_values) + np.arange(len(buckets)) % old.bucket_count
        else:  # A text that is no longer listed passes its weight to its bucket.
            for position, value in reversed([*enumerate(old.lookup_values, 1)]):
                if (bucket := new_matcher.find_index(value) - len(new_matcher.values)) >= 0:
                    buckets[bucket] = position
        listed = old.get_positions()[list(map(old_matcher.find_index, new.lookup_values))]
        return [0, *listed.tolist(), *buckets.tolist()]

    has_weights = old_spec.has_lookup_weights and new_spec.has_lookup_weights
    return _join_sources(old_spec, new_spec, get_size, list_sources) if has_weights else []


def _join_sources(
    old_spec: FeatureSpec,
    new_spec: FeatureSpec,
    get_size: Callable[[Feature], int],
    list_sources: Callable[[Feature, Feature], list[int]],
) -> list[int]:
    """`list_sources` returns indexes within the old feature of a column that both specs have."""
    offsets = accumulate(map(get_size, old_spec.features), initial=0)
    old_features = {
        normalize_column_name(feature.column): (feature, offset)
        for feature, offset in zip(old_spec.features, offsets, strict=False)
        if get_size(feature)
    }
    sources = []
    for new in filter(get_size, new_spec.features):
        old, offset = old_features.get(normalize_column_name(new.column), (None, 0))
        indexes = list_sources(old, new) if old else [-1] * get_size(new)
        sources += [index if index < 0 else offset + index for index in indexes]
    return sources


def _list_input_keys(feature: Feature) -> list[Hashable]:
    keys: list[Hashable]
    if isinstance(feature, NumericFeature):
        levels = [("level", level) for level in feature.levels]
        keys = [(feature.knots, feature.outputs), *levels, ("missing",)]
    else:
        keys = _list_input_keys(feature.quantity) if feature.quantity else []
        keys += [*feature.categories, ("lookup",)]
    return keys[: feature.width]
