"""The split rules of earlier releases select the same rows as they did.

fedauc 0.3.0 stored `split-0.3.0.json` for a job on `create_window()`. `splits-0.4.0.json` has the
splits of 0.4.0's jobs on `CARD_DAY`, with two digests per sketch, and the masks of their reports.
"""

import json
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from fedauc.client.scoring.evaluation import evaluate_model
from fedauc.data.features.split import Split
from testing.card_tables import ID_COLUMN, create_card_day
from testing.split_tables import mark_parts, read_table
from tests.client.support import create_basis_model

CARD_DAY = create_card_day(0, 0, 30, 570)


def create_window():
    table = pa.concat_tables(create_card_day(0, day, 400, 3200) for day in range(2)).sort_by(
        "label"
    )
    return table.filter(np.isfinite(table["balance"].to_numpy()))


def test_rule_of_0_3_continues_after_a_declaration(tmp_path):
    first = read_table(tmp_path, table := create_window())
    text = Path(__file__).with_name("split-0.3.0.json").read_bytes()
    spec = msgspec.structs.replace(first.spec, split=msgspec.json.decode(text, type=Split))
    assert "no row identity" in read_table(tmp_path, table, parent_spec=spec).warm_start_error
    again = read_table(tmp_path, table, parent_spec=spec, has_immutable_rows=True)
    assert not again.warm_start_error and np.array_equal(again.row_hashes, first.row_hashes)


@pytest.mark.parametrize(
    ("name", "settings", "is_warm"),
    [
        ("default", {"has_immutable_rows": True}, True),
        ("split_column", {"split_column": ID_COLUMN}, True),
        ("changed_rule", {"split_column": ID_COLUMN}, False),
        ("optional", {"has_immutable_rows": True}, False),
    ],
)
def test_no_row_that_0_4_trained_on_is_measured(tmp_path, name, settings, is_warm):
    stored = json.loads(Path(__file__).with_name("splits-0.4.0.json").read_bytes())[name]
    was_report = np.unpackbits(np.frombuffer(bytes.fromhex(stored["report_mask"]), np.uint8)) == 1
    split = msgspec.convert(stored["split"], Split)
    assert msgspec.to_builtins(split).keys() == {"rules"}
    spec = msgspec.structs.replace(read_table(tmp_path, CARD_DAY).spec, split=split)

    holdout = read_table(tmp_path, CARD_DAY, parent_spec=spec, promoted_spec=spec, **settings)
    evaluation = evaluate_model(create_basis_model(spec), CARD_DAY)

    is_report = holdout.is_compared
    assert "from before fedauc 0.5" in holdout.baseline_caveat
    assert not is_warm or np.array_equal(mark_parts(holdout)[0], is_report)
    assert (not holdout.warm_start_error) == is_warm and not (is_report & ~was_report).any()
    if name != "optional":  # Equal rows that a guessed ID divided now all count as trained.
        assert np.array_equal(is_report, was_report)
        assert evaluation.excluded_row_count == (~was_report).sum()
