"""Selects the Unicode normal form in which each feature hashes its hidden values.

Release 0.5.0 ignores `key_form`, and hashes in NFC. So a feature gets a compatibility form only if
the held-out table's cells keep those hashes. NFKC keeps them for composed text, and NFKD for
half-width katakana.
"""

from collections import Counter
from collections.abc import Sequence
from typing import TypeGuard

import numpy as np
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.batches.batch import Batch
from fedauc.data.features.spec import CategoricalFeature, Feature, FeatureSpec
from fedauc.data.features.value_matching import KeyForm, KeyRules, ValueMatcher
from fedauc.data.fitting.inference import Column

MAX_REHASHED_SHARE = 0.01  # Of each class, because a few merchants can have most of the fraud.
MAX_SAMPLED_ROW_COUNT = 50_000  # Of each class.


def select_key_forms(
    spec: FeatureSpec, batches: Sequence[Batch], labels: NDArray[np.bool_]
) -> FeatureSpec:
    # Every form gives an ASCII text the same hash.
    columns = [feature.column for feature in spec.features if _has_key_form(feature)]
    sampled_columns = [column for column in columns if not _is_ascii(batches, column)]
    samples = [_sample_rows(batches, mask) for mask in (labels, ~labels) if sampled_columns]

    def update_feature(feature: Feature) -> Feature:
        if not _has_key_form(feature):
            return feature
        own_samples = samples if feature.column in sampled_columns else []
        counts = [Column(sample, feature.column).spelling_counts for sample in own_samples]
        rules = feature.get_matcher().rules
        forms: tuple[KeyForm, ...] = "NFKC", "NFKD"
        for form in forms:
            if all(_keeps_hashes(item, rules._replace(form=form)) for item in counts):
                return replace(feature, key_form=form)
        return feature

    return replace(spec, features=tuple(map(update_feature, spec.features)))


def _has_key_form(feature: Feature) -> TypeGuard[CategoricalFeature]:
    return isinstance(feature, CategoricalFeature) and feature.has_unlisted_values


def _is_ascii(batches: Sequence[Batch], column: str) -> bool:
    dictionaries = (batch.read_dictionary(column)[0] for batch in batches)
    return not any(pc.string_is_ascii(texts).false_count for texts in dictionaries)


def _sample_rows(batches: Sequence[Batch], mask: NDArray[np.bool_]) -> list[Batch]:
    rows = np.flatnonzero(mask)
    rows = rows[:: len(rows) // MAX_SAMPLED_ROW_COUNT + 1]
    starts = np.cumsum([0, *map(len, batches)])
    parts = zip(batches, np.split(rows, rows.searchsorted(starts[1:-1])), starts, strict=False)
    return [batch.take_rows(part - start) for batch, part, start in parts if len(part)]


def _keeps_hashes(spelling_counts: Counter[str], rules: KeyRules) -> bool:
    old, new = (ValueMatcher((), 0, item).hash_text for item in (rules._replace(form="NFC"), rules))
    items = spelling_counts.items()
    row_count = sum(count for text, count in items if not text.isascii() and old(text) != new(text))
    return row_count <= MAX_REHASHED_SHARE * spelling_counts.total()
