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
_DYNAMIC_SHAPE_NAMES = {
    *("nonzero", "argwhere", "masked_select", "unique", "unique_consecutive", "bincount"),
    "arange",
}


class ForwardPass(TorchFunctionMode):
    """Runs `module` on `rows`, and records its operations."""

    def __init__(self, module: torch.nn.Module, rows: torch.Tensor) -> None:
        self.has_read_values = False  # Of a tensor: in Python, or into another tensor's shape.
        self._view_versions: list[tuple[torch.Tensor, int]] = []
        with self:
            self.output: torch.Tensor = module(rows)
        self.has_modified_view = any(view._version != old for view, old in self._view_versions)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        inputs = _list_tensors((args, kwargs))
        result = func(*args, **(kwargs or {}))
        function_name = getattr(func, "__name__", "").strip("_")
        self.has_read_values |= _reads_values(function_name, inputs, result)
        # A view of a function's temporary tensor, as `linear` returns, has no alias in the module.
        bases = [item if item._base is None else item._base for item in inputs]
        views = [item for item in _list_tensors(result) if any(item._base is b for b in bases)]
        self._view_versions += [(view, view._version) for view in views]
        return result


def _list_tensors(tree: Any) -> list[torch.Tensor]:
    return list(filter(torch.is_tensor, tree_leaves(tree)))


def _reads_values(function_name: str, inputs: list[torch.Tensor], result: Any) -> bool:
    match function_name:
        case "getitem":
            return any(index.dtype in (torch.bool, torch.uint8) for index in inputs[1:])
        case "where":
            return isinstance(result, tuple)  # With one argument, it returns indexes.
        case "repeat_interleave":
            return len(inputs) > 1
    return bool(inputs) and function_name in _CONVERSION_NAMES | _DYNAMIC_SHAPE_NAMES
