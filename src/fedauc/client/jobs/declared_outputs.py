"""A built-in model's new inputs have about unit scale, as its damping and penalties assume."""

from msgspec.structs import replace

from fedauc.client.model_file import TrainedModel
from fedauc.data.features.spec import Feature, FeatureSettings, NumericFeature
from fedauc.protocol.job import JobSpec

MAX_SCALED_OUTPUT = 4.0  # Fitted outputs are normal quantiles.


def scale_declared_outputs(job: JobSpec, parent: TrainedModel | None) -> FeatureSettings:
    """Return `job.features`, with each feature's `outputs` scaled to `MAX_SCALED_OUTPUT` or less.

    A module may depend on the declared scale, and so do weights that `parent` trained with it.
    """
    if (parent.model_settings if parent else job.model).module:
        return job.features
    inherited_outputs = {
        (numeric.knots, numeric.outputs)
        for feature in (parent.feature_spec.features if parent else ())
        if (numeric := _get_numeric_feature(feature))
    }

    def scale_feature(feature: Feature) -> Feature:
        numeric = _get_numeric_feature(feature)
        if numeric is None or (numeric.knots, numeric.outputs) in inherited_outputs:
            return feature
        divisor = max(max(map(abs, numeric.outputs)) / MAX_SCALED_OUTPUT, 1)
        numeric = replace(numeric, outputs=tuple(value / divisor for value in numeric.outputs))
        return (
            numeric if isinstance(feature, NumericFeature) else replace(feature, quantity=numeric)
        )

    return replace(job.features, spec=tuple(map(scale_feature, job.features.spec)))


def _get_numeric_feature(feature: Feature) -> NumericFeature | None:
    return feature if isinstance(feature, NumericFeature) else feature.quantity
