"""Rewrites a vector of texts with standard ONNX operators, keeping each text's key."""

from collections.abc import Iterable
from functools import partial, reduce

from onnx import TensorProto

from fedauc.client.onnx_graph import ML_DOMAIN, GraphBuilder
from fedauc.data.spellings import JAVA_CODE, compute_key
from fedauc.data.value_digests import MAX_SHARP_S_COUNT

_MAX_GROUP_COUNT = 5  # A float64 holds every integer of 15 digits.
_GROUP_SEPARATORS = ",' "
_SPACES = r"[ \t\r\n]*"
_GROUPED_CODE = (
    rf"-?[1-9]\d{{0,2}}(?:[{_GROUP_SEPARATORS}]\d{{3}}){{1,{_MAX_GROUP_COUNT - 1}}}(?:\.0+)?"
)
# Only integers: the exponent is at least the count of significant decimals.
_EXPONENT_CODE = "|".join(
    rf"-?[1-9](?:\.{decimals})?[eE]\+0*{exponent}"
    for exponent, decimals in enumerate(["0+", *(rf"\d{{1,{count}}}0*" for count in range(1, 15))])
)


def add_plain_codes(
    builder: GraphBuilder, text: str, listed_values: Iterable[str], expands_java_codes: bool
) -> str:
    """Rewrite the integers that have digit groups or an exponent, unless they are listed so."""
    add_node = builder.add_node
    forms = "|".join([_GROUPED_CODE, _EXPONENT_CODE, *[JAVA_CODE] * expands_java_codes])
    pattern = f"{_SPACES}(?:{forms}){_SPACES}"
    is_code = add_node("RegexFullMatch", text, pattern=pattern)

    def rewrite_codes() -> str:
        digits = add_node("Where", is_code, text, builder.add_constant("0", object))
        digits = reduce(
            partial(_remove_separator, builder), _GROUP_SEPARATORS, strip_spaces(builder, digits)
        )
        numbers = builder.add_cast(builder.add_cast(digits, TensorProto.DOUBLE), TensorProto.INT64)
        codes = add_node("Where", is_code, builder.add_cast(numbers, TensorProto.STRING), text)
        listed = [v for v in listed_values if compute_key(v).removeprefix("-").isdecimal()]
        if not listed:
            return codes
        marks = add_node(
            "LabelEncoder",
            text,
            domain=ML_DOMAIN,
            keys_strings=listed,
            values_int64s=[1] * len(listed),
            default_int64=0,
        )
        return add_node("Where", builder.add_cast(marks, TensorProto.BOOL), text, codes)

    code_count = add_node("ReduceSum", builder.add_cast(is_code))
    has_codes = builder.add_cast(code_count, TensorProto.BOOL)
    return builder.replace_if(has_codes, text, rewrite_codes, TensorProto.STRING)


def fold_sharp_s(builder: GraphBuilder, text: str) -> str:
    """Mirror the replacement in `hash_value`."""
    add_node, count = builder.add_node, MAX_SHARP_S_COUNT
    parts = _split_texts(builder, text, "ß".join("?" * (count + 1)), delimiter="ß", maxsplit=count)
    result = add_node("Gather", parts, builder.add_integers(0), axis=1)
    for index in range(1, count + 1):
        part = add_node("Gather", parts, builder.add_integers(index), axis=1)
        part = add_node("StringConcat", builder.add_constant(["ss"], object), part)
        has_part = add_node("RegexFullMatch", text, pattern=f"(?s)(?:[^ß]*ß){{{index}}}.*")
        result = add_node("Where", has_part, add_node("StringConcat", result, part), result)
    return result


def strip_spaces(builder: GraphBuilder, text: str) -> str:
    parts = _split_texts(builder, text, "?", maxsplit=0)
    return builder.add_node("Gather", parts, builder.add_integers(0), axis=1)


def lower_ascii(text: str) -> str:
    return text.encode().lower().decode()


def convert_to_lower_case(builder: GraphBuilder, text: str) -> str:
    """Mirror `lower_ascii`. A machine may lack any locale other than C."""
    texts = builder.add_node("Concat", text, builder.add_constant(["?"], object), axis=0)
    texts = builder.add_node("StringNormalizer", texts, case_change_action="LOWER", locale="C")
    return _remove_last_row(builder, texts)


def _remove_separator(builder: GraphBuilder, text: str, separator: str) -> str:
    parts = _split_texts(builder, text, separator.join("0" * _MAX_GROUP_COUNT), delimiter=separator)
    groups = (
        builder.add_node("Gather", parts, builder.add_integers(index), axis=1)
        for index in range(_MAX_GROUP_COUNT)
    )
    return reduce(partial(builder.add_node, "StringConcat"), groups)


def _split_texts(builder: GraphBuilder, text: str, sample: str, **attributes: object) -> str:
    """Return a matrix with at least as many columns as `sample` has parts."""
    texts = builder.add_node("Concat", text, builder.add_constant([sample], object), axis=0)
    parts = builder.add_node("StringSplit", texts, **attributes)
    builder.nodes[-1].output.append(f"{parts}_counts")
    return _remove_last_row(builder, parts)


def _remove_last_row(builder: GraphBuilder, value: str) -> str:
    return builder.add_node("Slice", value, builder.add_integers([0]), builder.add_integers([-1]))
