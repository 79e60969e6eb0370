import numpy as np
import pytest

from fedauc.member import trained_rows
from fedauc.member.evaluation import _select_distinct_rows
from fedauc.member.trained_rows import (
    TrainedRows,
    UnknownRowsError,
    load_trained_rows,
    save_trained_rows,
)


def create_rows(name, *hashes, copied_share=0.0):
    return TrainedRows({name}, np.array(hashes, np.uint64).tobytes(), copied_share)


def test_version_has_the_rows_of_the_jobs_that_began_before_it(tmp_path):
    save_trained_rows(tmp_path, 1, 0, create_rows("a", 5))
    save_trained_rows(tmp_path, 3, 10, create_rows("b", 2))
    save_trained_rows(tmp_path, 3, 10, create_rows("c", 9))  # After a restart.
    save_trained_rows(tmp_path, 2, 20, create_rows("d", 1))  # A trial that was overtaken.
    assert load_trained_rows(tmp_path, 10, 1).files == {"a"}
    rows = load_trained_rows(tmp_path, 20, 3)
    assert rows.files == {"a", "b", "c"}
    is_trained = rows.mark_rows(np.arange(10, dtype=np.uint64), np.zeros(10, np.bool_))
    assert np.flatnonzero(is_trained).tolist() == [2, 5, 9]


def test_required_job_counts_although_the_member_rejoined_it_after_the_version(tmp_path):
    save_trained_rows(tmp_path, 7, 84, create_rows("a"))
    assert load_trained_rows(tmp_path, 82, 7).files == {"a"}


def test_first_job_of_a_named_model_is_recorded_before_its_directory_exists(tmp_path):
    state_directory = tmp_path / "models" / "mule"
    save_trained_rows(state_directory, 1, 0, create_rows("a"))
    assert (state_directory / "trained").is_dir()
    assert load_trained_rows(state_directory, 5, 1).files == {"a"}


def test_lost_damaged_or_unwritten_record_is_an_error(tmp_path, monkeypatch):
    assert not load_trained_rows(tmp_path, 5, 0).files  # A member that has never trained.
    save_trained_rows(tmp_path, 1, 0, create_rows("a"))
    with pytest.raises(UnknownRowsError, match="no record of the rows of job 11"):
        load_trained_rows(tmp_path, 5, 11)
    (tmp_path / "trained/0000000001-2").write_bytes(b"")
    with pytest.raises(UnknownRowsError, match="is damaged"):
        load_trained_rows(tmp_path, 5, 1)

    def fail_write(*arguments):
        raise OSError("the disk is full")

    monkeypatch.setattr(trained_rows, "write_private_file", fail_write)
    save_trained_rows(tmp_path, 1, 3, create_rows("b"))  # Its first record no longer suffices.
    with pytest.raises(UnknownRowsError, match="no record of the rows of job 1,"):
        load_trained_rows(tmp_path, 5, 1)


def test_matches_that_chance_explains_remove_no_row():
    hashes, labels = np.arange(1000, dtype=np.uint64), np.arange(1000) < 100
    assert not create_rows("a", 1, 500, copied_share=0.01).mark_rows(hashes, labels).any()
    assert create_rows("a", 1, 2, 3, 500, copied_share=0.01).mark_rows(hashes, labels).sum() == 4


def test_rows_of_one_id_count_once_and_as_fraud():
    ids, labels = np.array([7, 7, 0, 0, 8, 8], np.uint64), np.array([1, 0, 0, 0, 0, 0], np.bool_)
    assert _select_distinct_rows(ids, labels).tolist() == [0, 2, 3, 5]
