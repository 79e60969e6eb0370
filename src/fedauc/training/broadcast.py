"""What every member receives for a version. It holds aggregates only, never a member's scores."""

import struct
from typing import NamedTuple

import numpy as np
from ml_dtypes import bfloat16

from fedauc.algorithms.input_noise import InputNoise
from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.scores import GRID
from fedauc.training.interface import TrainingError
from fedauc.training.payload import widen_bfloat16

FORMAT_VERSION = 1
_HEADER = struct.Struct("<II2d3fII")  # Format, scalar fields, parameter count, basis length.


class Broadcast(NamedTuple):
    round_index: int  # The count of rounds that the job has committed.
    class_totals: tuple[float, float]  # The consortium's effective row counts; 0 if unknown.
    input_noise: InputNoise
    dropout: float  # See `fedauc.algorithms.regularization.Strengths`.
    tables: FloatArray  # [2, len(GRID)]: phi+ and phi-.
    weights: FloatArray  # The optimizer's iterate, sent as bfloat16. The model is their average.
    control_variate: FloatArray  # The last round's gradient; empty unless `local_steps` > 1.


def encode_broadcast(broadcast: Broadcast) -> bytes:
    header = _HEADER.pack(
        FORMAT_VERSION,
        broadcast.round_index,
        *broadcast.class_totals,
        broadcast.input_noise.continuous_deviation,
        broadcast.input_noise.indicator_deviation,
        broadcast.dropout,
        len(broadcast.weights),
        len(broadcast.input_noise.basis),
    )
    vectors = broadcast.weights.astype(bfloat16), broadcast.control_variate.astype(bfloat16)
    arrays = broadcast.tables, *vectors
    return b"".join([header, *(array.tobytes() for array in arrays), broadcast.input_noise.basis])


def decode_broadcast(data: bytes) -> Broadcast:
    header = _HEADER.unpack_from(data)
    format_version, round_index, *_, dropout, parameter_count, basis_length = header
    if format_version != FORMAT_VERSION:
        raise TrainingError(
            f"the broadcast format is {format_version}, not {FORMAT_VERSION}; "
            "install the coordinators' release of fedauc"
        )
    tables = np.frombuffer(data, np.float32, 2 * len(GRID), _HEADER.size).reshape(2, -1)
    input_noise = InputNoise(bytes(data[-basis_length:]), *header[4:6])
    vectors = memoryview(data)[_HEADER.size + tables.nbytes : -basis_length]
    values = widen_bfloat16(np.frombuffer(vectors, np.uint16))
    weights, control_variate = values[:parameter_count], values[parameter_count:]
    return Broadcast(
        round_index, header[2:4], input_noise, dropout, tables, weights, control_variate
    )
