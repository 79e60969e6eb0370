"""Extends the spec of a warm start's parent with what a new fit would add.

The parent's inputs and lookup values keep their meaning, so a model whose added weights are zero
gives the parent's scores. `map_input_indexes` and `map_lookup_indexes` locate them.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from fedauc.data.spec import (
    MAX_INPUT_WIDTH,
    MAX_LOOKUP_VALUES,
    CategoricalFeature,
    Feature,
    NumericFeature,
    normalize_column_name,
)

# Daily warm starts accumulate categories that no longer occur. Past this count, they are dropped.
MAX_STALE_INPUT_COUNT = 384


def extend_features(parent: Sequence[Feature], fitted: Sequence[Feature]) -> list[Feature]:
    width_limit = min(sum(f.width for f in fitted) + MAX_STALE_INPUT_COUNT, MAX_INPUT_WIDTH)
    free_count = MAX_LOOKUP_VALUES - sum(_list_lookup_sizes(fitted))
    stale_lookup_limit = free_count // max(len(_list_lookup_sizes(parent)), 1)
    for keeps_stale_inputs in (True, False):
        added = {normalize_column_name(feature.column): feature for feature in fitted}
        features = []
        for old in parent:
            new = added.pop(normalize_column_name(old.column), None)
            features.append(_extend_feature(old, new, keeps_stale_inputs, stale_lookup_limit))
        features += added.values()
        if sum(feature.width for feature in features) <= width_limit:
            break
    return features


def _list_lookup_sizes(features: Sequence[Feature]) -> list[int]:
    sizes = (len(f.lookup_values) for f in features if isinstance(f, CategoricalFeature))
    return list(filter(None, sizes))


def _extend_categories(
    old: CategoricalFeature,
    new: CategoricalFeature,
    keeps_stale_inputs: bool,
    stale_lookup_limit: int,
) -> CategoricalFeature:
    old_values, matcher = old.categories + old.lookup_values, old.get_matcher()
    # The new fit's values, most frequent first, in the parent's spelling if it has one.
    values = [
        old_values[index] if (index := matcher.find_index(value)) >= 0 else value
        for value in new.categories + new.lookup_values
    ]
    categories = [value for value in old.categories if keeps_stale_inputs or value in values]
    categories += [value for value in values[: len(new.categories)] if value not in old_values]
    category_set = set(categories)
    lookup_values = [
        v for v in dict.fromkeys([*values, *old.lookup_values]) if v not in category_set
    ]
    lookup_limit = len(new.lookup_values) + stale_lookup_limit
    return CategoricalFeature(old.column, tuple(categories), tuple(lookup_values[:lookup_limit]))


def _extend_feature(
    old: Feature, new: Feature | None, keeps_stale_inputs: bool, stale_lookup_limit: int
) -> Feature:
    """`new` is None if the column is now constant, or has only rare values."""
    new = new or (replace(old, lookup_values=()) if isinstance(old, CategoricalFeature) else old)
    if isinstance(old, CategoricalFeature) and isinstance(new, CategoricalFeature):
        return _extend_categories(old, new, keeps_stale_inputs, stale_lookup_limit)
    if isinstance(old, NumericFeature) and isinstance(new, NumericFeature):
        levels = [level for level in old.levels if keeps_stale_inputs or level in new.levels]
        return replace(
            old if any(old.outputs) else new,  # All outputs are 0 if the column had one value.
            column=old.column,
            levels=tuple(dict.fromkeys([*levels, *new.levels])),
            has_missing_indicator=old.has_missing_indicator or new.has_missing_indicator,
        )
    return replace(new, column=old.column)  # A column of `no` and `yes` gained a third value.
