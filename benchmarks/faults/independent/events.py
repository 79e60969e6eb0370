"""Append-only files of what clients sent and received. An event survives SIGKILL of its writer."""

import os
import struct
import time
from collections.abc import Iterator
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

LENGTH = struct.Struct("<I")
Event = SimpleNamespace


class EventWriter:
    def __init__(self, directory: Path, name: str) -> None:
        path = directory / "events" / f"{name}-{os.getpid()}"
        path.parent.mkdir(exist_ok=True)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def write_event(self, kind: str, **fields: object) -> None:
        data = msgspec.msgpack.encode({"kind": kind, "time": time.time()} | fields)
        os.write(self._descriptor, LENGTH.pack(len(data)) + data)


def read_events(directory: Path) -> list[Event]:
    events = [event for path in (directory / "events").iterdir() for event in _read_file(path)]
    return sorted(events, key=lambda event: event.time)


def _read_file(path: Path) -> Iterator[Event]:
    data, offset = memoryview(path.read_bytes()), 0
    while (start := offset + LENGTH.size) <= len(data):
        if (offset := start + LENGTH.unpack_from(data, offset)[0]) <= len(data):
            yield Event(**msgspec.msgpack.decode(data[start:offset]))


def hash_values(*values: object) -> bytes:
    return sha256(msgspec.msgpack.encode(values)).digest()[:12]


def select_coordinates(length: int, base_version: int, count: int) -> np.ndarray:
    """Return the indexes at which a round's integers are recorded, and its sum is checked."""
    return np.random.default_rng(base_version).integers(length, size=count)
