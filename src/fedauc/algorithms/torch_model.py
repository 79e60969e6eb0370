"""A consortium's own PyTorch module as a `Model`. It requires the `torch` extra.

The module runs in evaluation mode, so a score depends only on the weights and its row: its own
dropout is off and buffers keep their initial values. The job's dropout is applied to the input of
the last `torch.nn.Linear`. Only parameters that require gradients are trained.
"""

import math
import pkgutil
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

import numpy as np
import torch

from fedauc.algorithms.model import Dropout, FloatArray, ModelError

_BLOCK_ROW_COUNT = 4096


class TorchModel:
    def __init__(self, factory_name: str, input_width: int) -> None:
        # Parallelism comes from processes. On a busy machine, a thread pool that waits for its
        # slowest thread stalls a replica for longer than the election timeout.
        torch.set_num_threads(1)
        self._factory_name, self._input_width = factory_name, input_width
        # The fixed seed gives every process the same buffers and frozen parameters.
        self.module = self._create_module(seed=0)
        self.parameter_shapes = {
            name: tuple(parameter.shape)
            for name, parameter in self.module.named_parameters()
            if parameter.requires_grad
        }
        self.matrix_shapes = [
            (shape[0], math.prod(shape[1:])) if len(shape) > 1 else (1, math.prod(shape))
            for shape in self.parameter_shapes.values()
        ]
        self._linear_layers = [m for m in self.module.modules() if isinstance(m, torch.nn.Linear)]
        self._sizes = [math.prod(shape) for shape in self.matrix_shapes]
        self.parameter_count = sum(self._sizes)
        if not self.parameter_count:
            raise ModelError(f"the module from {factory_name} has no trainable parameters")
        try:
            self.compute_scores(self.initialize_weights(0), np.zeros((2, input_width), np.float32))
        except (RuntimeError, TypeError, AttributeError) as error:
            raise ModelError(
                f"the module from {factory_name} must map float32 [row_count, {input_width}] "
                f"to one score per row: {error}"
            ) from error

    def initialize_weights(self, seed: int) -> FloatArray:
        parameters = dict(self._create_module(seed).named_parameters())
        vector = torch.cat([parameters[name].ravel() for name in self.parameter_shapes])
        return vector.detach().numpy()

    def compute_scores(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        vector, scores = torch.tensor(weights), np.empty(len(rows), np.float32)
        with torch.no_grad():
            for start in range(0, len(rows), _BLOCK_ROW_COUNT):
                block = slice(start, start + _BLOCK_ROW_COUNT)
                scores[block] = self._call_module(vector, rows[block]).numpy()
        return scores

    def compute_gradient(
        self,
        weights: FloatArray,
        rows: FloatArray,
        compute_coefficients: Callable[[FloatArray], FloatArray],
        get_dropout: Dropout | None = None,
    ) -> tuple[FloatArray, FloatArray]:
        vector = torch.tensor(weights, requires_grad=True)
        with ExitStack() as stack:
            if get_dropout and len(self._linear_layers) > 1:
                hook = partial(_apply_dropout, get_dropout)
                stack.enter_context(self._linear_layers[-1].register_forward_pre_hook(hook))
            output = self._call_module(vector, rows)
        scores = output.detach().numpy()
        (gradient,) = torch.autograd.grad(
            output, vector, torch.tensor(compute_coefficients(scores))
        )
        return scores, gradient.numpy()

    def _call_module(self, vector: torch.Tensor, rows: FloatArray) -> torch.Tensor:
        parts = zip(self.parameter_shapes.items(), vector.split(self._sizes), strict=True)  # type: ignore[no-untyped-call]
        parameters = {name: part.view(shape) for (name, shape), part in parts}
        output: torch.Tensor = torch.func.functional_call(
            self.module, parameters, torch.tensor(rows)
        )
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
        return module.float().eval()


def _apply_dropout(
    get_dropout: Dropout, module: torch.nn.Module, inputs: tuple[torch.Tensor, ...]
) -> torch.Tensor:
    factors = get_dropout(len(inputs[0]), inputs[0][0].numel())
    return inputs[0] * torch.from_numpy(factors).view(inputs[0].shape)
