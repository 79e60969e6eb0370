"""Reduces a table's sketch to what a model file may have. Only the log keeps the complete one.

The result recognizes a table, but enumeration recovers no identifier and no part of a row from it.
See journal/lineage-digests-reveal-rows.md. Coordinators use this, so it needs no PyArrow.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedauc.data.split import (
    DIGEST_SIZE,
    ClassSketch,
    FrequentRowSketch,
    IdentifierSketch,
    KeySketch,
    TableSketch,
    TaggedSketch,
    decode_digests,
    encode_digests,
)

# A match then makes it at most three times as likely that the table has a guessed identifier.
IDENTIFIER_DIGESTS_PER_ROW = 2


def create_public_sketch(table: TableSketch) -> TableSketch:
    """This is idempotent, so a model file can be saved again."""
    modulus = IDENTIFIER_DIGESTS_PER_ROW * sum(item.row_count for item in table.classes)
    return replace(
        table,
        classes=tuple(map(_reduce_class, table.classes)),
        identifiers=tuple(_shorten_digests(i, modulus) for i in table.identifiers if modulus),
        frequent_rows=table.frequent_rows and _reduce_frequent_rows(table.frequent_rows),
    )


def _reduce_frequent_rows(sketch: FrequentRowSketch) -> FrequentRowSketch:
    """Keep only those `patterns` without which the job's own table would be split differently."""
    patterns = sketch.patterns[: sketch.override_count * DIGEST_SIZE]
    return replace(sketch, classes=tuple(map(reduce_digests, sketch.classes)), patterns=patterns)


def _reduce_class(sketch: ClassSketch) -> ClassSketch:
    keys = tuple(reduce_digests(key) for key in sketch.keys if key.public_mask)
    return replace(sketch, keys=keys, tags=_reduce_tags(sketch))


def reduce_digests(sketch: TaggedSketch) -> TaggedSketch:
    """Replace each digest outside `public_mask` by 0."""
    digests = decode_digests(sketch.digests) * _unpack_public_mask(sketch)
    return replace(sketch, digests=encode_digests(digests), tags=_reduce_tags(sketch))


def _reduce_tags(sketch: ClassSketch | KeySketch) -> tuple[bytes, ...]:
    """Keep at most one tag per digest. The 24 bits that the digest omits mask its 16."""
    is_public, tags = _unpack_public_mask(sketch), []
    for index, item in enumerate(sketch.tags):
        is_kept = is_public & (np.arange(len(is_public)) % len(sketch.tags) == index)
        tags.append((np.frombuffer(item, "<u2") * is_kept).tobytes())
    return tuple(tags)


def _unpack_public_mask(sketch: ClassSketch | KeySketch) -> NDArray[np.bool_]:
    mask = np.frombuffer(sketch.public_mask.ljust(len(sketch.digests), b"\0"), np.uint8)
    return np.unpackbits(mask, count=len(sketch.digests) // DIGEST_SIZE).astype(np.bool_)


def _shorten_digests(sketch: IdentifierSketch, modulus: int) -> IdentifierSketch:
    digests = decode_digests(sketch.digests) % np.uint64(modulus)
    order = np.argsort(digests, kind="stable")  # The previous order shows more bits of each hash.
    cell_bits = tuple(
        (column, np.packbits(np.unpackbits(np.frombuffer(bits, np.uint8))[order]).tobytes())
        for column, bits in sketch.cell_bits
    )
    shortened = encode_digests(digests[order])
    return replace(sketch, digests=shortened, cell_bits=cell_bits, modulus=modulus, minute_bits=b"")
