"""Measures whether a model's thresholds also hold at a bank that lacks its optional columns."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.model import FloatArray, ModelSettings, compute_precise_scores
from fedauc.algorithms.thresholds import ALERT_RATE, MAX_ALERT_RATE_FACTOR
from fedauc.data.features.spec import FeatureSpec
from fedauc.training.contract.imputation import list_optional_inputs
from fedauc.training.holdout.chunks import Part, decode_part
from fedauc.trees.ensemble import decode_ensemble

MAX_SUBSET_COUNT = 16  # Bounds the scoring passes: further optional columns share a subset.
MIN_ALERT_COUNT = 50  # A third of this count is over four standard errors below it.


def list_needed_columns(
    settings: ModelSettings,
    spec: FeatureSpec,
    weights: bytes,
    chunks: Sequence[bytes],
    ensemble: bytes = b"",
) -> list[str]:
    """Return the optional columns that the alert rate of the legitimate rows depends on."""
    rows = np.concatenate([decode_part(chunks, part, spec.input_width)[1] for part in Part])
    alert_count = max(MIN_ALERT_COUNT, int(ALERT_RATE * len(rows)))
    if len(rows) < 2 * alert_count:
        return []
    model, vector = create_spec_model(settings, spec), np.frombuffer(weights, np.float32)
    rules = decode_ensemble(ensemble) if ensemble else None

    def compute_scores(inputs: FloatArray) -> FloatArray:
        network_scores = compute_precise_scores(model, vector, inputs)
        return rules.compute_scores(inputs, network_scores) if rules else network_scores

    scores = compute_scores(rows)
    threshold = np.sort(scores)[-alert_count]

    def changes_alert_rate(subset: tuple[str, ...]) -> bool:
        clear_optional_inputs(replace(spec, optional_columns=subset), cleared := rows.copy())
        low, high = sorted(
            int((values >= threshold).sum()) for values in (scores, compute_scores(cleared))
        )
        return high >= MAX_ALERT_RATE_FACTOR * low

    columns = spec.optional_columns
    subsets = [columns[start::MAX_SUBSET_COUNT] for start in range(MAX_SUBSET_COUNT)]
    needed = [c for subset in subsets if subset and changes_alert_rate(subset) for c in subset]
    # Columns that are not needed separately may be needed together.
    others = tuple(column for column in columns if column not in needed)
    if others and others not in subsets and changes_alert_rate(others):
        return list(columns)
    return needed


def clear_optional_inputs(spec: FeatureSpec, rows: FloatArray) -> None:
    """Replace the inputs of each optional column by those of a missing value."""
    for inputs in list_optional_inputs(spec):
        inputs.get_block(rows)[:] = inputs.missing_encoding
