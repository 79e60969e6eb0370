"""A committed version with everything that scoring needs, as operators and members receive it."""

import msgspec

from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec


class StoredModel(msgspec.Struct, frozen=True):
    version: int
    job_name: str
    label: str
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    weights: bytes
    metrics: Metrics
    ensemble: bytes = b""  # The encoded rules. Empty if the network alone gives the score.


def create_member_spec(spec: FeatureSpec) -> FeatureSpec:
    """Return the spec of a model: without the row hashes, which only its job needs."""
    split = spec.split and msgspec.structs.replace(
        spec.split,
        file_digest="",
        trained_row_hashes=b"",
        has_member_rows=False,
        chance_match_share=None,
    )
    return msgspec.structs.replace(spec, split=split, report_filter=None)
