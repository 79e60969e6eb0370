"""The feature spec as members receive it. That of 400 columns takes 300 KB uncompressed."""

import msgspec
import zstandard

from fedauc.data.features.spec import FeatureSpec
from fedauc.errors import FedaucError
from fedauc.wire import decode_strictly

MAX_SPEC_BYTES = 32 << 20


class InvalidSpecError(FedaucError):
    """The member declines the job with this message."""


def compress_spec(spec: FeatureSpec) -> bytes:
    """Omits the split, which members do not need and the announcement of a job does not have."""
    spec = msgspec.structs.replace(spec, split=None)
    return zstandard.compress(msgspec.msgpack.encode(spec))


def decompress_spec(data: bytes) -> FeatureSpec:
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= MAX_SPEC_BYTES:
            raise InvalidSpecError(
                f"the job's feature spec declares {size:,} bytes; the limit is {MAX_SPEC_BYTES:,}"
            )
        return decode_strictly(zstandard.decompress(data), FeatureSpec)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise InvalidSpecError(f"the job's feature spec is invalid: {error}") from error
