"""Shared scores that a hostile member has chosen."""

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.scores import quantize_scores

SCORE_COUNTS = 8000, 16_000


def encode_entries(shares, hostile_count, distance, falsify_scores, generator):
    """`shares` is [member_count, 2]. The hostile members come first, and declare their ceilings."""
    groups, codes = [], []
    for index, class_index in np.argwhere(shares):
        weight, sign = shares[index, class_index], 1 - 2 * class_index
        count = np.clip(round(weight * SCORE_COUNTS[class_index]), 1, 4096)
        scores = generator.normal(sign * distance / 2 + generator.normal(0, 0.1), 1, count)
        if index < hostile_count:
            weight, scores = 1.5 * weight, falsify_scores(scores, sign)
        groups.append((0, index, weight, len(scores), class_index))
        codes.append(quantize_scores(scores))
    return Segment(np.array(groups, GROUP_DTYPE), np.concatenate(codes)).encode_entries()


def falsify_histogram(update):
    payload = bytearray(update.payload)
    payload[-2], payload[-1] = (payload[-2] + 1) % 256, (payload[-1] - 1) % 256
    return replace(update, payload=bytes(payload))
