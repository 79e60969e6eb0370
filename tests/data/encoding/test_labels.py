"""The label `F` counts as legitimate only beside `T`, or if the job lists it."""

import pytest

from fedauc.client.scoring.evaluation import evaluate_model
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, LabelValues
from fedauc.data.partitions.loading import count_member_rows, read_holdout
from testing.window_bank import WindowBank
from tests.client.support import create_basis_model
from tests.data.support import create_table, fit_holdout, replace_column, write_parquet

YES_NO = LabelValues(positive=("Y",), negative=("N",))


@pytest.mark.parametrize("reader", ["member", "holdout", "evaluate"])
def test_f_in_a_file_of_its_own_is_refused(tmp_path, reader):
    table, source = create_table(), tmp_path / "rows"
    model = create_basis_model(fit_holdout(tmp_path, table).spec)
    source.mkdir()
    write_parquet(source / "bank.parquet", table)
    write_parquet(source / "unit.parquet", replace_column(table, "label", ["F"] * len(table)))
    read_table = {
        "member": lambda: count_member_rows(source, "label"),
        "holdout": lambda: read_holdout(source, "label", FeatureSettings()),
        "evaluate": lambda: evaluate_model(model, source, all_rows=True),
    }[reader]
    with pytest.raises(DataError, match=r"unit\.parquet, row 1, column 'label': the label F"):
        read_table()


@pytest.mark.parametrize(
    ("labels", "values", "expected_counts"),
    [
        ("NF", YES_NO, None),
        ("01FP", LabelValues(skip=("P",)), None),
        ("TFF", YES_NO, (1, 2)),
        ("TFFP", LabelValues(skip=("P",)), (1, 2)),
        ("NNF", LabelValues(positive=("f",), negative=("N",)), (1, 2)),
    ],
)
def test_label_values_do_not_disable_the_check(tmp_path, labels, values, expected_counts):
    path = write_parquet(tmp_path / "rows.parquet", {"label": list(labels)})
    if expected_counts:
        assert count_member_rows(path, "label", values) == expected_counts
    else:
        with pytest.raises(DataError, match="the label F could mean"):
            count_member_rows(path, "label", values)


def test_members_partition_of_an_unlisted_f_is_left_out(tmp_path):
    bank = WindowBank(tmp_path)
    bank.fit_spec(labels=YES_NO)
    bank.add_day(lambda columns: {"label": ["F"] * len(columns["label"])})
    assert bank.run_job().get("label_spelling")
