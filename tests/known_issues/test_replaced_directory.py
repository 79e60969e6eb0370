"""See journal/table-with-equal-metadata-gets-wrong-digest.md."""

import pytest

from fedauc.api import JobSpec
from fedauc.client.submission import read_file_versions
from tests.client.test_changed_tables import wait_for_clock_tick, write_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other files change that directory")
def test_parent_directory_that_is_renamed_back_changes_the_file_versions(tmp_path):
    (directory := tmp_path / "exports").mkdir()
    write_table(path := directory / "holdout.parquet", seed=0)
    versions = read_file_versions(spec := JobSpec(holdout=str(path)))
    wait_for_clock_tick(tmp_path / "unrelated.log")
    directory.rename(tmp_path / "moved").rename(directory)
    assert read_file_versions(spec) != versions
