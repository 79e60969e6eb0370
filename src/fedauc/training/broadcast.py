"""What every member receives for a version. It holds aggregates only, never a member's scores."""

import struct
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from ml_dtypes import bfloat16

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.noise import Correlations, Noise
from fedauc.algorithms.scores import GRID
from fedauc.training.interface import TrainingError

FORMAT_VERSION = 2
# Format, round index, class totals, dropout, input width, count of correlated columns.
_HEADER = struct.Struct("<II2dfII")


class Broadcast(NamedTuple):
    round_index: int  # The count of rounds that the job has committed.
    class_totals: tuple[float, float]  # The consortium's effective row counts; 0 if unknown.
    noise: Noise
    tables: FloatArray  # [2, len(GRID)]: phi+ and phi-.
    weights: FloatArray  # The optimizer's iterate, sent as bfloat16. The model is their average.


def encode_broadcast(broadcast: Broadcast) -> bytes:
    (columns, factor), input_deviations, dropout = broadcast.noise
    header = _HEADER.pack(
        FORMAT_VERSION,
        broadcast.round_index,
        *broadcast.class_totals,
        dropout,
        len(input_deviations),
        len(columns),
    )
    triangle = factor[np.tril_indices(len(columns))]
    values = np.concatenate([input_deviations, triangle, broadcast.weights]).astype(bfloat16)
    return b"".join([header, broadcast.tables.tobytes(), columns.tobytes(), values.tobytes()])


@lru_cache(maxsize=2)  # Many simulated members share a process.
def decode_broadcast(data: bytes) -> Broadcast:
    """Return a `Broadcast` whose arrays are read-only."""
    header = _HEADER.unpack_from(data)
    format_version, round_index, *_, dropout, input_width, column_count = header
    if format_version != FORMAT_VERSION:
        raise TrainingError(
            f"the broadcast format is {format_version}, not {FORMAT_VERSION}; "
            "install the coordinators' release of fedauc"
        )
    tables = np.frombuffer(data, np.float32, 2 * len(GRID), _HEADER.size).reshape(2, -1)
    offset = _HEADER.size + tables.nbytes
    columns = np.frombuffer(data, np.uint16, column_count, offset)
    values = np.frombuffer(data, bfloat16, offset=offset + columns.nbytes).astype(np.float32)
    values.flags.writeable = False
    weights_start = input_width + column_count * (column_count + 1) // 2
    factor = np.zeros((column_count, column_count), np.float32)
    factor[np.tril_indices(column_count)] = values[input_width:weights_start]
    noise = Noise(Correlations(columns, factor), values[:input_width], dropout)
    return Broadcast(round_index, header[2:4], noise, tables, values[weights_start:])
