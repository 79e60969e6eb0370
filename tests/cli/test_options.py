import io
import json
import os
import subprocess
import sys
from contextlib import redirect_stdout

import pytest

from fedauc.cli.options import print_json, print_table


@pytest.mark.parametrize(
    "text", ["amount [eur]", "[bold]x", ":smile:", "a\\[b]", "payments [/day]"]
)
def test_text_of_a_table_is_never_markup(capsys, text):
    print_table([text], [[text]])
    assert list(map(str.strip, capsys.readouterr().out.splitlines())) == [text, text]


def test_long_last_cell_widens_no_other_line(capsys):
    print_table(["action", "subjects"], [["enroll", "bank, " * 60], ["submit", "job"]])
    assert capsys.readouterr().out.splitlines()[::2] == ["action  subjects", "submit  job"]


PRINTING_PROGRAM = """
from fedauc.cli import main, options

text = "K\\xf6ln \\u6771\\u4eac \\U0001f4b3"
main.app = lambda: (print(text), options.print_table([text], []), options.print_json(text))
main.main()
"""


@pytest.mark.parametrize("encoding", ["ascii", "latin-1", "utf-8"])
def test_output_escapes_what_the_locale_cannot_encode_and_json_is_utf8(encoding):
    environment, text = os.environ | {"PYTHONIOENCODING": encoding}, "Köln 東京 💳"
    output = subprocess.check_output([sys.executable, "-c", PRINTING_PROGRAM], env=environment)
    *lines, json_line = output.splitlines()
    assert lines == [text.encode(encoding, "backslashreplace")] * 2
    assert json.loads(json_line) == text


def test_json_can_be_redirected_to_a_text_buffer():
    with redirect_stdout(io.StringIO()) as output:
        print_json(["Köln"])
    assert json.loads(output.getvalue()) == ["Köln"]
