"""Changes a masked update, as a hostile member can."""

import numpy as np
from msgspec.structs import replace

from fedauc.protocol.member_messages import Update
from fedauc.simulation.members.conflicting_update import find_gradient_offset


def add_to_first_value(update: Update, encoded_length: int, addend: int) -> Update:
    """`update` must hold a gradient."""
    start = find_gradient_offset(update.payload)
    values = np.frombuffer(update.payload, np.uint32, encoded_length, start).copy()
    values[:1] += np.uint32(addend)
    fields = update.payload[:start], values.tobytes(), update.payload[start + values.nbytes :]
    return replace(update, payload=b"".join(fields))
