"""The declared keys of a CSV dialect: `[csv]` in a job file or member.toml, or `--csv`."""

from typing import Annotated, Literal

import msgspec

Escape = Literal["none", "quoted", "all"]


class CsvSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A key that is None is determined from each file. docs/csv.md describes the keys."""

    delimiter: Annotated[str, msgspec.Meta(pattern=r'\A[^\w"\\\r\n\0\x80-\U0010ffff]\Z')] | None = (
        None
    )
    decimal_mark: Literal[".", ","] | None = None
    encoding: str | None = None
    header_row: Annotated[int, msgspec.Meta(ge=1, le=10_000)] | None = None
    footer_row_count: Annotated[int, msgspec.Meta(ge=0, le=1000)] | None = None
    escape: Escape | None = None  # The cells in which a backslash escapes the next character.
    quoting: bool | None = None
    nul_padding: bool = False


UNDECLARED = CsvSettings()
