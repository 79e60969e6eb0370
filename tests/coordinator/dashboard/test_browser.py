import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from fedauc.algorithms.comparison import Estimate
from fedauc.coordinator.dashboard.report import write_report_page
from fedauc.protocol.job_report import BoostingOutcome
from fedauc.protocol.operator_messages import JobStatus, ManualPromotion, Promotion
from tests.coordinator.dashboard.browser import open_page, requires_chromium
from tests.coordinator.dashboard.support import (
    MARKUP,
    ControlledSource,
    Dashboards,
    create_job,
    create_report,
    create_summary,
)
from tests.transport.support import run_in_loop

pytestmark = requires_chromium


async def check_content(page, version):
    await expect(page.locator("#title")).to_have_text(f"Job 1: job {MARKUP}")
    await expect(page.locator("#tiles")).to_contain_text(
        f"{create_summary(version).metrics.auc:.4f}"
    )
    await expect(page.locator("#members td").first).to_have_text(f"member {MARKUP}")
    await expect(page.locator("#members")).to_contain_text(f"{version}: reason {MARKUP}")
    await expect(page.locator("#members")).to_contain_text(f"Data: scale {MARKUP}")
    await expect(page.locator("#jobs")).to_contain_text(f"job {MARKUP}")
    await expect(page.locator("#lineage")).to_contain_text(f"Version 1 by {MARKUP}")
    await expect(page.locator("#settings")).to_contain_text("screening.enabledfalse")
    threshold = create_summary(version).metrics.thresholds[0]
    await expect(page.locator("#thresholds tbody tr").first).to_have_text(
        f"20%{threshold.score:#.7g}{threshold.recall:.1%}"
    )
    await expect(page.locator("#job-alerts")).to_contain_text(f"{MARKUP}: {MARKUP}")
    await expect(page.locator("#job-alerts")).to_contain_text(f"has a faulttable {MARKUP}")
    await expect(page.locator("#job-alerts")).to_contain_text("need attention: 2 of")
    await expect(page.locator("#charts svg[role=img]")).to_have_count(6)
    assert await page.locator("img").count() == 0
    assert await page.evaluate("window.isInjected") is None


@run_in_loop
async def test_live_page_follows_the_job_and_keeps_markup_as_text(tmp_path):
    dashboards = Dashboards(tmp_path)
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#title")).to_have_text("No job yet")
        await expect(page.locator("#replicas .badge")).to_have_text(
            ["leader", "follower", "unreachable"]
        )
        for version in (1, 600):  # Above 512 versions, only a sample is plotted.
            dashboards.jobs[:] = [create_job(version)]
            await check_content(page, version)
        await expect(page.locator("#members")).to_contain_text("in 600 versions from 1 to 600")
        await expect(page.locator("#alerts")).to_contain_text(f"Missing: missing {MARKUP}")
        await page.locator("#settings").scroll_into_view_if_needed()
        dashboards.servers[1].close()
        await expect(page.get_by_text("not updating")).to_be_in_viewport()
        await expect(page.locator("#stale p")).to_have_text("This replica does not answer.")
        await expect(page.get_by_text("Replica 2 is unreachable")).to_be_in_viewport()


def create_daily_jobs():
    """Job 2 is better than job 1 on the same rows, but has a lower AUC on its own table."""
    better = Promotion(True, "it is better", 10, 0.87, Estimate(0.01, 0.001, 0.008, 0.012))
    worse = Promotion(False, "it is worse", 20, 0.88, Estimate(-0.02, 0.001, -0.022, -0.018))
    results = [
        (0.9, "a", Promotion(True, "it is the first")),
        (0.88, "b", better),
        (0.86, "b", worse),
    ]
    jobs = [
        create_job(
            *(10 * index + 10, index + 1, 10 * index),
            state="finished",
            holdout_auc=auc,
            table_digests={"holdout": 64 * digit},
            promotion=promotion,
        )
        for index, (auc, digit, promotion) in enumerate(results)
    ]
    return [*jobs, create_job(35, 4, 30)]


@run_in_loop
async def test_job_selection_comparison_and_narrow_screens(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += create_daily_jobs()
    dashboards.sources[1].promoted_version = 20
    async with open_page(dashboards.url) as page:
        await page.goto(f"{dashboards.url}/?job=999")
        await expect(page.locator("#job-alerts")).to_contain_text("has no job 999")
        await expect(page.locator("#charts")).to_be_hidden()

        await page.locator("#jobs a[href='?job=3']").click()
        await expect(page.locator("#job-alerts")).to_contain_text("Version 30 was not promoted")
        await expect(page.locator("#alerts")).to_contain_text("Job 4 is waiting")
        await expect(page.locator("#jobs [data-label='AUC']")).to_have_text(
            [
                "",
                "0.8600held-out table bbbbbbbb",
                "0.8800held-out table bbbbbbbb",
                "0.9000another table, aaaaaaaa",
            ]
        )
        for text in ("+0.0100 from version 10", "version 20 is promoted"):
            await expect(page.locator("#jobs [data-key='2']")).to_contain_text(text)

        for width in (320, 390, 600, 900, 1160):
            await page.set_viewport_size({"width": width, "height": 800})
            overflowing = await page.locator("html, .scroll").evaluate_all(
                "items => items.filter(e => e.scrollWidth > e.clientWidth).map(e => e.id)"
            )
            assert overflowing == [], width
            assert await page.locator(".alert").evaluate_all(
                "items => items.every(e => e.scrollHeight <= e.clientHeight)"
            ), width

        await page.locator("#jobs a[href='?job=2']").click()
        await expect(page.locator("#job-alerts .green")).to_contain_text("Version 20 is promoted")
        dashboards.sources[1].promoted_version = 10
        await expect(page.locator("#job-alerts")).to_contain_text("Version 20 was rolled back")
        await expect(page.locator("#job-alerts .green")).to_have_count(0)


@run_in_loop
async def test_rollback_is_named_on_each_job_and_outlasts_a_later_promotion(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += create_daily_jobs()
    source = dashboards.sources[1]
    async with open_page(dashboards.url) as page:
        for versions, job_id, expected in [
            ([10], 3, "Version 20 was rolled back; version 10 is promoted"),
            ([10], 4, "Version 20 was rolled back; version 10 is promoted"),
            ([30, 20], 3, "Version 30 was rolled back; version 20 is promoted"),
            ([10, 35], 2, "Version 20 was rolled back; version 35 is promoted"),
        ]:
            source.promoted_version = versions[-1]
            source.manual_promotions = [
                ManualPromotion(version, "admin", 2e9 + index, "", 10**6 + index)
                for index, version in enumerate(versions)
            ]
            await page.goto(f"{dashboards.url}/?job={job_id}")
            await expect(page.locator("#job-alerts")).to_contain_text(expected)
        await expect(page.locator("#jobs [data-key='2']")).to_contain_text("rolled back")


@run_in_loop
async def test_stale_warning_stays_in_view_on_a_narrow_screen(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs.append(create_job(3))
    async with open_page(dashboards.url) as page:
        await page.set_viewport_size({"width": 390, "height": 800})
        await page.locator("#replicas table").scroll_into_view_if_needed()
        dashboards.servers[1].close()
        await expect(page.get_by_text("not updating")).to_be_in_viewport()


@run_in_loop
async def test_members_outcomes_agree_with_the_banners(tmp_path):
    job = create_job(1)
    status, path = JobStatus(job, "no quorum", ["bank_0001"]), tmp_path / "report.html"
    write_report_page(path, status, [create_summary(1)], {}, create_report(job))
    async with open_page(path.as_uri()) as page:
        await page.locator("#member-filter").fill("missing")
        await expect(page.locator("#members td:first-child")).to_have_text(["bank_0001"])
        await expect(page.locator("#job-alerts a")).to_have_text(
            ["missing: bank_0001", "data findings: cents", f"excluded: member {MARKUP}"]
        )


@run_in_loop
async def test_refresh_keeps_the_focus_the_hover_and_a_click_in_progress(tmp_path):
    dashboards = Dashboards(tmp_path)
    jobs = create_daily_jobs()
    dashboards.jobs += jobs[:2]

    async def add_job():
        dashboards.jobs.append(jobs[len(dashboards.jobs)])
        await expect(page.locator("#jobs a")).to_have_count(len(dashboards.jobs))

    async with open_page(dashboards.url) as page:
        link = page.locator("#jobs a[href='?job=1']")
        await link.focus()
        await page.locator("#auc svg").first.hover(position={"x": 2, "y": 80})
        await add_job()
        await expect(link).to_be_focused()
        await expect(page.locator("#auc .legend")).to_contain_text("at version 21")

        await link.hover()
        await page.mouse.down()
        updated = page.locator("#updated")
        await expect(updated).not_to_have_text(await updated.text_content())
        await page.mouse.up()
        await expect(page.locator("#title")).to_contain_text("Job 1:")


@run_in_loop
async def test_report_file_is_self_contained_and_keeps_markup_as_text(tmp_path):
    status = ControlledSource(0, []).get_job_status(create_job(30))
    versions = [create_summary(version) for version in range(1, 31)]
    report = create_report(status.job, healthy_member_count=1000)
    write_report_page(tmp_path / "report.html", status, versions, {0: "no response"}, report)
    async with open_page((tmp_path / "report.html").as_uri()) as page:
        await check_content(page, 30)
        await expect(page.locator("#roles td")).to_have_text(
            ["1\u20135", "0", "2", "1", "full", "6\u201330", "1", "2", "2", "large groups only"]
        )
        await expect(page.locator("#job-alerts")).to_contain_text("reduced screening")
        await page.locator("#member-filter").fill("BANK_0999")
        await expect(page.locator("#members td")).to_have_text(
            ["bank_0999", "participated", "1,200 / 1,200,000", "25% / 12.5%", "3", "cd" * 6, ""]
        )


@run_in_loop
async def test_boosting_stage_is_marked_and_described(tmp_path):
    job, path = create_job(4), tmp_path / "report.html"
    versions = list(map(create_summary, range(1, 5)))
    versions[2:] = [replace(item, stage="boosting", rule_count=1234) for item in versions[2:]]
    gains = {"auc_gain": 0.01, "recall_gain": 0.1, "is_network_alone": False}
    boosting = BoostingOutcome(
        network_version=2, round_count=2, rule_count=1234, description="Rules gained.", **gains
    )
    report = replace(create_report(job), boosting=boosting)
    write_report_page(path, JobStatus(job), versions, {}, report)
    async with open_page(path.as_uri()) as page:
        await expect(page.locator("#tiles")).to_contain_text("Stageboosting1,234 rules")
        await expect(page.locator("#auc .marker")).to_have_count(1)
        await expect(page.locator("#auc svg[role=img]")).to_contain_text("boosting")
        await expect(page.locator("#lineage")).to_contain_text("BoostingRules gained.")


@run_in_loop
async def test_labels_of_close_markers_do_not_overlap(tmp_path):
    job, path = create_job(100), tmp_path / "report.html"
    versions = list(map(create_summary, range(1, 101)))  # The leader changes in version 6.
    versions[9:] = [replace(item, stage="boosting", rule_count=1) for item in versions[9:]]
    write_report_page(path, JobStatus(job), versions, {}, create_report(job))
    async with open_page(path.as_uri()) as page:
        chart = page.locator("#auc svg[role=img]")
        leader = await chart.get_by_text("leader 1").bounding_box()
        stage = await chart.get_by_text("boosting").bounding_box()
    assert stage["y"] >= leader["y"] + leader["height"]


@run_in_loop
async def test_screening_findings_are_listed_before_data_findings(tmp_path):
    job, path = create_job(4), tmp_path / "report.html"
    report = create_report(job)
    screened = next(member for member in report.members if member.screening_findings)
    members = [replace(screened, name="a", screening_findings=[]), replace(screened, name="b")]
    write_report_page(path, JobStatus(job), [], {}, replace(report, members=members))
    async with open_page(path.as_uri()) as page:
        await expect(page.locator("#members td:first-child")).to_have_text(["b", "a"])


@run_in_loop
async def test_auc_axis_shows_a_change_of_0_003(tmp_path):
    job, summary = create_job(8), create_summary(1)
    versions = [
        replace(summary, version=index + 1, metrics=replace(summary.metrics, auc=auc))
        for index, auc in enumerate([0.55, 0.8, 0.87, 0.89, 0.9, 0.903, 0.903, 0.9])
    ]
    write_report_page(tmp_path / "report.html", JobStatus(job), versions, {}, create_report(job))

    async def measure_last_step():
        points = (await page.locator("#auc path").get_attribute("d")).split("L")
        return float(points[-1].split(",")[1]) - float(points[-2].split(",")[1])

    async with open_page((tmp_path / "report.html").as_uri()) as page:
        assert await measure_last_step() > 15
        await page.locator("#full-auc-range").check()
        assert await measure_last_step() < 2


@run_in_loop
async def test_each_model_has_its_own_versions_and_promotion(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [create_job(3), create_job(3, job_id=2, model_name="mule")]
    dashboards.sources[1].promoted_version = 3
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#title")).to_contain_text("Job 2 of model mule")
        await expect(page.locator("#tiles")).to_contain_text("no version is promoted")
        await expect(page.locator("#tiles")).to_contain_text(
            f"{create_summary(13).metrics.auc:.4f}"
        )
        await expect(page.locator("#jobs").get_by_text("version 3 is promoted")).to_have_count(1)
        for name in "Job 1 of model default", "Job 2 of model mule":
            await expect(page.locator("#alerts")).to_contain_text(f"{name} is waiting")
        await expect(page.locator("#replicas [data-label='Version']")).to_have_text(
            ["default: 3mule: 3", "default: 3mule: 3", ""]
        )
        await page.locator("#models").get_by_role("link", name="job 1").click()
        await expect(page.locator("#tiles")).to_contain_text("version 3 is promoted")
        await expect(page.locator("#tiles")).to_contain_text(f"{create_summary(3).metrics.auc:.4f}")


@run_in_loop
async def test_members_are_named_and_found_by_their_findings(tmp_path):
    job, path = create_job(4), tmp_path / "report.html"
    *_, cents, screened = (report := create_report(job)).members
    members = [
        replace(cents, status="pending"),
        replace(screened, name="recovered", status="participated", detail=""),
    ]
    write_report_page(path, JobStatus(job), [], {}, replace(report, members=members))
    async with open_page(path.as_uri()) as page:
        await expect(page.locator("#job-alerts a")).to_have_text(
            ["data findings: cents", "screening findings: recovered"]
        )
        await page.locator("#member-filter").fill("excluded")
        await expect(page.locator("#members td:first-child")).to_have_text(["recovered"])
        await expect(page.locator("#members .badge.orange")).to_have_text(
            ["participated", "excluded in 4 versions"]
        )


@run_in_loop
async def test_queued_job_leaves_the_page_to_the_running_one(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [create_job(3), create_job(3, 2, 3, state="queued")]
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#title")).to_contain_text("Job 1:")
        await expect(page.locator("#models [data-label='Queue']")).to_have_text("job 2 queued")
        await page.locator("#models").get_by_role("link", name="job 2").click()
        await expect(page.locator("#job-alerts")).to_contain_text("queued behind job 1")
        await expect(page).to_have_title(f"Job 2: job {MARKUP} (queued) \u2013 fedauc")


@run_in_loop
async def test_model_row_names_a_refusal_and_the_version_of_its_auc(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [*create_daily_jobs()[:3], create_job(3, 4, model_name="W" * 64)]
    dashboards.sources[1].promoted_version = 20
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#models [data-key='default'] td")).to_have_text(
            [
                "default",
                "12",
                "30",
                f"20held-out AUC {create_summary(20).metrics.auc:.4f}",
                "job 3 finished",
                "not promoted",
                "0.8600version 30",
                "",
            ]
        )
        await page.set_viewport_size({"width": 1280, "height": 800})
        assert await page.locator("#models").evaluate("e => e.scrollWidth <= e.clientWidth")
        await page.set_viewport_size({"width": 390, "height": 300})
        assert await page.locator("#models").evaluate("e => e.scrollHeight <= e.clientHeight")


@run_in_loop
async def test_older_jobs_are_reachable_and_an_unused_default_model_is_hidden(tmp_path):
    dashboards = Dashboards(tmp_path)
    fields = {"state": "finished", "model_name": "mule"}
    dashboards.jobs += [create_job(id_, id_, id_ - 1, **fields) for id_ in range(1, 58)]
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#job-pages")).to_contain_text("jobs 8 to 57 of 57")
        await expect(page.locator("#models td:first-child")).to_have_text(["mule"])
        await page.get_by_role("link", name="Older jobs").click()
        await expect(page.locator("#jobs td:first-child")).to_have_text(list("7654321"))
        await expect(page.locator("#jobs td").first).to_be_in_viewport()
        await page.locator("#jobs [data-key='1'] a").click()
        await expect(page.locator("#title")).to_contain_text("Job 1 of")
        await expect(page.locator("#job-pages")).to_contain_text("jobs 1 to 7 of 57")
        await page.get_by_role("link", name="Newest jobs").click()
        await expect(page.locator("#job-pages")).to_contain_text("jobs 8 to 57 of 57")


@run_in_loop
async def test_tap_selects_a_point(tmp_path):
    job, path = create_job(9), tmp_path / "report.html"
    versions = list(map(create_summary, range(1, 10)))
    write_report_page(path, JobStatus(job), versions, {}, create_report(job))
    async with open_page(path.as_uri(), has_touch=True) as page:
        await page.locator("#auc svg").first.tap(position={"x": 2, "y": 80})
        await expect(page.locator("#auc .legend")).to_contain_text("at version 1")


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
@run_in_loop
async def test_banner_titles_have_the_contrast_of_wcag_aa(tmp_path, color_scheme):
    read_colors = """color => {
        const style = getComputedStyle(document.body.appendChild(createAlert(color, "title")));
        const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
        return [style.color, style.backgroundColor].map((value) => {
            context.fillStyle = value;
            context.fillRect(0, 0, 1, 1);
            return [...context.getImageData(0, 0, 1, 1).data.slice(0, 3)];
        });
    }"""
    job, path = create_job(1), tmp_path / "report.html"
    write_report_page(path, JobStatus(job), [], {}, create_report(job))
    async with open_page(path.as_uri(), color_scheme=color_scheme) as page:
        for color in "orange", "red", "green", "blue":
            values = np.array(await page.evaluate(read_colors, color)) / 255
            linear = np.where(values <= 0.04045, values / 12.92, ((values + 0.055) / 1.055) ** 2.4)
            darker, lighter = sorted(linear @ [0.2126, 0.7152, 0.0722] + 0.05)
            assert lighter / darker >= 4.5, color
