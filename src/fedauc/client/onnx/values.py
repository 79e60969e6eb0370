"""Matches the cells of the text columns in an ONNX graph, with the tables of `ValueMatcher`."""

from collections import defaultdict
from typing import NamedTuple

from onnx import TensorProto

from fedauc.client.model_file import ModelFileError
from fedauc.client.onnx.characters import CharacterReader
from fedauc.client.onnx.graph import ML_DOMAIN, GraphBuilder
from fedauc.client.onnx.hashes import add_hashes, add_standard_hashes
from fedauc.data.features.spec import CategoricalFeature
from fedauc.data.features.spellings import MISSING_CATEGORY, CategoryMatcher
from fedauc.data.features.value_matching import KeyRules, ValueMatcher

_UNMATCHED = -2  # -1 is a result: the cell has neither a value nor a bucket.


class Match(NamedTuple):
    indexes: str  # The results of `ValueMatcher.find_index`.
    codes: str | None  # Those of `ValueMatcher.parse_code`, if the feature has a quantity.


def add_matches(
    builder: GraphBuilder, features: list[CategoricalFeature], is_standard: bool
) -> dict[str, Match]:
    """A node costs microseconds whatever its size, so all columns with equal rules share them."""
    groups: dict[KeyRules, list[CategoricalFeature]] = defaultdict(list)
    for feature in features:
        if is_standard and feature.has_unlisted_values:
            raise ModelFileError(
                f"column {feature.column!r} has weights for values that the model does not list, "
                "and standard ONNX cannot hash every text; train with it under features.public"
            )
        groups[feature.get_matcher().rules].append(feature)
    return {
        feature.column: match
        for rules, group in groups.items()
        for feature, match in zip(
            group, _match_group(builder, group, rules, is_standard), strict=True
        )
    }


def _match_group(
    builder: GraphBuilder, features: list[CategoricalFeature], rules: KeyRules, is_standard: bool
) -> list[Match]:
    add_node, add_integers = builder.add_node, builder.add_integers
    exact_indexes = [_match_listed_texts(builder, feature) for feature in features]
    # Hashing is slow, so it skips each cell that has an exact match and needs no quantity.
    is_hashed = add_node("Equal", builder.stack_vectors(exact_indexes), add_integers(_UNMATCHED))
    has_quantity = builder.add_constant([[bool(feature.quantity)] for feature in features], bool)
    is_hashed = add_node("Reshape", add_node("Or", is_hashed, has_quantity), add_integers([-1]))
    texts = add_node("Concat", *(feature.column for feature in features), axis=0)
    # The first text keeps both dimensions of the character matrix above 0.
    placeholder = builder.add_constant(["?"], object)
    texts = add_node("Concat", placeholder, add_node("Compress", texts, is_hashed, axis=0), axis=0)
    if is_standard:
        matchers = (CategoryMatcher(feature.get_matcher().values) for feature in features)
        reader = CharacterReader(builder, (key for m in matchers for key in m.indexes_by_key))
        hashes, codes = add_standard_hashes(builder, texts, rules, reader)
    else:
        hashes, codes = add_hashes(builder, texts, rules)
    sources = add_node("CumSum", builder.add_cast(is_hashed, TensorProto.INT64), add_integers(0))
    sources = add_node("Reshape", sources, add_integers([len(features), -1]))

    matches = []
    for row, (feature, indexes) in enumerate(zip(features, exact_indexes, strict=True)):
        column_sources = add_node("Gather", sources, add_integers(row))
        column_hashes = add_node("Gather", hashes, column_sources)
        indexes = _match_hashes(builder, feature.get_matcher(), indexes, column_hashes)
        column_codes = add_node("Gather", codes, column_sources) if feature.quantity else None
        matches.append(Match(indexes, column_codes))
    return matches


def _match_listed_texts(builder: GraphBuilder, feature: CategoricalFeature) -> str:
    matcher = feature.get_matcher()
    texts = sorted({MISSING_CATEGORY, *matcher.indexes_by_text})
    return builder.add_node(
        "LabelEncoder",
        feature.column,
        domain=ML_DOMAIN,
        keys_strings=texts,
        values_int64s=list(map(matcher.find_index, texts)),
        default_int64=_UNMATCHED,
    )


def _match_hashes(builder: GraphBuilder, matcher: ValueMatcher, indexes: str, hashes: str) -> str:
    add_node, add_integers = builder.add_node, builder.add_integers

    def reduce_hashes(modulus: int, offset: int) -> str:
        return add_node("Add", add_node("Mod", hashes, add_integers(modulus)), add_integers(offset))

    candidates = [builder.map_integers(hashes, matcher.indexes_by_hash, _UNMATCHED)]
    for modulus in matcher.digest_moduli:
        digests = {d: i for d, i in matcher.indexes_by_digest.items() if d // modulus == 1}
        candidates.append(
            builder.map_integers(reduce_hashes(modulus, modulus), digests, _UNMATCHED)
        )
    bucket_count = matcher.bucket_count
    candidates.append(
        reduce_hashes(bucket_count, len(matcher.values)) if bucket_count else add_integers(-1)
    )
    for candidate in candidates:
        is_unmatched = add_node("Equal", indexes, add_integers(_UNMATCHED))
        indexes = add_node("Where", is_unmatched, candidate, indexes)
    return indexes
