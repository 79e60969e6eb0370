import pytest

from fedauc.cli.options import print_table


@pytest.mark.parametrize(
    "text", ["amount [eur]", "[bold]x", ":smile:", "a\\[b]", "payments [/day]"]
)
def test_text_of_a_table_is_never_markup(capsys, text):
    print_table([text], [[text]])
    assert list(map(str.strip, capsys.readouterr().out.splitlines())) == [text, text]
