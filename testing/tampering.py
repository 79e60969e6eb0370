"""Changes a masked update, as a hostile member can."""

import numpy as np
from msgspec.structs import replace

from fedauc.masking.packing import pack_values, read_packed_values
from fedauc.protocol.member_messages import Update
from fedauc.simulation.conflicting_update import find_gradient_offset


def add_to_first_value(update: Update, encoded_length: int, addend: int) -> Update:
    """`update` must hold a gradient."""
    start = find_gradient_offset(update.payload)
    packed, end = read_packed_values(update.payload, start, encoded_length)
    values = packed.unpack_values()
    values[:1] += np.uint32(addend)
    fields = update.payload[:start], *pack_values(values), update.payload[end:]
    return replace(update, payload=b"".join(fields))
