"""Compares a PyTorch module's ONNX graph with `predict`, on rows generated from the spec."""

from collections.abc import Callable
from importlib import import_module
from typing import Any

import numpy as np
import onnx
import torch

from fedauc.algorithms.model import FloatArray, compute_precise_scores
from fedauc.algorithms.torch_inspection import ForwardPass
from fedauc.algorithms.torch_model import TorchModel
from fedauc.client.model_file import ModelFileError
from fedauc.data.encoding import encode_value_indexes
from fedauc.data.spec import FeatureSpec, NumericFeature

_PROBE_ROW_COUNT = 2048
_SCORE_TOLERANCE = 1e-5
# The graph is float32 and sums in another order, so its rounding error can exceed PyTorch's.
_ROUNDING_ERROR_FACTOR = 4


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
    try:
        expected = compute_precise_scores(network, weights, rows)
        rounding_errors = np.abs(network.compute_scores(weights, rows) - expected)
        run_graph = _load_graph(graph, runtime)
        # A batch of one row detects a dimension that `squeeze` removes.
        actual = np.concatenate([run_graph(rows[:1]), run_graph(rows[1:])])
    except Exception as error:  # Neither the module nor the runtimes have an exception type.
        raise ModelFileError(f"the module's ONNX graph cannot be verified: {error!r}") from error
    rounding_error = rounding_errors[np.isfinite(rounding_errors)].max(initial=0)
    tolerance = max(_SCORE_TOLERANCE, _ROUNDING_ERROR_FACTOR * rounding_error)
    is_different = ~np.isclose(actual, expected, rtol=0, atol=tolerance, equal_nan=True)
    if is_different.any():
        raise ModelFileError(
            f"PyTorch cannot export the module to ONNX: its graph gives other scores for "
            f"{is_different.sum():,} of {len(rows):,} generated rows, by up to "
            f"{np.abs(actual - expected)[is_different].max():.2g}; "
            f"{_describe_cause(graph, network, rows)}"
        )


def _load_graph(graph: onnx.ModelProto, runtime: Any) -> Callable[[FloatArray], FloatArray]:
    options = runtime.SessionOptions()
    options.intra_op_num_threads = 1
    options.log_severity_level = 4  # Errors are also raised.
    providers = ["CPUExecutionProvider"]
    session = runtime.InferenceSession(graph.SerializeToString(), options, providers)
    return lambda rows: session.run(None, {"rows": rows})[0].reshape(len(rows))


def _describe_cause(graph: onnx.ModelProto, network: TorchModel, rows: FloatArray) -> str:
    if ForwardPass(network.module, torch.tensor(rows[:2])).has_modified_view:
        return "remove the in-place operations on views and slices"
    operators = ", ".join(sorted({node.op_type for node in graph.graph.node} - {"Constant"}))
    return f"a score depends on other rows, or one of these operators is inexact: {operators}"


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
        limits = np.cumsum([len(feature.categories), len(feature.lookup_values)])
        indexes = generator.integers(-1, generator.choice(limits, _PROBE_ROW_COUNT))
        encode_value_indexes(indexes, feature, block)
    return np.ascontiguousarray(np.vstack(blocks).T)
