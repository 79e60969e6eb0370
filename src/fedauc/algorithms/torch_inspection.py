"""Finds the operations of a PyTorch module that a trace may record wrongly."""

from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

_CAST_NAMES = {"bool", "int", "float"}  # Unlike `__float__`, `Tensor.float` returns a tensor.
_CONVERSION_NAMES = {
    *("bool", "int", "index", "float", "complex", "len", "array", "contains", "format"),
    *("item", "tolist", "numpy", "equal", "allclose", "is_nonzero"),
    *("tensor", "as_tensor", "new_tensor"),
}
_DYNAMIC_SHAPE_NAMES = {
    *("nonzero", "argwhere", "masked_select", "unique", "unique_consecutive", "bincount"),
    "arange",
}


class _OperandRecorder(TorchFunctionMode):
    def __init__(self, module: torch.nn.Module, rows: torch.Tensor) -> None:
        self.operands: list[torch.Tensor] = []
        with self:
            module(rows)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        self.operands += _list_tensors((args, kwargs))
        return func(*args, **(kwargs or {}))


class ForwardPass(TorchFunctionMode):
    """Runs `module` on `rows`, and records its operations."""

    def __init__(self, module: torch.nn.Module, rows: torch.Tensor) -> None:
        self.has_read_values = False  # Of the rows: in Python, or into another tensor's shape.
        # All other tensors may depend on the rows, because TorchScript and `vmap` bypass the mode.
        self._constants: dict[int, tuple[torch.Tensor, int]] = {}  # With the version, by `id`.
        # An operand that is shared with an earlier pass existed before `rows` was used.
        self._add_constants(_OperandRecorder(module, rows.clone()).operands)
        self._has_written_rows = False  # Into another tensor, whose aliases are unknown.
        self._view_versions: list[tuple[torch.Tensor, int]] = []
        with self:
            self.output: torch.Tensor = module(rows)
        self.has_modified_view = any(view._version != old for view, old in self._view_versions)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        inputs = _list_tensors((args, kwargs))
        constants = [item for item in inputs if not self._depends_on_rows(item)]
        result = func(*args, **(kwargs or {}))
        function_name = getattr(func, "__name__", "")
        if function_name not in _CAST_NAMES:
            read_tensors = _list_read_tensors(function_name.strip("_"), inputs, result)
            self.has_read_values |= any(map(self._depends_on_rows, read_tensors))
        if len(constants) == len(inputs):
            self._add_constants(inputs + _list_tensors(result))
        elif function_name == "__set__" or any(map(self._depends_on_rows, constants)):
            self._has_written_rows = True
        # A view of a function's temporary tensor, as `linear` returns, has no alias in the module.
        bases = [item if item._base is None else item._base for item in inputs]
        views = [item for item in _list_tensors(result) if any(item._base is b for b in bases)]
        self._view_versions += [(view, view._version) for view in views]
        return result

    def _depends_on_rows(self, tensor: torch.Tensor) -> bool:
        entry = self._constants.get(id(tensor))
        return self._has_written_rows or entry is None or entry[1] != tensor._version

    def _add_constants(self, tensors: list[torch.Tensor]) -> None:
        for tensor in tensors:
            if not tensor.is_inference():  # It has no version, so a write would be undetected.
                self._constants[id(tensor)] = tensor, tensor._version


def _list_tensors(tree: Any) -> list[torch.Tensor]:
    return list(filter(torch.is_tensor, tree_leaves(tree)))


def _list_read_tensors(
    function_name: str, inputs: list[torch.Tensor], result: Any
) -> list[torch.Tensor]:
    match function_name:
        case "getitem":
            return [index for index in inputs[1:] if index.dtype in (torch.bool, torch.uint8)]
        case "where":
            return inputs if isinstance(result, tuple) else []  # One argument gives indexes.
        case "repeat_interleave" | "new_tensor":
            return inputs[1:]
    return inputs if function_name in _CONVERSION_NAMES | _DYNAMIC_SHAPE_NAMES else []
