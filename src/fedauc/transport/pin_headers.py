"""Every handshake carries both pins' digests, and a record only to a peer with another digest."""

import base64
from collections.abc import Sequence

import msgspec
from websockets.datastructures import Headers

from fedauc.pki.generation_pin import GenerationPin
from fedauc.replication.contract.generation import INITIAL_DIGEST, Generation, GenerationError

# Parties of different generations may connect on this path, because it serves their change.
GENERATION_PATH = "/generation"
_DIGEST_HEADER, _RECORD_HEADER = "Fedauc-Generation", "Fedauc-Generation-Record"
_MAX_VALUE_LENGTH = 4096  # websockets limits the length of a header line.


def encode_headers(generation: Generation | None, has_record: bool) -> Sequence[tuple[str, str]]:
    if generation is None:
        return []
    text = base64.b64encode(msgspec.msgpack.encode(generation)).decode() if has_record else ""
    starts = range(0, len(text), _MAX_VALUE_LENGTH)
    parts = [(_RECORD_HEADER, text[start : start + _MAX_VALUE_LENGTH]) for start in starts]
    return [(_DIGEST_HEADER, generation.digest), *parts]


def read_digest(headers: Headers) -> str:
    return "".join(headers.get_all(_DIGEST_HEADER))[:64] or INITIAL_DIGEST


def observe_record(pin: GenerationPin, headers: Headers) -> None:
    """Raises `GenerationError` if `headers` have an invalid record."""
    if text := "".join(headers.get_all(_RECORD_HEADER)):
        try:
            generation = msgspec.msgpack.decode(base64.b64decode(text), type=Generation)
            pin.observe_generation(generation)
        except (ValueError, TypeError, msgspec.DecodeError) as error:
            raise GenerationError(f"the peer's generation record is invalid: {error}") from error
