"""The feature spec as members receive it. That of 400 columns takes 300 KB uncompressed."""

import msgspec
import zstandard

from fedauc.data.features.spec import FeatureSpec
from fedauc.errors import FedaucError
from fedauc.wire import decode_strictly, encode_instruction

MAX_SPEC_BYTES = 32 << 20
# These only match further spellings, so a release without them still reads the held-out table's.
IGNORABLE_SPEC_FIELDS = (
    "expands_float_ids",
    "features.has_long_hashes",
    "features.key_form",
    "member_rule.id_format",
    "member_rule.keeps_float_ids",
    "member_rule.time_zone",
    "split.rules.id_format",
    "split.rules.keeps_float_ids",
    "split.rules.time_zone",
)


class InvalidSpecError(FedaucError):
    """The member declines the job with this message."""


def compress_spec(spec: FeatureSpec) -> bytes:
    """Omits the split, which members do not need and the announcement of a job does not have."""
    spec = msgspec.structs.replace(spec, split=None)
    return zstandard.compress(encode_instruction(spec, IGNORABLE_SPEC_FIELDS))


def decompress_spec(data: bytes) -> FeatureSpec:
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= MAX_SPEC_BYTES:
            raise InvalidSpecError(
                f"the job's feature spec declares {size:,} bytes; the limit is {MAX_SPEC_BYTES:,}"
            )
        return decode_strictly(zstandard.decompress(data), FeatureSpec)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise InvalidSpecError(f"the job's feature spec is invalid: {error}") from error
