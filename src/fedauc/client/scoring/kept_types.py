"""Converts a kept column whose type differs between files to one type, without changing a value."""

from collections.abc import Collection, Iterator
from decimal import Decimal

import numpy as np
import pyarrow as pa

# Arrow cannot select rows of these types.
_VIEW_TYPES = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}
_MAX_PRECISION = 38  # Polars refuses a wider decimal, and DuckDB rounds it.


def find_common_type(types: Collection[pa.DataType]) -> pa.DataType:
    """Return a type that holds the values of all `types` exactly, or else `pa.string()`."""
    value_types = {t.value_type if pa.types.is_dictionary(t) else t for t in types}
    if value_types & {pa.int64(), pa.uint64()} and any(map(pa.types.is_floating, value_types)):
        return pa.string()  # A float64 has 53 significant bits.
    exceeds_int64 = pa.uint64() in value_types and any(map(pa.types.is_signed_integer, value_types))
    if exceeds_int64 or any(map(pa.types.is_decimal, types)):
        types = list(map(_convert_integer_type, types))
    try:
        schemas = [pa.schema({"column": _VIEW_TYPES.get(type_, type_)}) for type_ in types]
        common_type = pa.unify_schemas(schemas, promote_options="permissive").field(0).type
    except pa.ArrowException:
        return pa.string()
    precisions = [item for type_ in types for item in _iterate_precisions(type_)]
    max_precision = max([_MAX_PRECISION, *(precision for _, precision in precisions)])
    common_paths = {
        path for path, precision in _iterate_precisions(common_type) if precision <= max_precision
    }
    # Beside a float, Arrow would round a decimal without an error.
    return common_type if all(path in common_paths for path, _ in precisions) else pa.string()


def cast_values(values: pa.Array, data_type: pa.DataType) -> pa.Array:
    """The text of a number has no exponent, which a join on that text would not match."""
    result = values.cast(data_type)
    is_float = pa.types.is_floating(values.type)
    if data_type != pa.string() or not (is_float or pa.types.is_decimal(values.type)):
        return result
    numbers = result.to_pylist()
    if is_float:  # Arrow's shortest text of a large integer has other last digits.
        pairs = zip(values.to_pylist(), numbers, strict=True)
        numbers = [value if value and value.is_integer() else text for value, text in pairs]
    return pa.array([number and format(Decimal(number), "f") for number in numbers], data_type)


def _convert_integer_type(data_type: pa.DataType) -> pa.DataType:
    """Return an integer type's decimal type. The precision that Arrow selects is too low."""
    if not pa.types.is_integer(data_type):
        return data_type
    return pa.decimal128(len(str(np.iinfo(str(data_type)).max)), 0)


def _iterate_precisions(
    data_type: pa.DataType, path: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], int]]:
    """Yield the struct field names that lead to each decimal in `data_type`, and its precision."""
    if pa.types.is_dictionary(data_type):
        data_type = data_type.value_type
    if pa.types.is_decimal(data_type):
        yield path, data_type.precision
    for index in range(data_type.num_fields):
        field = data_type.field(index)
        name = field.name if pa.types.is_struct(data_type) else ""
        yield from _iterate_precisions(field.type, (*path, name))
