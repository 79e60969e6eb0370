"""Seeded values of any msgspec type, most of them at the edges of what that type allows."""

import math
from random import Random
from typing import Any

import msgspec
from msgspec import inspect

_INTEGERS = -(2**63), -1, 0, 1, 2, 3, 7, 1000, 2**32, 2**63 - 1
_FLOATS = -math.inf, -1e300, -1.0, 0.0, 1e-300, 0.5, 1.0, 1e300, math.inf, math.nan
_TEXTS = "", "a", "b", "default", "latest", "bank_0", "os:getcwd", "\0\x1b[/é", "x" * 200


def draw_value(info: inspect.Type, random: Random) -> Any:
    """The value has the right kind, but may violate a constraint or a `__post_init__`."""
    match info:
        case inspect.Metadata():
            return draw_value(info.type, random)
        case inspect.UnionType():
            return draw_value(random.choice(info.types), random)
        case inspect.LiteralType():
            return random.choice(info.values)
        case inspect.BoolType():
            return random.random() < 0.5
        case inspect.IntType() | inspect.FloatType():
            bounds = [bound for bound in (info.ge, info.le) if bound is not None]
            return random.choice(
                [*bounds, *(_INTEGERS if isinstance(info, inspect.IntType) else _FLOATS)]
            )
        case inspect.StrType():
            return random.choice(_TEXTS)
        case inspect.BytesType():
            return random.randbytes(random.choice([0, 1, 32, 64]))
        case inspect.TupleType():
            return tuple(draw_value(item, random) for item in info.item_types)
        case inspect.CollectionType():
            return [draw_value(info.item_type, random) for _ in range(random.randrange(3))]
        case inspect.DictType():
            return {draw_value(info.key_type, random): draw_value(info.value_type, random)}
        case inspect.StructType():
            fields = (field for field in info.fields if field.required or random.random() < 0.2)
            return info.cls(**{field.name: draw_value(field.type, random) for field in fields})
    return None


def mutate_struct(value: Any, random: Random) -> Any:
    """Replace one field, at any depth. A `__post_init__` may raise for the new value."""
    info = inspect.type_info(type(value))
    assert isinstance(info, inspect.StructType)
    if not info.fields:
        return value
    children = [
        field for field in info.fields if isinstance(getattr(value, field.name), msgspec.Struct)
    ]
    if children and random.random() < 0.6:
        name = random.choice(children).name
        replacement = mutate_struct(getattr(value, name), random)
    else:
        field = random.choice(info.fields)
        name, replacement = field.name, draw_value(field.type, random)
    return msgspec.structs.replace(value, **{name: replacement})
