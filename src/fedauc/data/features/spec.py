"""The feature spec: how the columns of a table become the inputs of the network.

- A spec is plain data. Coordinator workers import this module, so it must not import PyArrow.
- Every encoded value is bounded, whatever the cell holds, so no row can produce NaN or infinity.
- Every step is an interpolation, a comparison or a text match, so ONNX can express it exactly.
"""

import operator
import re
from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, repeat

import msgspec
import numpy as np
from msgspec.structs import force_setattr, replace
from numpy.typing import NDArray

from fedauc.arguments import reject_string_fields
from fedauc.data.errors import DataError
from fedauc.data.features.column_statistics import TableStatistics
from fedauc.data.features.hash_filter import HashFilter
from fedauc.data.features.spellings import (
    FALSE_SPELLINGS,
    TRUE_SPELLINGS,
    compute_key,
    expand_java_code,
)
from fedauc.data.features.split import Split, SplitRule
from fedauc.data.features.value_matching import KeyForm, KeyRules, Value, ValueMatcher

MAX_INPUT_WIDTH = 2048
MAX_KNOT_COUNT = 256
MAX_TEXT_LENGTH = 256  # Of a column name or a category.
# Cells are rounded to float32 before they are encoded.
MAX_MAGNITUDE = float(np.finfo(np.float32).max)
MAX_OUTPUT_MAGNITUDE = 100.0
MAX_LOOKUP_VALUES, MAX_BUCKET_COUNT = 8192, 65_536  # Over all columns.
# The limit without lookup weights. Both classes' counts of all buckets fit in an update of 4 MiB.
MAX_COUNTED_BUCKET_COUNT = 7 * 65_536
# A lookup input is an index times this: exact in float32, and too small to affect a dense layer.
LOOKUP_INPUT_UNIT = 2.0**-40
MAX_BASIS_COUNT = 4  # The default model's basis functions per continuous input.
MAX_EMBEDDING_WIDTH = 2048  # A wider embedding omits the last basis functions of new inputs.
# Members consent in advance to a column that is in `ignored_columns` for one of these reasons.
TEMPORARY_REASONS = ("constant", "no values", "every category is rare")


@lru_cache(maxsize=4 * MAX_INPUT_WIDTH)
def normalize_column_name(name: str) -> str:
    """Return the key under which `Card Age`, `card-age` and `CARD_AGE` are the same column."""
    return re.sub(r"[\s_-]+", "_", name.strip().casefold())


class NumericFeature(msgspec.Struct, frozen=True, tag="numeric", omit_defaults=True):
    """Encodes to [interpolated value, one indicator per level, missing indicator].

    The value is interpolated linearly from `knots` to `outputs`, and is constant beyond the first
    and last knot. A missing value encodes to 0.
    """

    column: str
    knots: tuple[float, ...]
    outputs: tuple[float, ...]
    levels: tuple[float, ...] = ()
    has_missing_indicator: bool = False
    min_basis_count: int = 0  # Overrides a lower result of `compute_basis_count`.

    def __post_init__(self) -> None:
        if not 0 <= self.min_basis_count <= MAX_BASIS_COUNT:
            raise ValueError(
                f"feature {self.column!r}: min_basis_count must be from 0 to {MAX_BASIS_COUNT}"
            )
        if not 2 <= len(self.knots) == len(self.outputs) <= MAX_KNOT_COUNT:
            raise ValueError(
                f"feature {self.column!r}: knots and outputs must have the same length, "
                f"from 2 to {MAX_KNOT_COUNT}"
            )
        if not _is_bounded(self.knots + self.levels, MAX_MAGNITUDE):
            raise ValueError(f"feature {self.column!r}: knots and levels must be finite float32")
        knots = self.get_knots().tolist()
        if not all(map(operator.lt, knots, knots[1:])):
            raise ValueError(f"feature {self.column!r}: knots must be strictly increasing")
        if not _is_bounded(self.outputs, MAX_OUTPUT_MAGNITUDE):
            raise ValueError(
                f"feature {self.column!r}: outputs must be within ±{MAX_OUTPUT_MAGNITUDE:g}"
            )

    @property
    def width(self) -> int:
        return 1 + len(self.levels) + self.has_missing_indicator

    def get_knots(self) -> NDArray[np.float64]:
        """Return the knots rounded like the cells, in the type that interpolation uses."""
        return np.array(self.knots, np.float32).astype(np.float64)


class CategoricalFeature(msgspec.Struct, frozen=True, tag="categorical", omit_defaults=True):
    """Encodes to [quantity, one indicator per category, lookup input].

    The lookup input is a position: from 1 for `lookup_values`, then one per bucket, and 0 for a
    value that has neither. See `FeatureSpec.has_lookup_weights`.
    """

    column: str
    categories: tuple[Value, ...]
    lookup_values: tuple[Value, ...] = ()
    # Integers that are codes only by their column's name may be a quantity, so they are both.
    quantity: NumericFeature | None = None
    has_hidden_point_codes: bool = False  # Such as `5.012`, whose point separates no digit groups.
    has_long_codes: bool = False  # These three are the `KeyRules` of the digests and buckets.
    folds_sharp_s: bool = False
    key_form: KeyForm = "NFC"
    bucket_count: int = 0
    omits_rare_values: bool = False  # Whether every listed text was frequent when it was added.
    has_long_hashes: bool = False  # Whether `201` differs from a listed `120`, in every spelling.

    def __post_init__(self) -> None:
        values = self.categories + self.lookup_values
        if not (values or self.bucket_count) or len(values) != len(set(values)):
            raise ValueError(f"feature {self.column!r}: categories must be distinct and not empty")
        if self.bucket_count < 0 or self.bucket_count.bit_count() > 1:
            raise ValueError(f"feature {self.column!r}: bucket_count must be 0 or a power of two")
        if any(isinstance(value, str) and len(value) > MAX_TEXT_LENGTH for value in values):
            raise ValueError(
                f"feature {self.column!r}: a category exceeds {MAX_TEXT_LENGTH} characters"
            )
        if self.quantity and self.quantity.width > 1:
            raise ValueError(f"feature {self.column!r}: quantity must have no indicators")

    @property
    def width(self) -> int:
        return bool(self.quantity) + len(self.categories) + bool(self.lookup_size)

    @property
    def lookup_size(self) -> int:
        """The count of positions, or 0 without a lookup input."""
        size = len(self.lookup_values) + self.bucket_count
        return size and 1 + size

    @property
    def has_unlisted_values(self) -> bool:
        return bool(self.bucket_count or self.get_matcher().indexes_by_digest)

    def get_matcher(self) -> ValueMatcher:
        """Its indexes are those of `categories`, of `lookup_values`, and of the buckets."""
        return _create_matcher(self)

    def get_positions(self) -> NDArray[np.intp]:
        """Return the lookup position of each of the matcher's indexes, including -1."""
        return _compute_positions(self)


@lru_cache(maxsize=256)
def _create_matcher(feature: CategoricalFeature) -> ValueMatcher:
    values = feature.categories + feature.lookup_values
    rules = KeyRules(feature.has_long_codes, feature.folds_sharp_s, feature.key_form)
    if not feature.bucket_count and all(isinstance(value, str) for value in values):
        # A spec of an earlier release may list `1.0082099E7` as a text that is no number.
        rules = KeyRules(all(expand_java_code(str(value)) == value for value in values))
    rules = rules._replace(has_long_hashes=feature.has_long_hashes)
    return ValueMatcher(values, feature.bucket_count, rules)


@lru_cache(maxsize=256)
def _compute_positions(feature: CategoricalFeature) -> NDArray[np.intp]:
    buckets = map(feature.get_matcher().find_bucket, feature.categories)
    offset = 1 + len(feature.lookup_values)
    positions = [0 if bucket is None else offset + bucket for bucket in buckets]
    return np.array([*positions, *range(1, feature.lookup_size), 0], np.intp)


Feature = NumericFeature | CategoricalFeature
Ranges = dict[str, tuple[float, float]]  # The inclusive bounds of numeric features, by column.


class LabelValues(msgspec.Struct, frozen=True, kw_only=True):
    """The `[features.labels]` table of a job file. Values match as categories do; "" is missing."""

    positive: tuple[str | int, ...] = ()  # If empty: 1, true or yes.
    negative: tuple[str | int, ...] = ()  # If empty: 0, false or no.
    skip: tuple[str | int, ...] = ()  # Rows with these labels are not used.

    def __post_init__(self) -> None:
        reject_string_fields(self)
        if bool(self.positive) != bool(self.negative):
            raise ValueError("labels.positive and labels.negative must be given together")
        keys: set[str] = set()
        for group in self.list_groups():
            group_keys = set(map(compute_key, group))
            if shared_keys := keys & group_keys:
                raise ValueError(
                    f"label {min(shared_keys)!r} is in two of labels.positive, negative and skip"
                )
            keys |= group_keys

    def list_groups(self) -> list[list[str]]:
        """Return the positive, the negative and the skipped values as text."""
        positive = self.positive or ("1", *TRUE_SPELLINGS)
        negative = self.negative or ("0", *FALSE_SPELLINGS)
        return [list(map(str, group)) for group in (positive, negative, self.skip)]


class FeatureSpec(msgspec.Struct, frozen=True):
    """The features in input order, and the reason why each other column is not a feature."""

    features: tuple[Feature, ...]
    ignored_columns: dict[str, str] = {}
    optional_columns: tuple[str, ...] = ()  # Features that are missing values if a file lacks them.
    labels: LabelValues = LabelValues()
    statistics: TableStatistics | None = None  # Of the held-out table, for the data checks.
    split: Split | None = None
    id_column: str | None = None  # The transaction ID. It is never a feature.
    report_filter: HashFilter | None = None  # Only for a job's members: see `report_filter.py`.
    member_rule: SplitRule | None = None  # Members train only on its rows: see `member_rule.py`.
    ranges: Ranges = {}  # A member leaves out a file with a value outside its column's range.
    # If True, the network has one weight per lookup position (`algorithms/lookup.py`). Otherwise
    # only the rules read the positions, through the members' counts (`trees/statistics.py`).
    has_lookup_weights: bool = True
    # Whether `17,0` and `1.7e+1` are the ID 17. See also `SplitRule.keeps_float_ids`.
    expands_float_ids: bool | None = None

    def __post_init__(self) -> None:
        if not 1 <= self.input_width <= MAX_INPUT_WIDTH:
            raise ValueError(
                f"the features encode to {self.input_width} inputs; "
                f"the supported range is 1 to {MAX_INPUT_WIDTH}"
            )
        _require_distinct_columns(self.column_names)
        categorical = [f for f in self.features if isinstance(f, CategoricalFeature)]
        if sum(len(feature.lookup_values) for feature in categorical) > MAX_LOOKUP_VALUES:
            raise ValueError(f"the features have more than {MAX_LOOKUP_VALUES} lookup_values")
        if sum(feature.bucket_count for feature in categorical) > MAX_COUNTED_BUCKET_COUNT:
            raise ValueError(f"the features have more than {MAX_COUNTED_BUCKET_COUNT} buckets")

    @property
    def input_width(self) -> int:
        return sum(feature.width for feature in self.features)

    @property
    def column_names(self) -> list[str]:
        return [feature.column for feature in self.features]

    def list_lookup_inputs(self) -> tuple[tuple[int, int], ...]:
        """Return the index of each lookup input that has weights, and its count of positions."""
        ends = accumulate(feature.width for feature in self.features)
        return tuple(
            (end - 1, feature.lookup_size)
            for feature, end in zip(self.features, ends, strict=True)
            if self.has_lookup_weights
            and isinstance(feature, CategoricalFeature)
            and feature.lookup_size
        )


class FeatureSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The `[features]` table of a job file. The type of an unlisted column is inferred."""

    ignore: tuple[str, ...] = ()
    numeric: tuple[str, ...] = ()
    categorical: tuple[str, ...] = ()
    public: tuple[str, ...] = ()  # Columns whose rare values the spec may list as text.
    spec: tuple[Feature, ...] = ()  # `[[features.spec]]` tables. If given, nothing is fitted.
    optional: tuple[str, ...] = ()
    labels: LabelValues = LabelValues()
    ranges: Ranges = {}

    def __post_init__(self) -> None:
        reject_string_fields(self)
        force_setattr(self, "ranges", _normalize_ranges(self.ranges))
        listed_columns = [*self.ignore, *self.numeric, *self.categorical]
        _require_distinct_columns(listed_columns)
        if self.spec:
            if listed_columns:
                raise ValueError("spec cannot be combined with ignore, numeric or categorical")
            FeatureSpec(self.spec)
        for feature in self.spec:
            if isinstance(feature, CategoricalFeature) and feature.get_matcher().indexes_by_digest:
                raise ValueError(f"feature {feature.column!r}: write each category as a string")

    def create_spec(
        self,
        features: Sequence[Feature],
        ignored_columns: dict[str, str],
        has_lookup_weights: bool = True,
    ) -> FeatureSpec:
        keys = set(map(normalize_column_name, self.optional))
        optional = tuple(f.column for f in features if normalize_column_name(f.column) in keys)
        ranges = self._select_ranges(features, ignored_columns)
        fields = tuple(features), ignored_columns, optional, self.labels
        return FeatureSpec(*fields, ranges=ranges, has_lookup_weights=has_lookup_weights)

    def _select_ranges(self, features: Sequence[Feature], ignored: dict[str, str]) -> Ranges:
        """Return `ranges` under the features' column names, without the `ignored` columns."""
        numeric = [feature.column for feature in features if isinstance(feature, NumericFeature)]
        names, ranges = {normalize_column_name(name): name for name in numeric}, {}
        for column, bounds in self.ranges.items():
            if (key := normalize_column_name(column)) in names:
                ranges[names[key]] = bounds
            elif key not in map(normalize_column_name, ignored):
                raise DataError(
                    f"features.ranges lists {column!r}, which is not a numeric feature; "
                    "correct the name, or list the column in features.numeric"
                )
        return ranges


def compute_basis_count(input_width: int, continuous_count: int) -> int:
    """Return the basis functions of each continuous input. Stored models depend on this."""
    basis_count = (MAX_EMBEDDING_WIDTH - input_width) // max(continuous_count, 1)
    return min(max(basis_count, 0), MAX_BASIS_COUNT)


def get_continuous_feature(feature: Feature) -> NumericFeature | None:
    """Return the feature of the first input, if that interpolates between more than two knots."""
    numeric = feature if isinstance(feature, NumericFeature) else feature.quantity
    return numeric if numeric and len(numeric.knots) > 2 else None


def set_min_basis_count(feature: Feature, count: int) -> Feature:
    """Return `feature` unchanged unless it has a continuous input."""
    if (numeric := get_continuous_feature(feature)) is None:
        return feature
    numeric = replace(numeric, min_basis_count=count)
    return numeric if isinstance(feature, NumericFeature) else replace(feature, quantity=numeric)


def _require_distinct_columns(column_names: list[str]) -> None:
    keys: set[str] = set()
    for name in column_names:
        if len(name) > MAX_TEXT_LENGTH:
            raise ValueError(f"column name {name[:40]!r}... exceeds {MAX_TEXT_LENGTH} characters")
        key = normalize_column_name(name)
        if key in keys:
            raise ValueError(f"column {name!r} is listed twice")
        keys.add(key)


def _normalize_ranges(ranges: Ranges) -> Ranges:
    """Replace infinite bounds, which JSON cannot hold, by the limits of float32."""
    _require_distinct_columns(list(ranges))
    for column, (low, high) in ranges.items():
        if not low <= high:
            raise ValueError(f"ranges.{column} must be [minimum, maximum], not [{low}, {high}]")
    return {
        column: tuple(np.clip(np.array(bounds, float), -MAX_MAGNITUDE, MAX_MAGNITUDE).tolist())
        for column, bounds in ranges.items()
    }


def _is_bounded(values: Sequence[float], limit: float) -> bool:
    return all(map(operator.le, map(abs, values), repeat(limit)))
