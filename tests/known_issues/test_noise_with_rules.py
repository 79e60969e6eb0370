"""What row clipping and sum noise cost a whole default job."""

import pytest

from tests.training import table_jobs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the histograms' noise hides prices")
def test_noise_costs_a_boosted_job_little_auc_with_250_fixed_prices(tmp_path, monkeypatch):
    monkeypatch.setattr(table_jobs, "PRICE_COUNT", 250)
    expected, actual = (
        table_jobs.run_job(tmp_path, table_jobs.draw_price_rows, sum_noise=sum_noise)[
            -1
        ].metrics.auc
        for sum_noise in (0, 1)
    )
    assert expected - actual < 0.005
