"""`job check` refuses the tables that `job submit` refuses."""

import pytest

from fedauc.api import JobSpec
from fedauc.client.jobs.check import check_job
from fedauc.client.jobs.submission import create_request, read_job_holdout
from tests.client.test_changed_tables import write_table
from tests.client.test_file_errors import catch_error


@pytest.mark.parametrize("reference_seed", [0, 1])
def test_check_and_submission_agree_on_the_reference_table(tmp_path, reference_seed):
    write_table(holdout := tmp_path / "holdout.parquet", seed=0)
    write_table(reference := tmp_path / "reference.parquet", reference_seed)
    spec = JobSpec(holdout=str(holdout), reference=str(reference))
    expected = catch_error(create_request, spec, "daily", read_job_holdout(spec, None), None)
    assert ("every row of `reference`" in str(expected)) == (reference_seed == 0)
    assert repr(catch_error(check_job, spec)) == repr(expected)
