"""Replaces the functions that PyTorch's ONNX exporter translates inexactly."""

import math
from typing import Any

import torch
from torch.overrides import TorchFunctionMode


class ExactOperatorMode(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        if name in ("div", "divide") and kwargs.get("rounding_mode") == "floor":
            name = "floor_divide"
        operands = [*args, *(kwargs[key] for key in ("input", "other") if key in kwargs)]
        match name if kwargs.get("out") is None else "":
            case "floor_divide" | "__floordiv__":
                return _compute_floor_quotient(*operands)
            case "__rfloordiv__":
                return _compute_floor_quotient(*reversed(operands))
            case "remainder" | "__mod__" if torch.mul(*operands).is_floating_point():
                return _compute_divmod(*operands)[1]
            case "atan2" | "arctan2":
                return _compute_atan2(*operands)
            case "log_sigmoid":
                return _compute_log_sigmoid(*operands)
        return func(*args, **kwargs)


def _compute_floor_quotient(dividend: Any, divisor: Any) -> torch.Tensor:
    if (dividend * divisor).is_floating_point():
        return _compute_divmod(dividend, divisor)[0]
    dividend, divisor = torch.as_tensor(dividend), torch.as_tensor(divisor)
    return torch.div(dividend, divisor, rounding_mode="floor")  # The graph of `//` truncates.


def _compute_divmod(dividend: Any, divisor: Any) -> tuple[torch.Tensor, torch.Tensor]:
    """Mirror `c10::div_floor_floating`: `0.5 // 0.1` is 4, although `0.5 / 0.1` rounds to 5."""
    dtype = (dividend * divisor).dtype
    dividend, divisor = (
        value.to(dtype) if torch.is_tensor(value) else torch.tensor(value, dtype=dtype)
        for value in (dividend, divisor)
    )
    remainder = torch.fmod(dividend, divisor)
    has_opposite_sign = (remainder != 0) & ((remainder < 0) ^ (divisor < 0))
    quotient = (dividend - remainder) / divisor - has_opposite_sign.to(dtype)
    quotient = quotient.floor() + (quotient - quotient.floor() > 0.5).to(dtype)
    remainder = torch.where(has_opposite_sign, remainder + divisor, remainder)
    return torch.where(divisor == 0, dividend / divisor, quotient), remainder


def _compute_atan2(y: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
    """For `y` = 0, the exporter's graph gives NaN at `x` = 0, and -pi at a negative `x`."""
    angle = torch.atan(y / torch.where(y == 0, torch.ones_like(x), x))
    opposite_angle = torch.where(_has_sign_bit(y), angle - math.pi, angle + math.pi)
    return torch.where(_has_sign_bit(x), opposite_angle, angle)


def _has_sign_bit(values: torch.Tensor) -> torch.Tensor:
    return values + values.reciprocal() < 0  # The reciprocal of -0.0 is negative.


def _compute_log_sigmoid(values: torch.Tensor) -> torch.Tensor:
    """In ONNX Runtime, Sigmoid has an absolute error, and Softplus lacks float64."""
    logits = values.double()
    return (-(-logits).relu() - (-logits.abs()).exp().log1p()).to(values.dtype)
