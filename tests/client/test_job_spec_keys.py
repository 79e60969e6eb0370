"""A `JobSpec` from Python has the same keys as a job file."""

import pytest

from fedauc.protocol.job import JobFileError, JobSpec, validate_job_spec


@pytest.mark.parametrize(
    ("fields", "key"),
    [
        ({"features": {"ignored": ["x"]}}, "features.ignored"),
        ({"features": {"labels": {"skipped": ["x"]}}}, "features.labels.skipped"),
        ({"model": {"units": 3}}, "model.units"),
        ({"screening": {"enable": False}}, "screening.enable"),
    ],
)
def test_unknown_key_of_a_nested_dictionary_is_refused(fields, key):
    with pytest.raises(JobFileError, match=f"unknown field `{key}`"):
        validate_job_spec(JobSpec(**fields))
