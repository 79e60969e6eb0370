"""Lists of names from the Python API. A type checker accepts a `str` as a collection of `str`."""

from collections.abc import Iterable

import msgspec


def list_names(names: Iterable[str]) -> list[str]:
    """A nonempty string is one name."""
    return [names] if isinstance(names, str) and names else list(names)


def reject_string_fields(settings: msgspec.Struct) -> None:
    """For a table of a job file that has no string field. Constructors do not check types."""
    for name, value in msgspec.structs.asdict(settings).items():
        if isinstance(value, str):
            raise ValueError(f"{name}={value!r} must be a list or a table, not a string")
