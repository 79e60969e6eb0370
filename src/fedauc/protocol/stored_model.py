"""A committed version with everything that scoring needs, as operators and members receive it."""

import msgspec

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.public_sketches import create_public_sketch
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
    """Return the spec for members and model files, without digests that enumeration inverts."""
    if not (spec.split and spec.split.tables):
        return spec
    tables = tuple(map(create_public_sketch, spec.split.tables))
    return msgspec.structs.replace(spec, split=msgspec.structs.replace(spec.split, tables=tables))
