"""A boosting version's model is the sum of its job's increments, of which each version adds one.

A sender passes on only the newest increments, and their total count. So a broadcast and a version
do not grow with the model, and whoever has missed increments gets exactly those.
"""

from collections.abc import Iterator

import msgspec

Increments = tuple[bytes, ...]  # Each is an encoded `Increment`.


class Increment(msgspec.Struct, frozen=True, omit_defaults=True):
    ensemble: bytes  # An encoded `Ensemble`, with the columns and rules to add.
    weights: bytes = b""  # In the first increment only: those of the network.
    # One increment of a warm start also adds the rules that this `RuleMap` keeps of that ensemble.
    parent_ensemble: bytes = b""
    rule_map: bytes = b""


class JoinedBroadcast(msgspec.Struct, frozen=True):
    """A round's broadcast with everything that a member's trainer needs for it."""

    broadcast: memoryview
    increments: list[memoryview]


def select_stored_increments(increments: Increments) -> Increments:
    """Return those that the newest version stores: as many as the lowest set bit of their count.

    As in a Fenwick tree, any version's n increments are then in at most log2(n) + 1 log entries.
    """
    count = len(increments)
    return increments[count - (count & -count) :]


def extend_increments(held: Increments, newest: Increments, count: int) -> Increments:
    """Return all `count` increments. `held` are the first ones, and `newest` the last ones."""
    if (start := count - len(newest)) > len(held):
        raise ValueError(f"increments {len(held)} to {start - 1} of {count} are missing")
    return held[:start] + newest


def group_increments(increments: Increments, max_bytes: int) -> Iterator[Increments]:
    """Yield consecutive groups. Only a group of one increment can exceed `max_bytes`."""
    start = byte_count = 0
    for index, increment in enumerate(increments):
        if index > start and byte_count + len(increment) > max_bytes:
            yield increments[start:index]
            start, byte_count = index, 0
        byte_count += len(increment)
    if increments:
        yield increments[start:]


def join_broadcast(broadcast: bytes, increments: Increments) -> bytes:
    """Return the input of `LocalTrainer.compute_update`. `increments` are all of the job's."""
    if not increments:
        return broadcast
    joined = JoinedBroadcast(memoryview(broadcast), [memoryview(item) for item in increments])
    return msgspec.msgpack.encode(joined)
