"""Hive-style directory names, such as `region=EU`, which give each row of a file a column."""

from collections.abc import Iterable, Mapping
from urllib.parse import quote, unquote

NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"


def parse_partitions(directory_names: Iterable[str]) -> dict[str, str | None]:
    pairs = (map(unquote, name.split("=", 1)) for name in directory_names if "=" in name)
    return {column: None if value == NULL_VALUE else value for column, value in pairs}


def format_partitions(partitions: Mapping[str, str | None]) -> list[str]:
    return [
        f"{quote(column, safe='')}={quote(value or NULL_VALUE, safe='')}"
        for column, value in partitions.items()
    ]
