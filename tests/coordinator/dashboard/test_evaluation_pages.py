import numpy as np
from playwright.async_api import expect

from fedauc.evaluation.figures import describe_excess
from fedauc.evaluation.result import Drift, MemberCounts
from fedauc.protocol.operator_messages import Promotion
from tests.coordinator.dashboard.browser import open_page, requires_chromium
from tests.coordinator.dashboard.support import MARKUP, Dashboards, create_job
from tests.transport.support import run_in_loop

pytestmark = requires_chromium


def create_trained_cluster(directory):
    dashboards = Dashboards(directory)
    dashboards.jobs.append(create_job(10, state="finished", promotion=Promotion(True, "first")))
    dashboards.sources[1].promoted_version = 10
    return dashboards


@run_in_loop
async def test_evaluations_are_plotted_by_day(tmp_path):
    dashboards = create_trained_cluster(tmp_path)
    dashboards.add_evaluation(10, 0.91)
    dashboards.add_evaluation(10, 0.5, hours=24, drift=Drift(2, 10, 0.3))
    dashboards.add_evaluation(10, 0.8765, hours=25, drift=Drift(3, 10, 0.125))
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#title")).to_contain_text("Job 1")
        legend = page.locator("#evaluated-auc .legend")
        promoted = "AUC 0.8765 (version 10, 11 of 12 members)"
        await expect(legend).to_have_text(f"{promoted}on 2001-09-10")
        await expect(page.locator("#evaluated-auc circle")).to_have_count(2)
        await expect(page.locator("#evaluated-drift .legend")).to_contain_text("0.1250")
        await expect(page.locator("#evaluated-alerts")).to_contain_text("No evaluation has")
        await expect(page.locator("#jobs")).to_contain_text("0.9100version 10 at 11 of 12 members")

        dashboards.add_evaluation(1, 0.6, hours=26)
        other = "AUC 0.6000 (version 1, not promoted, 11 of 12 members)"
        await expect(legend).to_have_text(f"{promoted}{other}on 2001-09-10")
        await expect(page.locator("#evaluated-auc circle.hollow")).to_have_count(1)


@run_in_loop
async def test_finished_evaluation_shows_its_own_result(tmp_path):
    dashboards = create_trained_cluster(tmp_path)
    for auc, hours in (0.8902, 0), (0.7961, 1), (0.7, 24):
        dashboards.add_evaluation(10, auc, hours=hours)
    async with open_page(dashboards.url) as page:
        await page.goto(f"{dashboards.url}/?job=2")
        await expect(page.locator("#tiles strong")).to_have_text(
            ["0.8902", "30.0%", "10", "110", "11", "none"]
        )
        await expect(page.locator("#members .badge")).to_have_text(["missing"] + 11 * ["counted"])
        await expect(page.locator("#job-alerts")).to_contain_text("1 of 12missing: absent")
        await expect(page.locator("#evaluated-auc .legend")).to_contain_text("AUC 0.8902")
        await expect(page.locator("#result-thresholds td")).to_have_text(
            ["1%", "1.2%", "withheld", "50.0%"]
        )
        await expect(page.locator("#segments td")).to_have_text([MARKUP] + 4 * ["withheld"])
        await expect(page.locator("#lineage")).to_contain_text("MarginThe margin is small.")
        text = await page.locator("main").inner_text()
        for false_statement in "No committed version", "no thresholds", "Cold start", "pending":
            assert false_statement not in text


@run_in_loop
async def test_waiting_evaluation_has_a_banner_on_every_page(tmp_path):
    dashboards = create_trained_cluster(tmp_path)
    dashboards.jobs += [
        create_job(10, 2, 10, evaluated_version=10),
        create_job(10, 3, 10, state="queued"),
    ]
    async with open_page(dashboards.url) as page:
        for query in "", "?job=2":
            await page.goto(f"{dashboards.url}/{query}")
            await expect(page.locator("#alerts")).to_contain_text(
                f"Job 2 is waitingbelow the quorumMissing: missing {MARKUP}"
            )
            await expect(page.locator("#models")).to_contain_text("job 2 running evaluation")


@run_in_loop
async def test_warning_of_an_evaluation_is_shown(tmp_path):
    dashboards = create_trained_cluster(tmp_path)
    counts = [(10, 100), (10, 100), (900, 9000)]
    members = [MemberCounts(str(index), "counted", pair) for index, pair in enumerate(counts)]
    margin = "The margin." + describe_excess(members, np.array(3 * [[1000, 10_000]]))
    dashboards.add_evaluation(10, 0.9, margin=margin)
    async with open_page(dashboards.url) as page:
        alert = page.locator("#job-alerts .red", has_text="Do not trust")
        await expect(page.locator("#evaluated-auc circle.red")).to_be_visible()
        await expect(page.locator("#evaluated-recall .series")).to_have_class(["series blue"])
        await expect(alert).to_have_count(0)  # The training job is not in doubt.
        await expect(page.locator("#jobs [data-key='2']")).to_contain_text("do not trust")
        await page.goto(f"{dashboards.url}/?job=2")
        await expect(alert).to_contain_text("1 of them, such as 2, used over 5 times")
        await expect(alert).to_contain_text("`fedauc enroll` each bank")
