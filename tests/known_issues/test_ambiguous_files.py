"""Files whose content or name does not show what they are."""

from contextlib import suppress

import pytest

from fedauc.simulation.run_directory import RunDirectoryError, claim_run_directory
from tests.data.test_csv_header import find_header_row
from tests.simulation.test_run_directory import write_run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the row differs from those below it")
@pytest.mark.parametrize("codes", [("Oslo", "Bern", "Rome"), ("unknown", "10115", "10117")])
def test_first_data_row_without_numbers_is_not_the_header(tmp_path, codes):
    text = "Ada,{},fraud\nBo,{},legit\nCy,{},fraud\n".format(*codes)
    (tmp_path / "rows.csv").write_text(text)
    assert find_header_row(tmp_path / "rows.csv", "fraud") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the deployment is recorded whole")
def test_file_that_a_user_wrote_in_a_running_deployment_is_not_deleted(tmp_path):
    with claim_run_directory(tmp_path):
        (path := tmp_path / "cluster/deployment/notes.txt").parent.mkdir()
        path.touch()
    with suppress(RunDirectoryError):
        write_run(tmp_path)
    assert path.exists()
