"""Finds the operations of a PyTorch module that a trace may record wrongly."""

from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

_CONVERSION_NAMES = {
    *("bool", "int", "index", "float", "complex", "len", "array", "contains", "format"),
    *("item", "tolist", "numpy", "equal", "allclose", "is_nonzero"),
    *("tensor", "as_tensor", "new_tensor"),
}


class ForwardPass(TorchFunctionMode):
    """Runs `module` on `rows`, and records its operations."""

    def __init__(self, module: torch.nn.Module, rows: torch.Tensor) -> None:
        self.has_read_values = False  # Of a tensor, in Python. Its shape does not count.
        self._view_versions: list[tuple[torch.Tensor, int]] = []
        with self:
            self.output: torch.Tensor = module(rows)
        self.has_modified_view = any(view._version != old for view, old in self._view_versions)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__name__", "").strip("_") in _CONVERSION_NAMES:
            self.has_read_values |= any(map(torch.is_tensor, tree_leaves(args)))
        result = func(*args, **(kwargs or {}))
        tensors = filter(torch.is_tensor, tree_leaves(result))
        self._view_versions += [(item, item._version) for item in tensors if item._base is not None]
        return result
