"""Extends the spec of a warm start's parent with what a new fit would add.

An input of the parent keeps its value for every row, so a model whose added weights are zero
gives the parent's scores. `spec.map_input_indexes` locates those inputs in the extended spec.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from fedauc.data.spec import (
    MAX_INPUT_WIDTH,
    CategoricalFeature,
    Feature,
    NumericFeature,
    normalize_column_name,
)
from fedauc.data.spellings import CategoryMatcher

# Daily warm starts accumulate categories that no longer occur. Past this count, they are dropped.
MAX_STALE_INPUT_COUNT = 384


def extend_features(parent: Sequence[Feature], fitted: Sequence[Feature]) -> list[Feature]:
    width_limit = min(sum(f.width for f in fitted) + MAX_STALE_INPUT_COUNT, MAX_INPUT_WIDTH)
    for keeps_stale_inputs in (True, False):
        added = {normalize_column_name(feature.column): feature for feature in fitted}
        features = [
            _extend_feature(
                old, added.pop(normalize_column_name(old.column), old), keeps_stale_inputs
            )
            for old in parent
        ]
        features += added.values()
        if sum(feature.width for feature in features) <= width_limit:
            break
    return features


def _extend_feature(old: Feature, new: Feature, keeps_stale_inputs: bool) -> Feature:
    if isinstance(old, CategoricalFeature) and isinstance(new, CategoricalFeature):
        indexes = list(map(CategoryMatcher(old.categories).find_index, new.categories))
        kept = [c for i, c in enumerate(old.categories) if keeps_stale_inputs or i in indexes]
        added = [c for c, index in zip(new.categories, indexes, strict=True) if index < 0]
        return replace(old, categories=(*kept, *added))
    if isinstance(old, NumericFeature) and isinstance(new, NumericFeature):
        levels = [level for level in old.levels if keeps_stale_inputs or level in new.levels]
        return replace(
            old if any(old.outputs) else new,  # All outputs are 0 if the column had one value.
            column=old.column,
            levels=tuple(dict.fromkeys([*levels, *new.levels])),
            has_missing_indicator=old.has_missing_indicator or new.has_missing_indicator,
        )
    return replace(new, column=old.column)  # A column of `no` and `yes` gained a third value.
