"""What row clipping and sum noise cost a default job, and its network."""

from functools import partial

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a noisy descent is slow")
@pytest.mark.parametrize("price_count", [40, 250])
def test_noise_costs_the_network_little_auc_with_fixed_prices(tmp_path, monkeypatch, price_count):
    monkeypatch.setattr(table_jobs, "PRICE_COUNT", price_count)
    for seed in range(1, 30):
        draw_rows = partial(table_jobs.draw_price_rows, share_seed=seed)
        assert table_jobs.measure_clipping_loss(tmp_path, draw_rows, seed) < table_jobs.MAX_AUC_LOSS
