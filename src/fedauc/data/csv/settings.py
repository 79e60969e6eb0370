"""The declared keys of a CSV dialect: `[csv]` in a job file or member.toml, or `--csv`."""

from typing import Annotated, Literal

import msgspec

Escape = Literal["none", "all", "quoted"]


class CsvSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A key that is None is determined from each file. docs/reference/csv.md describes the keys."""

    delimiter: str | None = None
    decimal_mark: Literal[".", ","] | None = None
    encoding: str | None = None  # Of a file without a byte-order mark.
    header_row: Annotated[int, msgspec.Meta(ge=1, le=10_000)] | None = None
    footer_row_count: Annotated[int, msgspec.Meta(ge=0, le=1000)] | None = None
    escape: Escape | None = None  # The cells in which a backslash is an escape character.
    quoting: bool | None = None
    nul_padding: Annotated[int, msgspec.Meta(ge=0, le=1 << 20)] = 0  # Most NUL bytes in a cell.

    def __post_init__(self) -> None:
        if (text := self.delimiter) is not None and (
            len(text) != 1 or not text.isascii() or text.isalnum() or text in '"\\\r\n\0'
        ):
            raise ValueError(
                f"delimiter={text!r} must be one ASCII character, and no letter, digit, quote, "
                "backslash or line end"
            )
        if self.quoting is False and self.escape in ("all", "quoted"):
            raise ValueError(f"escape={self.escape!r} contradicts quoting=false; remove `quoting`")
        try:
            "a".encode("utf-8" if self.encoding is None else self.encoding)
        except LookupError as error:
            raise ValueError(f"encoding={self.encoding!r} is not a text encoding") from error


UNDECLARED = CsvSettings()
