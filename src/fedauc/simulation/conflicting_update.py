"""A second payload under one update ID, for the faults of simulated members."""

import msgspec
import numpy as np

from fedauc.masking.plan import MIN_GROUP_ROWS, Route
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.protocol.member_messages import Update


def create_conflicting_update(update: Update) -> Update:
    """Change the first gradient value, or the lowest score if the helper has the gradients."""
    payload, offset = bytearray(update.payload), HEADER_DTYPE.itemsize
    if len(payload) > offset:
        (header,) = np.frombuffer(update.payload, HEADER_DTYPE, 1)
        if header["route"] == Route.HELPER:
            np.frombuffer(payload, np.int16, 1, offset)[0] -= 1
        else:
            code_count = header["score_counts"][header["batch_sizes"] >= MIN_GROUP_ROWS].sum()
            payload[offset + 2 * int(code_count) + 1] ^= 1
    return msgspec.structs.replace(update, payload=bytes(payload))
