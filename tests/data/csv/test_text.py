"""Encodings and NUL bytes."""

import random

import pytest

from fedauc.data.csv import parsing
from testing.csv_files import COLUMNS, format_rows, read_rows

ROW = ["t", "1.5", "Café", "Zürich", "5 €"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be"])
@pytest.mark.parametrize("declared", [None, "windows-1252"])
def test_byte_order_mark_declares_the_encoding(tmp_path, encoding, declared):
    data = ("\ufeff" + format_rows([COLUMNS, ROW])).encode(encoding)
    assert read_rows(tmp_path, data, encoding=declared) == [ROW]


@pytest.mark.parametrize("encoding", ["windows-1252", "mac-roman", "utf-16-le", "utf-16-be"])
def test_other_encoding_must_be_declared(tmp_path, encoding):
    data = format_rows([COLUMNS, ROW]).encode(encoding)
    assert "csv.encoding" in read_rows(tmp_path, data)
    assert read_rows(tmp_path, data, encoding=encoding) == [ROW]


def test_truncated_utf16_is_refused(tmp_path):
    data = format_rows([COLUMNS, ROW]).encode("utf-16")[:-1]
    assert "not valid utf-16" in read_rows(tmp_path, data)


@pytest.mark.parametrize("widths", [[40], [1000, 1000, 999], [255] * 9 + [1024] * 9])
def test_nul_padding_must_be_declared(tmp_path, widths):
    expected = [[*ROW[:4], "thanks \U0001f642".ljust(width, "\0")] for width in widths]
    text = format_rows([COLUMNS, *expected])
    assert "row 2: the row has NUL" in read_rows(tmp_path, text)
    assert read_rows(tmp_path, text, nul_padding=max(widths)) == expected


@pytest.mark.parametrize("width", [0, 40, 1000])
def test_zeroed_rows_are_refused(tmp_path, monkeypatch, width):
    header, line = format_rows([COLUMNS]), format_rows([["t", "1.5", "a", "b", "\0" * width]])
    for seed in range(60):
        generator, data = random.Random(seed), bytearray((header + line * 40).encode())
        monkeypatch.setattr(parsing, "CHUNK_BYTES", generator.choice([256, 1 << 22]))
        run_bytes = generator.randrange(1, 20) * len(line)  # The joined row has the usual length.
        for _ in range(generator.randint(1, 2)):
            end = generator.randrange(len(header) - 1 + run_bytes, len(data))
            end = generator.choice([end, end, len(data) - 1, len(data)])
            data[end - run_bytes : end] = bytes(run_bytes)
        assert "NUL" in read_rows(tmp_path, bytes(data), nul_padding=width), seed


def test_zeroed_end_of_the_header_is_refused(tmp_path):
    assert "NUL" in read_rows(tmp_path, ",".join([*COLUMNS, "extra" + "\0" * 100]))
