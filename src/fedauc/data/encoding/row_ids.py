"""An ID has one hash, whichever file format and column type hold it.

IDs are compared as text, with their letter case and leading zeros. Stored split rules depend on
the hash, so a new spelling needs a flag in the spec, as `expands_floats` has.
"""

from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedauc.data.batches.batch import Batch, convert_to_plain_type
from fedauc.data.errors import DataError
from fedauc.data.features.spellings import JAVA_CODE, expand_java_code
from fedauc.data.features.split import IdFormat

MISSING_ID_HASH = 0
_MISSING_IDS = ("", "na", "n/a", "#n/a", "nan", "null", "none", "\\n", "-", "?")
# pandas writes `17,0` with a decimal comma, and Arrow `4.02e+10`. `4e10` may be hexadecimal.
_FLOAT_ID = r"^-?(?:\d+,00?|[1-9](?:[.,]\d+e|(?:[.,]\d+)?[eE]\+)\d\d?)$"


def hash_ids(
    batch: Batch, column: str, expands_floats: bool = False, id_format: IdFormat | None = None
) -> NDArray[np.uint64]:
    """Return one hash per row, and `MISSING_ID_HASH` for a row without an ID.

    `column` must not be in `Selection.number_columns`, which a CSV reader may round to floats.
    """
    texts = pc.utf8_trim_whitespace(_read_id_texts(batch, column)).fill_null("")
    if pc.match_substring(texts, ".0").true_count:  # pandas writes `17.0` beside an empty cell.
        texts = pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")
    if (expands_floats or id_format) and batch.is_text(column):
        texts = _expand_floats(texts)
    cells = texts.cast(pa.binary()).to_numpy(zero_copy_only=False)
    if pc.match_substring(texts, "E").true_count:  # Spark writes a double as `1.0082099E7`.
        rows = np.flatnonzero(pc.match_substring_regex(texts, f"^(?:{JAVA_CODE})$"))
        cells[rows] = [expand_java_code(cell.decode()).encode() for cell in cells[rows]]
    if id_format:
        cells = _format_integers(pa.array(cells, pa.string()), id_format)
    hashes = np.fromiter(map(xxh3_64_intdigest, cells), np.uint64, len(cells))
    hashes[np.asarray(pc.is_in(pc.ascii_lower(texts), pa.array(_MISSING_IDS)))] = MISSING_ID_HASH
    return hashes


def mark_float_ids(batch: Batch, column: str) -> NDArray[np.bool_]:
    """Return the rows whose hashes depend on `expands_floats`."""
    if not batch.is_text(column):
        return np.zeros(len(batch), np.bool_)
    texts = pc.utf8_trim_whitespace(_read_id_texts(batch, column)).fill_null("")
    return np.asarray(pc.not_equal(texts, _expand_floats(texts)))


def select_distinct_rows(
    id_hashes: NDArray[np.uint64], labels: NDArray[np.bool_]
) -> NDArray[np.intp]:
    """Of the rows with one ID, take the last fraud row, or else the last row, as training does."""
    order = labels.argsort(kind="stable")[::-1]
    is_selected = id_hashes == MISSING_ID_HASH
    is_selected[order[np.unique(id_hashes[order], return_index=True)[1]]] = True
    return np.flatnonzero(is_selected)


def _expand_floats(texts: pa.Array) -> pa.Array:
    """A text stays unless it is an integer that a float64 holds exactly."""
    if not (is_float := pc.match_substring_regex(texts, _FLOAT_ID)).true_count:
        return texts
    cells = texts.filter(is_float)
    numbers = pc.replace_substring(cells, ",", ".").cast(pa.float64()).to_numpy()
    is_exact = (np.abs(numbers) < 2**53) & (numbers == np.round(numbers))
    integers = pa.array(np.where(is_exact, numbers, 0).astype(np.int64)).cast(pa.string())
    digits = pc.replace_substring_regex(cells, ",0+$", "")  # It keeps leading zeros, as `017.0`.
    is_expanded = is_exact & np.asarray(pc.equal(digits, cells))
    return pc.replace_with_mask(texts, is_float, pc.if_else(is_expanded, integers, digits))


def _format_integers(texts: pa.Array, id_format: IdFormat) -> NDArray[np.object_]:
    if id_format == "1.7e+11":  # Arrow's spelling of a float64.
        is_integer = pc.match_substring_regex(texts, r"^-?[1-9]\d{0,15}$")
        numbers = pc.if_else(is_integer, texts, "0").cast(pa.float64())
        is_exact = pc.and_(is_integer, pc.less(pc.abs(numbers), 2.0**53))
        texts = pc.if_else(is_exact, numbers.cast(pa.string()), texts)
    else:
        texts = pc.replace_substring_regex(texts, r"^(-?\d+)$", id_format.replace("17", r"\1"))
    return np.asarray(texts.cast(pa.binary()).to_numpy(zero_copy_only=False))


def _read_id_texts(batch: Batch, column: str) -> pa.Array:
    values = convert_to_plain_type(batch.get_column(column))
    if isinstance(values, pa.DictionaryArray):
        values = values.dictionary_decode()
    if values.type == pa.binary(16):  # The storage type of a UUID.
        return pa.array([cell and str(UUID(bytes=cell)) for cell in values.to_pylist()], "string")
    if pa.types.is_floating(values.type):
        numbers = values.to_numpy(zero_copy_only=False)
        is_missing, limit = np.isnan(numbers), 2 ** (np.finfo(numbers.dtype).nmant + 1)
        is_valid = is_missing | ((np.abs(numbers) < limit) & (numbers == np.round(numbers)))
        if not is_valid.all():
            reason = f"an ID of type {values.type} must be an integer below {limit:,}"
            raise batch.create_cell_error(
                f"{reason}; export IDs as integers or text", column, int(is_valid.argmin())
            )
        values = pa.array(numbers.astype(np.float64), mask=is_missing).cast(pa.int64())
    try:
        return values.cast(pa.string())
    except pa.ArrowException as error:
        reason = f"an ID must be an integer, a UUID or UTF-8 text, but the type is {values.type}"
        raise DataError(reason, batch.path, column=column) from error
