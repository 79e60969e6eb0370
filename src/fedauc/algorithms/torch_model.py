"""A consortium's own PyTorch module as a `Model`. It requires the `torch` extra.

The module runs in evaluation mode, so a score depends only on the weights and its row: its own
dropout is off and buffers keep their initial values. The job's dropout is applied to the input of
the last `torch.nn.Linear`. Only parameters that require gradients are trained.
"""

import math
import pkgutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from itertools import product
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map

from fedauc.algorithms.model import (
    Dropout,
    FloatArray,
    Jacobian,
    Model,
    ModelError,
    ModuleSignature,
    compute_precise_scores,
    split_matrices,
)

_BLOCK_ROW_COUNT = 4096
_FACTOR_SAMPLE_COUNT = 4  # Backward passes per block of rows.
_DIFFERENCE_STEP = 0.01  # The norm of the weight change in a finite difference.
_PROBE_ROW_COUNT = 16
_PROBE_TOLERANCE = 1e-4  # A buffer's last digits depend on the processor.
_WIDE_DTYPES = {torch.float32: torch.float64, torch.complex64: torch.complex128}
_ROUNDING_TOLERANCE = 1e-3  # Between the float32 and the float64 score of a row.
_PERTURBATION_FACTOR = np.float32(1 - 2**-19)  # Changes a value by 16 to 32 rounding steps.
MODULE_ERRORS = RuntimeError, TypeError, AttributeError, LookupError, ValueError, AssertionError
_lock = threading.RLock()  # A pass replaces a module's parameters and hooks, and the thread count.


@contextmanager
def _use_one_thread() -> Iterator[None]:
    """Parallelism comes from processes: on a busy machine, a thread pool stalls for seconds."""
    with _lock:
        thread_count = torch.get_num_threads()
        torch.set_num_threads(1)
        try:
            yield
        finally:
            torch.set_num_threads(thread_count)


class _Float64Mode(TorchFunctionMode):
    """Converts every float32 tensor. `Module.double` misses a module's constants and casts."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # Unless it is a leaf, a `torch.Size` becomes a tuple.
        convert = partial(tree_map, _widen_dtype, is_leaf=lambda x: isinstance(x, torch.Size))
        result = func(*convert(args), **convert(kwargs or {}))
        if isinstance(result, torch.dtype):  # `torch.finfo(rows.dtype)` must not change.
            return torch.float32 if result == torch.float64 else result
        return convert(result)


def _widen_dtype(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.to(_widen_dtype(value.dtype))
    return _WIDE_DTYPES.get(value, value) if isinstance(value, torch.dtype) else value


class TorchModel(Model):
    @_use_one_thread()
    def __init__(
        self, factory_name: str, input_width: int, signature: ModuleSignature | None = None
    ) -> None:
        """Order the weights as in `signature`, and refuse a module that contradicts it."""
        self._factory_name, self._input_width = factory_name, input_width
        # The fixed seed gives every process the same buffers and frozen parameters.
        self.module = self._create_module(seed=0)
        # `_Float64Mode` does not reach the buffers of a scripted submodule.
        self._float64_module = self._create_module(seed=0).double()
        self.parameter_shapes = {
            name: tuple(parameter.shape)
            for name, parameter in self.module.named_parameters()
            if parameter.requires_grad
        }
        if signature:
            expected_shapes = dict(signature.parameter_shapes)
            if differences := self.parameter_shapes.items() ^ expected_shapes.items():
                name = min(differences)[0]
                raise ModelError(
                    f"{factory_name} is another revision than the model's: parameter {name!r} has "
                    f"the shape {self.parameter_shapes.get(name)}, not {expected_shapes.get(name)}"
                )
            self.parameter_shapes = expected_shapes
        self.matrix_shapes = [
            (shape[0], math.prod(shape[1:])) if len(shape) > 1 else (1, math.prod(shape))
            for shape in self.parameter_shapes.values()
        ]
        self._sizes = [math.prod(shape) for shape in self.matrix_shapes]
        self.parameter_count = sum(self._sizes)
        if not self.parameter_count:
            raise ModelError(f"the module from {factory_name} has no trainable parameters")
        self.input_indexes = np.full(self.parameter_count, -1)
        for matrix in split_matrices(self.input_indexes, self.matrix_shapes):
            if len(matrix) > 1:  # The first weight matrix is assumed to be the input layer.
                if matrix.shape[1] == input_width:
                    matrix[:] = np.arange(input_width)
                break
        try:
            initial_probe = self.initialize_weights(0), np.zeros((2, input_width), np.float32)
            self.compute_scores(*initial_probe)
            fixed_probe = self._select_probe()
            probe = fixed_probe or initial_probe
            scores = self._compute_probe_scores(*probe)
            self.module = self._create_module(seed=0)
            repeated_scores = self._compute_probe_scores(*probe)
        except MODULE_ERRORS as error:
            raise ModelError(
                f"the module from {factory_name} must map float32 [row_count, {input_width}] "
                f"to one score per row: {error}"
            ) from error
        is_close = partial(np.allclose, scores, rtol=_PROBE_TOLERANCE, atol=_PROBE_TOLERANCE)
        if not is_close(repeated_scores):
            raise ModelError(
                f"two modules from {factory_name} give different scores for equal weights; draw "
                "random buffers only in the factory, with PyTorch's default generator"
            )
        if signature and signature.probe_scores and not is_close(signature.probe_scores):
            raise ModelError(
                f"{factory_name} is another revision than the model's: its code or its buffers "
                "give different scores for equal weights"
            )
        # The initial weights may differ between processes, so their scores are not stored.
        stored_scores = scores if fixed_probe else ()
        self.signature = ModuleSignature(tuple(self.parameter_shapes.items()), stored_scores)
        self._linear_layers = [m for m in self.module.modules() if isinstance(m, torch.nn.Linear)]

    def require_independent_rows(self) -> None:
        """A report scores each class as one batch, so such a module could read the labels."""
        generator = np.random.default_rng(0)
        weights, rows = self._select_probe() or (
            self.initialize_weights(0),
            generator.random((_PROBE_ROW_COUNT, self._input_width), np.float32),
        )
        try:
            scores = self._compute_probe_scores(weights, rows)
            single_scores = [self._compute_probe_scores(weights, row[None])[0] for row in rows]
            perturbed_scores = self._compute_probe_scores(weights, rows * _PERTURBATION_FACTOR)
        except MODULE_ERRORS as error:
            raise ModelError(
                f"the module from {self._factory_name} must score any count of rows: {error}"
            ) from error
        # Rounding depends on the batch size, and some modules amplify it.
        tolerance = _ROUNDING_TOLERANCE + np.abs(np.subtract(perturbed_scores, scores)).max()
        if not np.allclose(scores, single_scores, _ROUNDING_TOLERANCE, tolerance):
            raise ModelError(
                f"the module from {self._factory_name} gives a row another score alone than in a "
                "batch; dimension 0 holds unrelated rows, so set batch_first=True in attention "
                "and recurrent layers, and reduce only over other dimensions"
            )

    def create_trained_module(self, parameters: dict[str, FloatArray]) -> torch.nn.Module:
        """Return a new instance, so that `compute_scores` stays an independent check of it."""
        module = self._create_module(seed=0)
        state = {name: torch.tensor(value) for name, value in parameters.items()}
        module.load_state_dict(state, strict=False)  # Buffers keep their initial values.
        return module

    @_use_one_thread()
    def initialize_weights(self, seed: int) -> FloatArray:
        parameters = dict(self._create_module(seed).named_parameters())
        vector = torch.cat([parameters[name].ravel() for name in self.parameter_shapes])
        return vector.detach().numpy()

    @_use_one_thread()
    def compute_scores(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        vector, scores = torch.tensor(weights), np.empty(len(rows), np.float32)
        score_block = self._score_precisely if vector.dtype == torch.float64 else self._call_module
        with torch.no_grad():
            for start in range(0, len(rows), _BLOCK_ROW_COUNT):
                block = slice(start, start + _BLOCK_ROW_COUNT)
                scores[block] = score_block(vector, rows[block]).numpy()
        return scores

    @_use_one_thread()
    def compute_jacobian(
        self, weights: FloatArray, rows: FloatArray, get_dropout: Dropout | None = None
    ) -> "_ModuleJacobian":
        hook = get_dropout and partial(_apply_dropout, cache(get_dropout))

        def compute_output(vector: torch.Tensor) -> torch.Tensor:
            with ExitStack() as stack:
                if hook and len(self._linear_layers) > 1:
                    layer = self._linear_layers[-1]
                    stack.enter_context(layer.register_forward_pre_hook(hook, with_kwargs=True))
                return self._call_module(vector, rows)

        return _ModuleJacobian(compute_output, weights, self.matrix_shapes)

    def _select_probe(self) -> tuple[FloatArray, FloatArray] | None:
        """Return the first fixed weights and rows that are in the module's domain.

        Stored models depend on these values. `RandomState` has a frozen stream.
        """
        generator = np.random.RandomState(0)
        rows = generator.normal(size=(_PROBE_ROW_COUNT, self._input_width)).astype(np.float32)
        parts = [
            generator.normal(size=shape) / math.sqrt(math.prod(shape[1:]))
            for shape in self.parameter_shapes.values()
        ]
        weights = np.concatenate(parts, axis=None)
        # A scale or a probability needs values from 0 to 1.
        choices: list[Any] = [(values, np.tanh(np.abs(values))) for values in (weights, rows)]
        for probe in product(*choices):
            with suppress(*MODULE_ERRORS):
                if np.isfinite(compute_precise_scores(self, *probe)).all():
                    return probe[0], probe[1]
        return None

    def _compute_probe_scores(self, weights: FloatArray, rows: FloatArray) -> tuple[float, ...]:
        return tuple(np.nan_to_num(compute_precise_scores(self, weights, rows)).tolist())

    def _score_precisely(self, vector: torch.Tensor, rows: FloatArray) -> torch.Tensor:
        """Use a float64 score only if it confirms the float32 score, which training optimizes.

        A module may depend on its dtype, or have operations that `_Float64Mode` cannot convert.
        """
        scores = self._call_module(vector.float(), rows.astype(np.float32))
        try:
            with _Float64Mode():
                precise_scores = self._call_module(vector, rows, is_float64=True)
        except (RuntimeError, TypeError, ValueError, AssertionError):
            return scores
        precise_scores = precise_scores.to(scores.dtype)
        is_close = torch.isclose(precise_scores, scores, _ROUNDING_TOLERANCE, _ROUNDING_TOLERANCE)
        return torch.where(is_close, precise_scores, scores)

    def _call_module(
        self, vector: torch.Tensor, rows: FloatArray, is_float64: bool = False
    ) -> torch.Tensor:
        parts = zip(self.parameter_shapes.items(), vector.split(self._sizes), strict=True)  # type: ignore[no-untyped-call]
        parameters = {name: part.view(shape) for (name, shape), part in parts}
        module = self._float64_module if is_float64 else self.module
        output: torch.Tensor = torch.func.functional_call(module, parameters, torch.tensor(rows))
        return output.reshape(len(rows))

    def _create_module(self, seed: int) -> torch.nn.Module:
        try:
            factory = pkgutil.resolve_name(self._factory_name)
        except (ImportError, AttributeError, ValueError) as error:
            raise ModelError(
                f"model.module {self._factory_name} is not installed: {error}"
            ) from error
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(seed)
            module = factory(self._input_width)
        if not isinstance(module, torch.nn.Module):
            raise ModelError(
                f"{self._factory_name} returned {type(module).__name__}, not a torch.nn.Module"
            )
        if any(map(torch.nn.parameter.is_lazy, module.parameters())):
            raise ModelError(f"{self._factory_name} returned a lazy layer; give it its input size")
        return module.float().eval()


class _ModuleJacobian(Jacobian):
    """A `Jacobian` that needs only the forward and backward passes, which every module has."""

    def __init__(
        self,
        compute_output: Callable[[torch.Tensor], torch.Tensor],
        weights: FloatArray,
        matrix_shapes: list[tuple[int, int]],
    ) -> None:
        self._compute_output, self._matrix_shapes = compute_output, matrix_shapes
        self._vector = torch.tensor(weights, requires_grad=True)
        self._output = compute_output(self._vector)
        self.scores: FloatArray = self._output.detach().numpy()

    @_use_one_thread()
    def multiply_vector(self, vector: FloatArray) -> FloatArray:
        length = _DIFFERENCE_STEP / (float(np.linalg.norm(vector.astype(np.float64))) + 1e-20)
        with torch.no_grad():
            output = self._compute_output(self._vector + length * torch.tensor(vector))
        return np.asarray((output.numpy() - self.scores) / length, np.float32)

    @_use_one_thread()
    def sum_gradients(self, coefficients: FloatArray) -> FloatArray:
        try:
            (gradient,) = torch.autograd.grad(
                self._output, self._vector, torch.tensor(coefficients), retain_graph=True
            )
        except RuntimeError as error:
            message = f"PyTorch cannot compute the gradient of model.module: {error}"
            if "floor_divide" in message:
                message += '; replace `a // b` by torch.div(a, b, rounding_mode="floor")'
            raise ModelError(message) from error
        return gradient.numpy()

    def iterate_factor_roots(
        self, row_weights: FloatArray
    ) -> Iterator[tuple[FloatArray, FloatArray]]:
        # With random signs, the products of different rows' gradients have a mean of 0.
        signs = np.random.default_rng(0).choice([-1, 1], (_FACTOR_SAMPLE_COUNT, len(row_weights)))
        coefficients = (signs * np.sqrt(row_weights / _FACTOR_SAMPLE_COUNT)).astype(np.float32)
        samples = [
            split_matrices(self.sum_gradients(row), self._matrix_shapes) for row in coefficients
        ]
        for matrices in zip(*samples, strict=True):
            yield np.hstack(matrices), np.vstack(matrices).T


def _apply_dropout(
    get_dropout: Dropout, module: torch.nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    inputs = args[0] if args else kwargs.pop("input")
    factors = get_dropout(len(inputs), inputs[0].numel())
    return (inputs * torch.from_numpy(factors).view(inputs.shape), *args[1:]), kwargs
