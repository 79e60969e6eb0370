"""A committed version with everything that scoring needs, as operators and members receive it."""

import msgspec

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.spec import FeatureSpec


class StoredModel(msgspec.Struct, frozen=True):
    version: int
    job_name: str
    label: str
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    weights: bytes
    metrics: Metrics


def create_member_spec(spec: FeatureSpec) -> FeatureSpec:
    """Remove the digests of identifiers and of partial rows, which enumeration can invert."""
    if not (spec.split and spec.split.tables):
        return spec
    tables = tuple(table.remove_partial_digests() for table in spec.split.tables)
    return msgspec.structs.replace(spec, split=msgspec.structs.replace(spec.split, tables=tables))
