import subprocess
import sys
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from fedauc.data.csv import parsing as csv_parsing
from fedauc.data.encoding.rows import MemberRows, remove_copies, remove_repetitions
from fedauc.data.errors import DataError
from fedauc.data.features.spec import FeatureSettings, FeatureSpec, NumericFeature
from fedauc.data.partitions.loading import (
    check_member_rows,
    count_member_rows,
    find_holdout,
    list_member_files,
    load_member_rows,
    read_holdout,
)
from fedauc.data.tables import reading as tables
from fedauc.simulation.attacks.unmasked_payload import encode_update
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.member import network
from tests.data.support import create_table, fit_holdout, write_parquet
from tests.training.support import Job, create_consortium, draw_rows

# Encodes the row index i as i / 16, so a sampled row can be identified.
INDEX_SPEC = FeatureSpec((NumericFeature("x", (0, 1024), (0, 64)),))
INDEX_TABLE = pa.table({"x": np.arange(1000), "label": np.arange(1000) % 10 == 0})


def load_indexes(source, row_limits, seed=0):
    rows = load_member_rows(source, INDEX_SPEC, "label", row_limits, seed)
    assert rows.row_counts == (100, 900)
    assert rows.positive.flags.c_contiguous and rows.negative.flags.c_contiguous
    return [(16 * features[:, 0]).astype(int).tolist() for features in rows[:2]]


def test_all_rows_of_a_directory_or_glob_are_loaded_shuffled(tmp_path):
    write_parquet(tmp_path / "day1.parquet", INDEX_TABLE[:400])
    pyarrow.csv.write_csv(INDEX_TABLE[400:], tmp_path / "day2.csv")
    (tmp_path / "~$day2.csv").write_text("lock file")
    (tmp_path / "notes.txt").write_text("not a table")
    positive, negative = load_indexes(tmp_path, (1000, 1000))
    assert positive != sorted(positive) == list(range(0, 1000, 10))
    assert sorted(negative) == [index for index in range(1000) if index % 10]
    assert load_indexes(f"{tmp_path}/day*", (1000, 1000)) == [positive, negative]


def test_sample_is_uniform_without_replacement_across_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "BATCH_ROW_COUNT", 100)
    path = write_parquet(tmp_path / "bank.parquet", INDEX_TABLE)
    samples = [load_indexes(path, (5, 90), seed) for seed in range(50)]
    for positive, negative in samples:
        assert len(set(positive)) == 5 and all(index % 10 == 0 for index in positive)
        assert len(set(negative)) == 90 and all(index % 10 for index in negative)
    decile_counts = np.bincount(np.ravel([negative for _, negative in samples]) // 100)
    np.testing.assert_allclose(decile_counts, 450, atol=4 * np.sqrt(450))


@pytest.mark.parametrize("row_limits", [(0, 0), (0, 7), (3, 1000), (30, 40)])
def test_csv_gives_the_sample_of_parquet(tmp_path, monkeypatch, row_limits):
    expected = load_indexes(write_parquet(tmp_path / "bank.parquet", INDEX_TABLE), row_limits)
    assert list(map(len, expected)) == [row_limits[0], min(row_limits[1], 900)]
    monkeypatch.setattr(csv_parsing, "CHUNK_BYTES", 256)
    pyarrow.csv.write_csv(INDEX_TABLE, tmp_path / "bank.csv")
    assert load_indexes(tmp_path / "bank.csv", row_limits) == expected


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("bank.parquet", INDEX_TABLE[:0]),
        ("bank.parquet", pa.table({})),
        ("bank.csv", b""),
        ("bank.csv", b"\xef\xbb\xbf\r\n"),
        ("bank.csv", b"x,label"),
        ("bank.csv", b"x,label\n\n,\n"),
    ],
)
def test_empty_file_gives_no_rows(tmp_path, name, content):
    path = tmp_path / name
    if isinstance(content, bytes):
        path.write_bytes(content)
    else:
        write_parquet(path, content)
    rows = load_member_rows(path, INDEX_SPEC, "label", (10, 10), 0)
    assert rows.row_counts == count_member_rows(path, "label") == (0, 0)
    assert rows.positive.shape == rows.negative.shape == (0, 1)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"y": [1], "label": [0]}, "column 'x' is missing"),
        ({"x": [1, 2], "label": [0, -1]}, "row 2, column 'label': the label must be 0 or 1"),
        ({"x": [1, 2], "label": [0.5, 1]}, "row 1, column 'label'"),
        ({"x": [1, 2], "label": [True, None]}, "row 2, column 'label'"),
        ({"x": ["1", "one"], "label": [0, 1]}, "row 2, column 'x': expected a number"),
        ({"x": [[1], [2]], "label": [0, 1]}, "column 'x': type list"),
    ],
)
def test_bad_member_file_is_rejected(tmp_path, table, message):
    path = write_parquet(tmp_path / "bank.parquet", table)
    with pytest.raises(DataError, match=message):
        load_member_rows(path, INDEX_SPEC, "label", (10, 10), 0)
    with pytest.raises(DataError, match=message):
        check_member_rows(path, "label", INDEX_SPEC)


def test_truncated_or_absent_file_is_rejected(tmp_path):
    path = write_parquet(tmp_path / "bank.parquet", INDEX_TABLE)
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(DataError, match="cannot be read"):
        count_member_rows(path, "label")
    with pytest.raises(DataError, match="no Parquet or CSV file"):
        count_member_rows(tmp_path / "*.csv", "label")


@pytest.mark.parametrize("label", [0, 1])
def test_one_class_holdout_is_rejected(tmp_path, label):
    with pytest.raises(DataError, match=f"all 2 held-out rows have label {label}"):
        fit_holdout(tmp_path, {"x": [1, 2], "label": [label, label]})


def test_label_cannot_be_a_feature(tmp_path):
    with pytest.raises(DataError, match="the label cannot also be a feature"):
        fit_holdout(tmp_path, create_table(), spec=(NumericFeature("Label", (0, 1), (0, 1)),))


@pytest.mark.parametrize(
    "settings",
    [
        {"ignore": ("Amount",)},
        {"numeric": ("mcc",)},
        {"categorical": ("weekday",)},
        {"spec": (NumericFeature("amount", (0, 1), (0, 1)),)},
    ],
)
def test_inherited_spec_must_satisfy_the_feature_settings(tmp_path, settings):
    default_spec = fit_holdout(tmp_path, create_table()).spec
    own_spec = fit_holdout(tmp_path, create_table(), **settings).spec
    arguments = tmp_path / "holdout.parquet", "label", FeatureSettings(**settings)
    assert read_holdout(*arguments, parent_spec=own_spec).spec.features == own_spec.features
    with pytest.raises(DataError, match=f"features.{next(iter(settings))}"):
        read_holdout(*arguments, parent_spec=default_spec)


def test_data_directory_layout(tmp_path):
    with pytest.raises(DataError, match=r"holdout\.csv, found 0"):
        find_holdout(tmp_path)
    with pytest.raises(DataError, match="per member"):
        list_member_files(tmp_path)
    (tmp_path / "members").mkdir()
    for name in ("holdout.csv", "members/b.csv", "members/a.parquet", "members/.DS_Store"):
        (tmp_path / name).touch()
    assert find_holdout(tmp_path) == tmp_path / "holdout.csv"
    assert list(list_member_files(tmp_path)) == ["a", "b"]
    (tmp_path / "members/a.csv").touch()
    with pytest.raises(DataError, match="member 'a' also has"):
        list_member_files(tmp_path)


def test_spec_and_rows_do_not_import_pyarrow():
    code = (
        "import sys, fedauc.data.encoding.rows, fedauc.data.errors; print('pyarrow' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"


# Copies of a row count once towards `min_class_rows`.


SPEC = FeatureSpec((NumericFeature("x", (0, 100), (0, 1)),))


@pytest.mark.parametrize(("fraud_count", "expected"), [(5, (5, 50)), (8, (16, 44))])
def test_file_that_is_present_twice_does_not_reach_the_minimum(tmp_path, fraud_count, expected):
    for name in ("a.parquet", "b.parquet"):
        write_parquet(tmp_path / name, {"x": np.arange(30), "label": np.arange(30) < fraud_count})
    rows = remove_copies(load_member_rows(tmp_path, SPEC, "label", (99, 99), 0), min_class_rows=8)
    assert rows.row_counts == (len(rows.positive), len(rows.negative)) == expected
    assert len(np.unique(rows.positive)) == fraud_count


def compute_payload(positive):
    consortium = create_consortium([(len(positive), 100)])
    consortium.members[0] = consortium.members[0]._replace(positive=positive)
    job = Job(consortium, TrainingSettings(positive_batch_rows=1))
    return encode_update(job.compute_updates()[0])


def test_copies_of_a_small_class_give_the_update_of_its_distinct_rows():
    rows = draw_rows(np.random.default_rng(0), 5, is_positive=True)
    assert compute_payload(np.tile(rows, (2, 1))) == compute_payload(rows)


def test_batch_of_mostly_one_row_grows_to_the_minimum_of_distinct_rows(monkeypatch):
    rows = draw_rows(np.random.default_rng(0), 8, is_positive=True)
    compute_gradient = Mock(wraps=network.compute_class_gradients)
    monkeypatch.setattr(network, "compute_class_gradients", compute_gradient)
    compute_payload(rows[[0] * 200 + list(range(8))])
    batches = [batch.rows for call in compute_gradient.call_args_list for batch in call.args[2]]
    assert min(len(np.unique(batch, axis=0)) for batch in batches) == 8


@pytest.mark.parametrize(
    ("copy_counts", "expected"),
    [
        (([3] * 7 + [300], [1] * 8), ([1] * 7 + [100], [1] * 8)),
        (([2], [2] * 8), ([1], [1] * 8)),
        (([3400], [1] * 8), ([3400], [1] * 8)),
        (([3400], []), ([3400], [])),
    ],
)
def test_copy_counts_are_divided_by_their_common_divisor(copy_counts, expected):
    samples = [np.float32(np.arange(len(item)).repeat(item))[:, None] for item in copy_counts]
    rows = remove_repetitions(MemberRows(*samples, tuple(map(len, samples))))
    assert tuple(np.unique_counts(sample).counts.tolist() for sample in rows[:2]) == expected
    assert rows.row_counts == tuple(map(sum, expected))
