import pytest

from testing.csv_files import read_rows


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The same bytes are RFC 4180 with two backslashes"
)
def test_backslash_that_a_writer_doubles_beside_its_quotes_is_read_once(tmp_path):
    rows = read_rows(tmp_path, 'id,name\n1,"say ""a\\\\b"""\n', ["id", "name"])
    assert rows == [["1", 'say "a\\b"']] or "set csv.escape" in rows
