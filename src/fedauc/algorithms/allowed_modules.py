"""A replica's process runs a job's module only if its configuration lists it.

The list belongs to the process, as its imports do, so no path to a model can omit the check.
"""

from collections.abc import Collection, Iterator
from contextlib import contextmanager

from fedauc.algorithms.model import ModelError

_allowed_modules: Collection[str] | None = None  # None outside replicas and their workers.


@contextmanager
def restrict_modules(allowed_modules: Collection[str]) -> Iterator[None]:
    global _allowed_modules
    previous, _allowed_modules = _allowed_modules, allowed_modules
    try:
        yield
    finally:
        _allowed_modules = previous


def require_allowed_module(module: str | None) -> None:
    if module is not None and _allowed_modules is not None and module not in _allowed_modules:
        raise ModelError(f"model.module={module!r} is not in the replica's allowed_modules")
