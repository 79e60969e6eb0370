"""A response that grows with the log is divided into pages, so that it always fits a message."""

from collections.abc import Iterable
from typing import TypeVar

import msgspec

from fedauc.protocol.operator_messages import MAX_CONTROL_MESSAGE_BYTES
from fedauc.replication.contract.interface import MAX_ENTRY_BYTES

Item = TypeVar("Item")

MAX_PAGE_BYTES = 4 << 20  # A page ends with the item that reaches this size.
# An item comes from one log entry, and a job also has its result and its members' names.
assert MAX_PAGE_BYTES + MAX_ENTRY_BYTES + (8 << 20) < MAX_CONTROL_MESSAGE_BYTES


def take_page(items: Iterable[Item]) -> list[Item]:
    page, byte_count = [], 0
    for item in items:
        page.append(item)
        if (byte_count := byte_count + len(msgspec.msgpack.encode(item))) >= MAX_PAGE_BYTES:
            break
    return page


def shorten_text(text: str, text_count: int) -> str:
    """Return the start of `text`, so that `text_count` such texts fit one page."""
    return text.encode()[: MAX_PAGE_BYTES // text_count].decode(errors="ignore")
