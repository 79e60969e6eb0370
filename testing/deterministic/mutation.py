"""A deliberate bug that is patched in from outside."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, NamedTuple
from unittest.mock import patch

from testing.deterministic.schedule import WorkloadName


class Mutation(NamedTuple):
    workload_name: WorkloadName
    target: object  # A class or a module.
    method_name: str
    replacement: Callable[..., Any]  # Receives the original method, then the call's arguments.

    def patch_method(self) -> AbstractContextManager[object]:
        original = getattr(self.target, self.method_name)
        return patch.object(
            self.target, self.method_name, lambda *arguments: self.replacement(original, *arguments)
        )
