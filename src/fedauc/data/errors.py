"""The error for unusable input tables.

A member reports its failure to the coordinator, so the text has three forms: the full message for
the owner of the file, a summary without cell values or directory names, and an anonymous summary.
That one is for a file that was found in a directory, whose name may be personal.
"""

from pathlib import PurePath

from fedauc.errors import FedaucError


class DataError(FedaucError):
    """`reason` must not quote the file's content; `detail` may, and is left out of `summary`."""

    def __init__(
        self,
        reason: str,
        path: str | PurePath | None = None,
        *,
        row: int | None = None,
        column: str | None = None,
        detail: str | None = None,
    ) -> None:
        position = f", row {row}" if row is not None else ""
        position += f", column {column!r}" if column is not None else ""
        self.summary = f"{PurePath(path).name}{position}: {reason}" if path else reason
        self.anonymous_summary = f"{position[2:]}: {reason}" if position else reason
        self.path = str(path) if path else None
        message = f"{path}{position}: {reason}" if path else reason
        super().__init__(f"{message} ({detail})" if detail else message)
