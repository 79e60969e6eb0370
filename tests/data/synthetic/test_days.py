import json

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from fedauc.data.synthetic.days import write_days
from fedauc.data.synthetic.traffic import NEW_COLUMN
from fedauc.data.synthetic.writing import MANIFEST_NAME, SyntheticSettings

SETTINGS = SyntheticSettings(
    preset="cards",
    member_count=6,
    row_count=30_000,
    fraud_rate=0.05,
    holdout_row_counts=(1000, 3000),
)


@pytest.fixture(scope="module")
def days(tmp_path_factory):
    directory = tmp_path_factory.mktemp("week")
    write_days(directory, SETTINGS, 7)
    return dict(enumerate(sorted(directory.iterdir()), start=1))


def read_metadata(day_directory):
    return {path.stem: pq.read_metadata(path) for path in day_directory.glob("members/*")}


def test_members_join_leave_and_grow(days):
    first, last = read_metadata(days[1]), read_metadata(days[7])
    assert len(first.keys() - last.keys()) == len(last.keys() - first.keys()) == 1
    growth = sorted(last[name].num_rows / first[name].num_rows for name in first.keys() & last)
    assert growth[-2] < 1.5 < growth[-1]


def test_new_column_reaches_one_member_late(days):
    def count_files_without_column(day):
        files = read_metadata(days[day]).values()
        return sum(NEW_COLUMN not in metadata.schema.names for metadata in files)

    expected_counts = [len(read_metadata(days[3])), 1, 0]
    assert list(map(count_files_without_column, (3, 4, 6))) == expected_counts


def test_transactions_recur_with_more_fraud_labels_and_are_never_held_out(days):
    first, second = (pq.read_table(days[day] / "members") for day in (1, 2))
    both = first.join(second, "transaction_id", join_type="inner", right_suffix="_later")
    assert len(both) == pytest.approx(len(first) * 2 / 3, rel=0.1)
    assert both["amount"] == both["amount_later"]
    changes = both["label_later"].to_numpy() - both["label"].to_numpy()
    assert set(changes) == {0, 1}
    held_out_ids = pq.read_table(days[1] / "holdout.parquet")["transaction_id"]
    assert not pc.any(pc.is_in(held_out_ids, first["transaction_id"])).as_py()


def test_compromised_merchants_concentrate_fraud_and_change(days):
    first, last = (
        json.loads((days[day] / MANIFEST_NAME).read_text())["compromised_merchants"]
        for day in (1, 7)
    )
    assert 0 < len(set(first) & set(last)) < len(first)
    holdout = pq.read_table(days[7] / "holdout.parquet")
    labels = holdout["label"].to_numpy()
    assert np.bincount(labels).tolist() == [3000, 1000]
    is_compromised = np.isin(holdout["merchant_id"].to_pylist(), last)
    assert is_compromised[labels == 1].mean() > 0.1 > 0.04 > is_compromised[labels == 0].mean() > 0


def test_day_does_not_depend_on_the_day_count(days, tmp_path):
    write_days(tmp_path, SETTINGS, 1)
    for path in days[1].rglob("*.parquet"):
        assert path.read_bytes() == (tmp_path / path.relative_to(days[1].parent)).read_bytes()
