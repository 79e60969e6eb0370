"""No receiver acts on an instruction of which it has ignored a part.

An instruction is a MessagePack map that changes what its receiver computes, reveals or stores. A
field that the receiver does not know is harmless only if it is nil, or if the map's
`ignorable_fields` lists its dotted name. docs/reference/protocol.md says how to add a field.
"""

from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import msgspec

from fedauc import __version__
from fedauc.errors import FedaucError

IGNORABLE_FIELDS_KEY = "ignorable_fields"
MAX_LISTED_NAME_COUNT = 5

Instruction = TypeVar("Instruction")


class UnsupportedFeatureError(FedaucError):
    """The sender uses a feature, a field or a value that this release lacks."""

    def __str__(self) -> str:
        return f"fedauc {__version__} does not support {self.args[0]}; install a newer release"


def encode_instruction(instruction: msgspec.Struct, ignorable_fields: Sequence[str]) -> bytes:
    """For a struct without a tag, renamed fields or omitted defaults."""
    fields = msgspec.structs.asdict(instruction)
    return msgspec.msgpack.encode(fields | {IGNORABLE_FIELDS_KEY: ignorable_fields})


def decode_strictly(data: bytes | msgspec.Raw, instruction_type: type[Instruction]) -> Instruction:
    """Raise `UnsupportedFeatureError` unless `instruction_type` covers all of `data`."""
    try:
        instruction = msgspec.msgpack.decode(data, type=instruction_type)
    except msgspec.ValidationError as error:
        raise UnsupportedFeatureError(f"a received value ({error})") from error
    if msgspec.msgpack.encode(instruction) != bytes(data):  # Otherwise no field was dropped.
        fields = msgspec.msgpack.decode(data)
        require_no_names("field", list_unsupported_fields(fields, instruction))
    return instruction


def list_unsupported_fields(fields: dict[str, Any], instruction: object) -> list[str]:
    """`instruction` was decoded from the map `fields`."""
    ignorable = msgspec.convert(fields.get(IGNORABLE_FIELDS_KEY, ()), set[str])
    unknown = find_unknown_fields(fields, instruction)
    names = {name for name, value in unknown if value is not None}
    return sorted(names - ignorable - {IGNORABLE_FIELDS_KEY})


def require_no_names(kind: str, names: Sequence[str]) -> None:
    """Raise `UnsupportedFeatureError` for the unsupported `names`, if there are any."""
    if names:
        listed_names = ", ".join(map(repr, names[:MAX_LISTED_NAME_COUNT]))
        raise UnsupportedFeatureError(f"the {kind}{'s' * (len(names) > 1)} {listed_names}")


def find_unknown_fields(
    fields: Any, decoded: object, prefix: str = ""
) -> Iterator[tuple[str, object]]:
    """Yield the dotted name and the value of each field that was dropped in decoding `fields`."""
    if isinstance(decoded, msgspec.Struct) and isinstance(fields, dict):
        names = dict(zip(decoded.__struct_encode_fields__, decoded.__struct_fields__, strict=True))
        for key, value in fields.items():
            if key not in names:
                if key != decoded.__struct_config__.tag_field:
                    yield prefix + key, value
            elif isinstance(value, dict | list):
                child = getattr(decoded, names[key])
                yield from find_unknown_fields(value, child, f"{prefix}{key}.")
    elif isinstance(decoded, dict | tuple | list):
        if isinstance(decoded, dict):
            fields, decoded = fields.values(), decoded.values()
        for value, item in zip(fields, decoded, strict=True):
            if isinstance(value, dict | list):
                yield from find_unknown_fields(value, item, prefix)
