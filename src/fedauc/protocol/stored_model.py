"""A committed version with everything that scoring needs, as operators and members receive it."""

import msgspec

from fedauc.algorithms.comparison import Estimate
from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import FeatureSpec


class Lineage(msgspec.Struct, frozen=True, kw_only=True):
    """What a bank may know of a version's job. A digest covers it, so it never changes."""

    model_name: str
    job_id: int
    digest: str  # Of the version's log record.
    created_at: float
    software_version: str
    parent_version: int | None  # Of a warm start.
    member_count: int
    is_masked: bool  # False if one replica held both shares of the updates.
    sum_noise: float | None
    margin: str  # A sentence, as in `JobReport`.
    # The job's own decision, which an operator can override. The AUCs are of the same rows.
    promotion: str
    baseline_version: int | None = None
    baseline_auc: float | None = None
    auc_difference: Estimate | None = None


class StoredModel(msgspec.Struct, frozen=True):
    version: int
    job_name: str
    label: str
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    weights: bytes
    metrics: Metrics
    ensemble: bytes = b""  # The encoded rules. Empty if the network alone gives the score.
    lineage: Lineage | None = None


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
