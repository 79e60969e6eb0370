import shutil
from contextlib import asynccontextmanager

import pytest
from playwright.async_api import async_playwright, expect

from fedauc.coordinator.dashboard.report import write_report_page
from tests.coordinator.dashboard.support import (
    MARKUP,
    PASSWORD,
    ControlledSource,
    Dashboards,
    create_job,
    create_summary,
)
from tests.transport.support import run_in_loop

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=30_000)


@asynccontextmanager
async def open_page(url):
    """Fail if the page raises an error, violates its policy or requests anything outside `url`."""
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page(
            ignore_https_errors=True, http_credentials={"username": "any", "password": PASSWORD}
        )
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        await page.goto(url)
        yield page
        await browser.close()
    assert [error for error in errors if "ERR_CONNECTION" not in error] == []
    assert all(requested.startswith(url) for requested in urls)


async def check_content(page, version):
    await expect(page.locator("#title")).to_have_text(f"Job 1: job {MARKUP}")
    await expect(page.locator("#tiles")).to_contain_text(
        f"{create_summary(version).metrics.auc:.4f}"
    )
    await expect(page.locator("#screened td").first).to_have_text(f"member {MARKUP}")
    await expect(page.locator("#screened td").last).to_have_text(f"reason {MARKUP}")
    await expect(page.locator("#jobs")).to_contain_text(f"job {MARKUP}")
    await expect(page.locator("#alerts")).to_contain_text(f"Missing: missing {MARKUP}")
    await expect(page.locator("#alerts")).to_contain_text(f"{MARKUP}: {MARKUP}")
    await expect(page.locator("#charts svg")).to_have_count(6)
    assert await page.locator("img").count() == 0
    assert await page.evaluate("window.isInjected") is None


@run_in_loop
async def test_live_page_follows_the_job_and_keeps_markup_as_text(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.silent_socket.close()
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#title")).to_have_text("No job yet")
        await expect(page.locator("#replicas .badge")).to_have_text(
            ["leader", "follower", "unreachable"]
        )
        for version in (1, 30):
            dashboards.jobs[:] = [create_job(version)]
            await check_content(page, version)
        dashboards.servers[1].close()
        await expect(page.locator("#alerts")).to_contain_text("not updating")


@run_in_loop
async def test_report_file_is_self_contained_and_keeps_markup_as_text(tmp_path):
    status = ControlledSource(0, []).get_job_status(create_job(30))
    versions = [create_summary(version) for version in range(1, 31)]
    write_report_page(tmp_path / "dashboard.html", status, versions, ["no response"])
    async with open_page((tmp_path / "dashboard.html").as_uri()) as page:
        await check_content(page, 30)
        await page.locator("#auc svg").hover(position={"x": 2, "y": 50})
        await expect(page.locator("#auc .legend")).to_have_text(
            f"AUC {versions[0].metrics.auc:.4f}at version 1"
        )
