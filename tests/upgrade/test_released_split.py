"""fedauc 0.3.0 stored `split-0.3.0.json` for a job on `create_window(0)`."""

from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.evaluation import evaluate_model
from fedauc.data.split import Split
from testing.card_tables import create_card_day
from tests.client.support import create_basis_model
from tests.data.test_lineage import list_report_rows, read_table
from tests.data.test_lineage_histories import scale_columns


def create_window(first_day):
    days = (create_card_day(0, first_day + day, 400, 3200) for day in range(2))
    table = pa.concat_tables(days).sort_by("label")
    return table.filter(np.isfinite(table["balance"].to_numpy()))


@pytest.mark.parametrize("has_child", [False, True])
def test_released_sketches_recognize_their_table(tmp_path, has_child):
    table, new_table = create_window(0), create_window(2)
    first = read_table(tmp_path, table)
    text = Path(__file__).with_name("split-0.3.0.json").read_bytes()
    spec = msgspec.structs.replace(first.spec, split=msgspec.json.decode(text, type=Split))
    if has_child:
        spec = read_table(tmp_path, create_window(9), parent_spec=spec, reference_fraction=0.2).spec
    again = read_table(tmp_path, table, promoted_spec=spec, reference_fraction=0)
    assert not again.baseline_error
    assert list_report_rows(table, again, 0) == list_report_rows(table, first)
    assert evaluate_model(create_basis_model(spec), new_table).excluded_row_count == 0
    changed = scale_columns(table, ["balance"])
    assert "have changed" in read_table(tmp_path, changed, promoted_spec=spec).baseline_error
