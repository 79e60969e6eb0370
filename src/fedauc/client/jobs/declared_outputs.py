"""A built-in model's new inputs have about unit scale, as its damping and penalties assume."""

from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.data.features.spec import Feature, FeatureSettings, NumericFeature
from fedauc.protocol.job import JobSpec

MAX_SCALED_OUTPUT = 4.0  # Fitted outputs are normal quantiles.


def scale_declared_outputs(job: JobSpec, model: ModelSettings) -> FeatureSettings:
    """Return `job.features`, with each feature's `outputs` scaled to `MAX_SCALED_OUTPUT` or less.

    A module may depend on the declared scale.
    """
    if model.module:
        return job.features

    def scale_feature(feature: Feature) -> Feature:
        numeric = feature if isinstance(feature, NumericFeature) else feature.quantity
        if numeric is None:
            return feature
        divisor = max(max(map(abs, numeric.outputs)) / MAX_SCALED_OUTPUT, 1)
        numeric = replace(numeric, outputs=tuple(value / divisor for value in numeric.outputs))
        return (
            numeric if isinstance(feature, NumericFeature) else replace(feature, quantity=numeric)
        )

    return replace(job.features, spec=tuple(map(scale_feature, job.features.spec)))
