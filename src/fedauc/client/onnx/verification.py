"""Compares a PyTorch module's ONNX graph with `predict`, on rows generated from the spec."""

from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from typing import Any

import numpy as np
import onnx

from fedauc.algorithms.model import FloatArray, compute_precise_scores
from fedauc.algorithms.torch_model import MODULE_ERRORS, TorchModel
from fedauc.client.model_file import ModelFileError
from fedauc.data.encoding.inputs import encode_value_indexes
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.data.features.spellings import MISSING_CATEGORY

_PROBE_ROW_COUNT = 2048
_SCORE_TOLERANCE = 1e-5
# An operator without a float64 kernel runs in float32, and its error can exceed PyTorch's.
_ROUNDING_ERROR_FACTOR = 4
# One row's error is estimated from few samples, and without the runtime's approximations.
_ROW_ERROR_FACTOR = 32
_PERTURBATION_COUNT = 8


def verify_module_graph(
    graph: onnx.ModelProto,
    network: TorchModel,
    parameters: dict[str, FloatArray],
    spec: FeatureSpec,
) -> None:
    """Raise `ModelFileError` if the scores differ by more than float32 rounding explains."""
    rows, weights = _generate_rows(spec), np.concatenate(list(parameters.values()), axis=None)
    try:
        runtime = import_module("onnxruntime")
    except ImportError as error:
        raise ModelFileError(
            "the module's ONNX graph cannot be verified; install onnxruntime, or fedauc[torch]"
        ) from error
    with suppress(*MODULE_ERRORS):  # If the module rejects missing values, so does `predict`.
        incomplete_rows = _insert_missing_values(spec, rows)
        network.compute_scores(weights, incomplete_rows)
        rows = np.vstack([rows, incomplete_rows])
    try:
        expected = compute_precise_scores(network, weights, rows)
        tolerances = _compute_tolerances(network, weights, rows, expected)
        run_graph = _load_graph(graph, runtime)
        # A batch of one row detects a dimension that `squeeze` removes.
        actual = np.concatenate([run_graph(rows[:1]), run_graph(rows[1:])])
    except Exception as error:  # Neither the module nor the runtimes have an exception type.
        raise ModelFileError(f"the module's ONNX graph cannot be verified: {error!r}") from error
    is_different = ~np.isclose(actual, expected, rtol=0, atol=tolerances, equal_nan=True)
    if is_different.any():
        raise ModelFileError(
            f"PyTorch cannot export the module to ONNX: its graph gives other scores for "
            f"{is_different.sum():,} of {len(rows):,} generated rows, by up to "
            f"{np.abs(actual - expected)[is_different].max():.2g}; "
            f"{_describe_cause(graph)}"
        )


def _compute_tolerances(
    network: TorchModel, weights: FloatArray, rows: FloatArray, expected: FloatArray
) -> FloatArray:
    """Return one tolerance per row, so that a row's large error does not apply to the others."""

    def compute_errors(sampled_weights: FloatArray) -> FloatArray:
        with np.errstate(invalid="ignore"):
            errors = np.abs(network.compute_scores(sampled_weights, rows) - expected)
        return np.where(np.isfinite(errors), errors, 0)

    # A row's error can be 0 by chance. Changing the last bit of the weights samples it again.
    generator, row_errors = np.random.default_rng(0), compute_errors(weights)
    max_tolerance = _ROUNDING_ERROR_FACTOR * row_errors.max()
    for _ in range(_PERTURBATION_COUNT):
        steps = generator.integers(-1, 2, len(weights), np.int8) * np.spacing(weights)
        row_errors = np.maximum(row_errors, compute_errors(weights + steps))
    row_errors = np.fmax(row_errors, np.finfo(np.float32).eps * np.abs(expected))
    tolerances = np.minimum(_ROW_ERROR_FACTOR * row_errors, max_tolerance)
    return np.asarray(np.maximum(tolerances, _SCORE_TOLERANCE), np.float32)


def _load_graph(graph: onnx.ModelProto, runtime: Any) -> Callable[[FloatArray], FloatArray]:
    options = runtime.SessionOptions()
    options.intra_op_num_threads = 1
    options.log_severity_level = 4  # Errors are also raised.
    providers = ["CPUExecutionProvider"]
    session = runtime.InferenceSession(graph.SerializeToString(), options, providers)
    return lambda rows: session.run(None, {"rows": rows})[0].reshape(len(rows))


def _describe_cause(graph: onnx.ModelProto) -> str:
    operators = ", ".join(sorted({node.op_type for node in graph.graph.node} - {"Constant"}))
    return f"a score depends on other rows, or one of these operators is inexact: {operators}"


def _insert_missing_values(spec: FeatureSpec, rows: FloatArray) -> FloatArray:
    """Return a copy of `rows` in which the share of missing cells rises from 0 to 1."""
    generator, missing_rates = np.random.default_rng(1), np.linspace(0, 1, len(rows))
    rows, offset = rows.copy(), 0
    for feature in spec.features:
        block = np.zeros((feature.width, 1), np.float32)
        if isinstance(feature, NumericFeature):
            block[-1] = feature.has_missing_indicator
        else:
            index = feature.get_matcher().find_index(MISSING_CATEGORY)
            encode_value_indexes(np.array([index]), feature, block)
        is_missing = generator.random(len(rows)) < missing_rates
        rows[is_missing, offset : offset + feature.width] = block.T
        offset += feature.width
    return rows


def _generate_rows(spec: FeatureSpec) -> FloatArray:
    """Return encoded rows within each feature's range, outside of which a module may fail."""
    generator, blocks = np.random.default_rng(0), []

    def sample_outputs(feature: NumericFeature) -> Any:
        # A tenth of the positions are beyond the knots, as those of clipped cells are.
        positions = generator.uniform(-0.05, 1.05, _PROBE_ROW_COUNT)
        return np.interp(positions, np.linspace(0, 1, len(feature.outputs)), feature.outputs)

    for feature in spec.features:
        blocks.append(block := np.zeros((feature.width, _PROBE_ROW_COUNT), np.float32))
        if isinstance(feature, NumericFeature):
            block[0] = sample_outputs(feature)
            indexes = generator.integers(4 * feature.width, size=_PROBE_ROW_COUNT)
            outputs = [*np.interp(feature.levels, feature.get_knots(), feature.outputs), 0]
            for index in range(1, feature.width):  # The levels, then the missing value.
                block[index] = is_selected = indexes == index
                block[0, is_selected] = outputs[index - 1]
            continue
        if feature.quantity:
            block[0] = sample_outputs(feature.quantity)
        limits = [len(feature.categories), len(feature.get_positions()) - 1]
        indexes = generator.integers(-1, generator.choice(limits, _PROBE_ROW_COUNT))
        encode_value_indexes(indexes, feature, block)
    return np.ascontiguousarray(np.vstack(blocks).T)
