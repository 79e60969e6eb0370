"""A size-bounded cache that keeps each value until the batch that writes it has completed."""

from typing import Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


class WriteBackCache(Generic[Key, Value]):
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._size = 0
        self._items: dict[Key, tuple[Value, int, int]] = {}

    def get_value(self, key: Key) -> Value | None:
        item = self._items.get(key)
        return None if item is None else item[0]

    def put_value(self, key: Key, value: Value, size: int, batch_number: int) -> None:
        self.discard_value(key)
        self._items[key] = (value, size, batch_number)
        self._size += size

    def discard_value(self, key: Key) -> None:
        if key in self._items:
            self._size -= self._items.pop(key)[1]

    def evict_values(self, completed_batch_number: int) -> None:
        """Drop the oldest values that are on disk until the rest fit the capacity."""
        while self._size > self._capacity:
            key = next(iter(self._items))
            if self._items[key][2] > completed_batch_number:
                return
            self.discard_value(key)
