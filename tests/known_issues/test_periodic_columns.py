"""See journal/bugs/data/periodic-column-taken-for-filter.md."""

import pytest

from tests.client.jobs.holdout_verdicts import create_models, create_periodic_window, list_verdicts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filter shifts the scores alike")
def test_sliding_window_with_a_strong_periodic_column_is_accepted(tmp_path):
    for day in range(7):
        previous, current = (create_periodic_window(day + shift, day_count=2) for shift in (0, 1))
        models = create_models(previous, tmp_path / "first.parquet", periodic=1.0)
        assert list_verdicts(models, current, tmp_path) == [False] * 3, day
