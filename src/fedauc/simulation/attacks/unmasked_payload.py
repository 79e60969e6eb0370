"""The byte format of `Attack.change_payload`. docs/reference/formats-training.md specifies it."""

import numpy as np
from ml_dtypes import bfloat16

from fedauc.training.contract.payload import (
    HEADER,
    MAX_GRADIENT_VALUE,
    LocalUpdate,
    MalformedUpdateError,
    admit_header,
    admit_score_codes,
)

FORMAT_VERSION = 1


def encode_update(update: LocalUpdate) -> bytes:
    """Return the unmasked payload of `update`, which is not validated."""
    gradients = update.gradients[np.flatnonzero(update.batch_sizes)].astype(bfloat16)
    fields = (values.tobytes() for values in (gradients, *update.score_codes))
    return b"".join([update.encode_header(FORMAT_VERSION), *fields])


def decode_update(payload: bytes, encoded_length: int) -> LocalUpdate:
    """Return the update in an unmasked `payload`, or raise `MalformedUpdateError`."""
    row_counts, batch_sizes, score_counts = admit_header(payload, FORMAT_VERSION)
    class_indexes = np.flatnonzero(batch_sizes)
    value_count = len(class_indexes) * encoded_length
    expected_bytes = HEADER.size + 2 * (value_count + sum(score_counts))
    if len(payload) != expected_bytes:
        raise MalformedUpdateError(f"the payload has {len(payload)} bytes, not {expected_bytes}")

    gradients = np.zeros((2, encoded_length), np.float32)
    values = np.frombuffer(payload, bfloat16, value_count, HEADER.size)
    gradients[class_indexes] = values.reshape(-1, encoded_length)
    if not (np.abs(gradients) <= MAX_GRADIENT_VALUE).all():
        raise MalformedUpdateError(f"a gradient value is NaN or exceeds {MAX_GRADIENT_VALUE:g}")

    codes = np.frombuffer(payload, np.int16, offset=HEADER.size + 2 * value_count)
    score_codes = codes[: score_counts[0]], codes[score_counts[0] :]
    for class_codes in score_codes:
        admit_score_codes(class_codes)
    return LocalUpdate(row_counts, batch_sizes, gradients, score_codes)
