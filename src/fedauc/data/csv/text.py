"""A CSV file is UTF-8, unless its byte-order mark or `csv.encoding` declares another encoding."""

import codecs
import re
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa

from fedauc.data.csv.settings import CsvSettings
from fedauc.data.errors import DataError
from fedauc.data.storage.base import SourceFile
from fedauc.data.storage.sources import open_stream

NOT_UTF8_REASON = (
    'the text is not UTF-8; export as CSV UTF-8, or set csv.encoding, such as "windows-1252"'
)
NUL_REASON = (
    "the row has NUL bytes, so the file may be damaged and rows may be lost; export it again, or, "
    "if they pad cells to a fixed width, set csv.nul_padding to that width"
)
# The mark of UTF-32-LE starts with that of UTF-16-LE.
_UNICODE_ENCODINGS = ("utf-8", "utf-32-le", "utf-32-be", "utf-16-le", "utf-16-be")


@contextmanager
def open_text(source_file: SourceFile, settings: CsvSettings) -> Iterator[pa.NativeFile]:
    """Yield the content as UTF-8, with its byte-order mark. UTF-8 input is not validated."""
    with open_stream(source_file) as file:
        prefix = file.read(4)
    marked = (name for name in _UNICODE_ENCODINGS if prefix.startswith("\ufeff".encode(name)))
    encoding = codecs.lookup(next(marked, settings.encoding or "utf-8")).name
    with open_stream(source_file) as file:
        try:
            yield pa.transcoding_input_stream(file, encoding, "utf-8")
        except UnicodeError as error:
            reason = f"the text is not valid {encoding}; export it again, or correct csv.encoding"
            raise DataError(reason, source_file.name) from error


def find_invalid_byte(data: bytes, delimiter: str, nul_padding: int) -> tuple[int, str] | None:
    """Return the offset of a byte that is neither text nor declared padding, and the reason."""
    if b"\0" in data:
        if (offset := data.find(bytes(nul_padding + 1))) >= 0:
            return offset, NUL_REASON
        if match := re.search(rb'\0[^\0"\r\n%b]' % re.escape(delimiter.encode()), data):
            return match.start(), NUL_REASON
    try:
        if not data.isascii():
            data.decode()
    except UnicodeDecodeError as error:
        return error.start, NOT_UTF8_REASON
    return None
