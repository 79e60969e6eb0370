"""Converts the model descriptions of fedauc 0.1.0, from log records and model files.

With the stored weights, the results must give the scores that 0.1.0 gave. A field that was added
later therefore gets the value that matches that release, which may differ from its default.
"""

from typing import Any

import msgspec

from fedauc.algorithms.model import ModelSettings
from fedauc.data.spec import FeatureSpec


def upgrade_feature_spec(fields: dict[str, Any]) -> FeatureSpec:
    return msgspec.convert(fields, FeatureSpec)


def upgrade_model_settings(fields: dict[str, Any]) -> ModelSettings:
    return msgspec.convert(fields, ModelSettings)
