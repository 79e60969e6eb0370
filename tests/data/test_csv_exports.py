"""A CSV file loses no row in silence, and an unused column does not change the result."""

import numpy as np
import pytest

from fedauc.data import csv_parsing
from fedauc.data.errors import DataError
from fedauc.data.loading import count_member_rows, load_member_rows, read_holdout
from fedauc.data.spec import FeatureSettings, FeatureSpec, NumericFeature

IDENTITY_SPEC = FeatureSpec((NumericFeature("amount", (0, 100), (0, 100)),))


@pytest.mark.parametrize("chunk_bytes", [10, 1000])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    ("first", "third"),
    [('"Blue Door Ca', '"Blue Door Ca'), ('"Blue', 'Pipe 5"'), ('"', '"'), ('"Blue', '"Red"')],
)
def test_stray_quotes_do_not_join_rows(tmp_path, monkeypatch, first, third, line_end, chunk_bytes):
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", chunk_bytes)
    rows = ["amount|label|shop", '0|0|"a\nb"', f"1|0|{first}", "2|1|Deli", f"3|0|{third}", ""]
    (tmp_path / "bank.csv").write_bytes(line_end.join(rows).encode())
    with pytest.raises(DataError, match="row 3: a cell starts with a quote"):
        load_member_rows(tmp_path / "bank.csv", IDENTITY_SPEC, "label", (9, 9), 0)


def test_quoted_cell_may_hold_line_ends_and_delimiters(tmp_path):
    (tmp_path / "bank.csv").write_text('x,address,label\n1,"Main St, 5\nOslo, Norway",0\n2,a,1\n')
    assert count_member_rows(tmp_path / "bank.csv", "label") == (1, 1)


@pytest.mark.parametrize(
    "cell", ["192.168.100.7", "192.168.100.200", "1.234.567", '"1,5"', "x" * 131_073], ids=len
)
def test_unused_column_does_not_change_a_number(tmp_path, cell):
    path = tmp_path / "bank.csv"
    path.write_text(f"amount,other,label\n12.500,{cell},1\n")
    assert load_member_rows(path, IDENTITY_SPEC, "label", (1, 1), 0).positive.tolist() == [[12.5]]


@pytest.mark.parametrize(
    ("column", "cell", "ignore"),
    [
        ("ip", "192.168.100.{}", ()),
        ("customer_id", "1.234.{}", ()),
        ("other", "1.234.{}", ("other",)),
        ("note", "x" * 131_073, ()),
    ],
    ids=lambda value: value[:20],
)
def test_unused_column_does_not_change_the_fit(tmp_path, column, cell, ignore):
    path = tmp_path / "holdout.csv"
    rows = [f"1{index}.500,{cell.format(100 + index)},{index % 2}" for index in range(4)]
    path.write_text("\n".join([f"amount,{column},label", *rows]))
    (feature,) = read_holdout(path, "label", FeatureSettings(ignore=ignore)).spec.features
    np.testing.assert_allclose(feature.knots, [10.5, 11.5, 12.5, 13.5])
