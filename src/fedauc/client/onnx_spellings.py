"""Rewrites a vector of texts with standard ONNX operators, keeping each text's key."""

from collections.abc import Callable, Iterable
from functools import partial

from onnx import TensorProto

from fedauc.client.onnx_graph import GraphBuilder
from fedauc.data.spellings import (
    JAVA_CODE,
    LEADING_CHARACTERS,
    PLAIN_PUNCTUATION,
    TRAILING_CHARACTERS,
    escape_characters,
    invert_folding,
    list_sources,
)
from fedauc.data.value_digests import MAX_SHARP_S_COUNT

_MAX_LOOP_WIDTH = 12
_GROUP_SEPARATORS = ",' "
# Unicode reserves these noncharacters for internal use. They anchor a replacement in a text.
_START, _END = "\ufdd0", "\ufdd1"
_ZERO_CODE = r"0[eE][+-]0*\d\d?"  # The text of a decimal zero, such as `0E-10`.
_SPACES = r"[ \t\r\n]*"
_GROUPED_NUMBER = rf"-?[1-9]\d{{0,2}}(?:[{_GROUP_SEPARATORS}]\d{{3}})+(?:\.\d+)?"
# Only integers: the exponent is at least the count of significant decimals.
_EXPONENT_CODE = "|".join(
    rf"-?[1-9](?:\.{decimals})?[eE]\+0*{exponent}"
    for exponent, decimals in enumerate(["0+", *(rf"\d{{1,{count}}}0*" for count in range(1, 15))])
)


def strip_padding(builder: GraphBuilder, columns: list[str]) -> dict[str, str]:
    """Return each column without the surrounding characters that `fold_text` removes."""
    leading, trailing = map(list_sources, (LEADING_CHARACTERS, TRAILING_CHARACTERS))
    replacements = {_START + c: _START for c in leading} | {c + _END: _END for c in trailing}

    def strip_rows(text: str) -> str:
        text = builder.add_node("StringConcat", builder.add_constant([_START], object), text)
        text = _replace_repeatedly(builder, _append_end(builder, text), replacements)
        return _split_once(builder, _split_once(builder, text, _END)[0], _START)[1]

    texts = builder.add_node("Concat", *columns, axis=0)
    parts = _split_texts(builder, texts, "?", maxsplit=0)  # One step for any count of spaces.
    texts = builder.add_node("Gather", parts, builder.add_integers(0), axis=1)
    pattern = f"(?s)[{escape_characters(leading)}].*|.*[{escape_characters(trailing)}]"
    texts = _rewrite_matches(builder, texts, pattern, strip_rows)
    texts = builder.add_node("Reshape", texts, builder.add_integers([len(columns), -1]))

    def slice_column(index: int) -> str:
        # ONNX Runtime's Gather copies only the first string of a row.
        row = builder.add_node("Slice", texts, *map(builder.add_integers, ([index], [index + 1])))
        return builder.add_node("Reshape", row, builder.add_integers([-1]))

    return {column: slice_column(index) for index, column in enumerate(columns)}


def add_plain_codes(builder: GraphBuilder, column: str, text: str, expands_java_codes: bool) -> str:
    """Remove digit groups, and expand the exponents of integers. `text` is `column`, stripped."""
    add_node = builder.add_node
    pattern = "|".join([_EXPONENT_CODE, _ZERO_CODE])
    is_code = add_node("RegexFullMatch", text, pattern=pattern)
    if expands_java_codes:
        pattern = f"{_SPACES}(?:{JAVA_CODE}){_SPACES}"
        is_code = add_node("Or", is_code, add_node("RegexFullMatch", column, pattern=pattern))

    def rewrite_codes(codes: str) -> str:
        numbers = builder.add_cast(builder.add_cast(codes, TensorProto.DOUBLE), TensorProto.INT64)
        return builder.add_cast(numbers, TensorProto.STRING)

    text = _rewrite_rows(builder, text, is_code, rewrite_codes)
    join_groups = partial(_replace_all, builder, replacements=dict.fromkeys(_GROUP_SEPARATORS, ""))
    return _rewrite_matches(builder, text, _GROUPED_NUMBER, join_groups)


def strip_decimal_zeros(builder: GraphBuilder, text: str) -> str:
    """Also replace a decimal comma by a point. `text` is a result of `add_plain_codes`."""

    def strip_rows(numbers: str) -> str:
        replacements = {",": ".", "0000" + _END: _END, "0" + _END: _END, "." + _END: "", _END: ""}
        return _replace_all(builder, _append_end(builder, numbers), replacements)

    return _rewrite_matches(builder, text, r"-?\d+(?:\.\d*0|,\d+)", strip_rows)


def strip_leading_zeros(builder: GraphBuilder, text: str) -> str:
    """Keep the last digit of the integer part. `text` is a result of `strip_decimal_zeros`."""

    def strip_rows(numbers: str) -> str:
        for zeros in ("0000", "0"):
            numbers = _replace_substring(builder, numbers, zeros, "", pattern=rf"-?{zeros}\d.*")
        return numbers

    return _rewrite_matches(builder, text, r"-?0\d+(?:\.\d+)?", strip_rows)


def fold_sharp_s(builder: GraphBuilder, text: str) -> str:
    """Mirror the replacement in `hash_value`."""
    return _replace_substring(builder, text, "ß", "ss", MAX_SHARP_S_COUNT)


def fold_characters(
    builder: GraphBuilder, text: str, keys: Iterable[str], spellings: Iterable[str]
) -> str:
    """Fold the other cases and typographic forms of the characters in `keys`.

    Each character needs its own nodes, so only the compatibility forms in `spellings` are folded.
    """
    listed, sources = set(PLAIN_PUNCTUATION).union(*spellings), invert_folding()
    replacements = {
        source: folded
        for folded in sorted(set("".join(keys)))
        for source in sources.get(folded, "")
        if source != folded
        and not source.isascii()
        and (source in listed or source.casefold() == folded)
    }
    if replacements:
        replace_sources = partial(_replace_all, builder, replacements=replacements)
        text = _rewrite_matches(builder, text, _build_search_pattern(replacements), replace_sources)
    return _convert_to_lower_case(builder, text)


def _convert_to_lower_case(builder: GraphBuilder, text: str) -> str:
    """Convert only ASCII letters. A machine may lack any locale other than C."""
    texts = builder.add_node("Concat", text, builder.add_constant(["?"], object), axis=0)
    texts = builder.add_node("StringNormalizer", texts, case_change_action="LOWER", locale="C")
    return _remove_last_row(builder, texts)


def _rewrite_matches(
    builder: GraphBuilder, text: str, pattern: str, add_replacement: Callable[[str], str]
) -> str:
    mask = builder.add_node("RegexFullMatch", text, pattern=pattern)
    return _rewrite_rows(builder, text, mask, add_replacement)


def _rewrite_rows(
    builder: GraphBuilder, text: str, mask: str, add_replacement: Callable[[str], str]
) -> str:
    """Run the nodes that `add_replacement` adds only on the rows in `mask`."""
    add_node = builder.add_node

    def scatter_rows() -> str:
        indexes = add_node("Gather", add_node("NonZero", mask), builder.add_integers(0))
        rows = add_replacement(add_node("Gather", text, indexes))
        return add_node("ScatterElements", text, indexes, rows)

    has_rows = builder.add_cast(add_node("ReduceSum", builder.add_cast(mask)), TensorProto.BOOL)
    return builder.replace_if(has_rows, text, scatter_rows, TensorProto.STRING)


def _replace_repeatedly(builder: GraphBuilder, text: str, replacements: dict[str, str]) -> str:
    """Replace until no key of `replacements` is left. A tree of loops skips the absent keys."""

    def replace_groups(value: str) -> str:
        items = list(replacements.items())
        if len(items) <= _MAX_LOOP_WIDTH:
            return _replace_all(builder, value, replacements)
        for start in range(0, len(items), _MAX_LOOP_WIDTH):
            value = _replace_repeatedly(builder, value, dict(items[start:][:_MAX_LOOP_WIDTH]))
        return value

    return builder.replace_while(text, _build_search_pattern(replacements), replace_groups)


def _replace_all(builder: GraphBuilder, text: str, replacements: dict[str, str]) -> str:
    """Apply `replacements` in order."""
    for old, new in replacements.items():
        text = _replace_substring(builder, text, old, new)
    return text


def _replace_substring(
    builder: GraphBuilder,
    text: str,
    old: str,
    new: str,
    max_count: int | None = None,
    pattern: str = "",
) -> str:
    """Replace the first `old` by `new` while a text matches `pattern`, at most `max_count` times.

    The default `pattern` matches every text that contains `old`.
    """
    add_node, pattern = builder.add_node, pattern or _build_search_pattern([old])

    def replace_first(value: str) -> str:
        prefix, suffix = _split_once(builder, value, old)
        prefix = add_node("StringConcat", prefix, builder.add_constant([new], object))
        has_old = add_node("RegexFullMatch", value, pattern=pattern)
        return add_node("Where", has_old, add_node("StringConcat", prefix, suffix), value)

    return builder.replace_while(text, pattern, replace_first, max_count)


def _build_search_pattern(substrings: Iterable[str]) -> str:
    return f"(?s).*(?:{'|'.join(map(escape_characters, substrings))}).*"


def _append_end(builder: GraphBuilder, text: str) -> str:
    return builder.add_node("StringConcat", text, builder.add_constant([_END], object))


def _split_once(builder: GraphBuilder, text: str, delimiter: str) -> list[str]:
    """Return the texts before and after the first `delimiter`."""
    parts = _split_texts(builder, text, f"?{delimiter}?", delimiter=delimiter, maxsplit=1)
    return [builder.add_node("Gather", parts, builder.add_integers(i), axis=1) for i in (0, 1)]


def _split_texts(builder: GraphBuilder, text: str, sample: str, **attributes: object) -> str:
    """Return a matrix with at least as many columns as `sample` has parts."""
    texts = builder.add_node("Concat", text, builder.add_constant([sample], object), axis=0)
    parts = builder.add_node("StringSplit", texts, **attributes)
    builder.nodes[-1].output.append(f"{parts}_counts")
    return _remove_last_row(builder, parts)


def _remove_last_row(builder: GraphBuilder, value: str) -> str:
    return builder.add_node("Slice", value, builder.add_integers([0]), builder.add_integers([-1]))
