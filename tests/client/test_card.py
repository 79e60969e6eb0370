import asyncio
import json
from datetime import date

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from playwright.async_api import expect
from scipy.stats import binomtest
from sklearn.calibration import calibration_curve
from sklearn.dummy import DummyClassifier
from sklearn.inspection import permutation_importance
from sklearn.metrics import average_precision_score, recall_score, roc_auc_score, roc_curve
from typer.testing import CliRunner

from fedauc.api import Predictor, adapt_model, create_model_card, predict_table, save_model
from fedauc.cli.main import app
from tests.client.bank import draw_rows, get_labels
from tests.coordinator.dashboard.browser import open_page, requires_chromium
from tests.data.support import replace_column

ROWS = draw_rows(4, 11_000, date(2026, 4, 1), day_count=5)
LABELS = get_labels(ROWS)
MARKUP = '</script><img src=x onerror="alert(1)"><!--$style'


@pytest.fixture(scope="module", params=["shared_model", "adapted_model"])
def model(request):
    return request.getfixturevalue(request.param)


@pytest.fixture(scope="module")
def card(model):
    return create_model_card(model, ROWS)


def test_ranking_figures_equal_those_of_scikit_learn(model, card):
    scores = predict_table(model, ROWS)
    assert card.auc.value == pytest.approx(roc_auc_score(LABELS, scores))
    assert card.average_precision.value == pytest.approx(average_precision_score(LABELS, scores))
    rates, recalls, _ = roc_curve(LABELS, scores, drop_intermediate=False)
    assert card.roc[0].stated_false_positive_rate == 0.001
    for point in card.roc:
        assert point.recall.value == recalls[rates <= point.stated_false_positive_rate].max()
    assert list(card.days) == [date(2026, 4, day) for day in range(1, 6)]
    for day, outcome in card.days.items():
        is_day = ROWS["event_time"].to_numpy() == np.datetime64(day)
        alerts = scores[is_day] > model.get_threshold(0.001)
        assert outcome.recall.value == recall_score(LABELS[is_day], alerts)
        test = binomtest(int(alerts[LABELS[is_day]].sum()), int(LABELS[is_day].sum()))
        expected = tuple(test.proportion_ci(method="wilson"))
        assert (outcome.recall.low, outcome.recall.high) == pytest.approx(expected)


@pytest.mark.parametrize("strategy", ["quantile", "uniform"])
def test_calibration_equals_that_of_scikit_learn(model, card, strategy):
    values = Predictor(model, fraud_rate=LABELS.mean()).score_table(ROWS)["probability"].to_numpy()
    expected = calibration_curve(LABELS, values, n_bins=10, strategy=strategy)
    actual = [(item.fraud_share.value, item.probability) for item in card.calibration[strategy]]
    np.testing.assert_allclose(np.transpose(actual), expected, rtol=1e-6)


def test_importance_equals_that_of_scikit_learn(model, card):
    names = model.feature_spec.column_names

    def compute_auc(_, rows, labels):  # Each cell is the index of the row that gives its value.
        columns = [ROWS[name].take(indexes) for name, indexes in zip(names, rows.T, strict=True)]
        return roc_auc_score(labels, predict_table(model, ROWS.from_arrays(columns, names)))

    estimator = DummyClassifier()
    rows = np.tile(np.arange(len(ROWS))[:, None], len(names))
    result = permutation_importance(
        estimator, rows, LABELS, scoring=compute_auc, n_repeats=1, random_state=0
    )
    expected = dict(zip(names, result.importances_mean, strict=True))
    assert {x.name: x.importance.value for x in card.columns} == pytest.approx(expected, abs=1e-6)


def test_direction_and_violations_are_those_of_changed_rows(model, card):
    columns = {item.name: item for item in card.columns}
    assert columns["velocity"].mean_change > 0 > columns["card_age"].mean_change
    assert columns["channel"].mean_change is None
    for name in {"card_age", "typing_speed"} & columns.keys():
        values = ROWS[name].to_numpy()
        deciles = np.nanquantile(values, np.linspace(0, 1, 11), method="lower")
        table, values = ROWS.filter(values < deciles[-1]), values[values < deciles[-1]]
        changed = replace_column(table, name, deciles[deciles.searchsorted(values, "right")])
        old, new = predict_table(model, table), predict_table(model, changed)
        threshold, item = model.get_threshold(0.001), columns[name]
        assert item.mean_change == pytest.approx((new - old).mean(), abs=1e-3)
        share = np.mean(np.sign(item.mean_change) * (new - old) < -1e-5)
        assert item.violation_share.value == pytest.approx(share, abs=1e-3)
        assert item.cleared_alert_share.value == np.mean(new[old > threshold] <= threshold)


@requires_chromium
@pytest.mark.parametrize("case", ["adapted", "two rows", "no thresholds", "no days"])
def test_page_draws_the_figures_and_keeps_names_as_text(tmp_path, shared_model, case):
    table = ROWS.rename_columns({"typing_speed": MARKUP})
    model = replace(shared_model, job_name=MARKUP)
    if case == "adapted":
        model = adapt_model(model, table)
    elif case == "two rows":
        table = table.take([LABELS.argmin(), LABELS.argmax()])
    elif case == "no days":
        table = replace_column(
            table.drop_columns("event_time"), "amount", np.full(len(table), np.nan)
        )
    else:
        model = replace(model, metrics=None)
    paths = [tmp_path / name for name in ("model.safetensors", "rows.parquet", "card.html")]
    save_model(model, paths[0])
    pq.write_table(table, paths[1])
    arguments = "model", "card", paths[0], "--table", paths[1], "--output", paths[2], "--json"
    card = json.loads(
        CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).stdout
    )

    async def check_page():
        async with open_page(paths[2].as_uri(), viewport={"width": 390, "height": 800}) as page:
            await expect(page.locator("#title")).to_contain_text(MARKUP)
            await expect(page.locator("#tiles")).to_contain_text(f"{card['auc']['value']:.4f}")
            names = page.locator("#columns td:first-child")
            await expect(names).to_have_text([item["name"] for item in card["columns"]])
            assert await page.locator("img").count() == 0
            assert await page.evaluate("document.documentElement.scrollWidth") == 390
            if case == "adapted":
                await expect(page.locator("#adaptation")).to_contain_text(MARKUP)
                await expect(
                    page.locator("#roc > svg, #calibration > svg, #days > svg")
                ).to_have_count(3)

    asyncio.run(check_page())
