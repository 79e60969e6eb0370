"""A second payload under one update ID, for the faults of simulated members."""

import msgspec
import numpy as np

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.masking.plan import MIN_GROUP_ROWS, Route
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.protocol.member_messages import Update


def create_conflicting_update(update: Update) -> Update:
    """Change the first gradient value, or the lowest score if the helper has the gradients."""
    payload, offset = bytearray(update.payload), HEADER_DTYPE.itemsize
    if len(payload) > offset:
        if np.frombuffer(update.payload, HEADER_DTYPE, 1)["route"] == Route.HELPER:
            codes = np.frombuffer(payload, np.int16, offset=offset)
            codes[0] = max(codes[0] - 1, -MAX_SCORE_CODE)
        else:
            payload[find_gradient_offset(update.payload) + 1] ^= 1
    return msgspec.structs.replace(update, payload=bytes(payload))


def find_gradient_offset(payload: bytes) -> int:
    (header,) = np.frombuffer(payload, HEADER_DTYPE, 1)
    code_count = header["score_counts"][header["batch_sizes"] >= MIN_GROUP_ROWS].sum()
    return HEADER_DTYPE.itemsize + 2 * int(code_count)
