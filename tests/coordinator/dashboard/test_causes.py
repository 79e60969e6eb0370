"""The pages say why a job was slow or failed, and which version is in use."""

import asyncio

from msgspec.structs import replace
from playwright.async_api import expect

from fedauc.coordinator.dashboard.report import write_report_page
from fedauc.deployment.config import load_replica_config
from fedauc.protocol.data_report import DataFinding
from fedauc.protocol.operator_messages import JobStatus
from tests.coordinator.dashboard.browser import open_page, requires_chromium
from tests.coordinator.dashboard.support import (
    MARKUP,
    Dashboards,
    create_job,
    create_outcome,
    create_report,
    create_summary,
)
from tests.coordinator.live_cluster import run_cluster
from tests.transport.support import run_in_loop

pytestmark = requires_chromium


@run_in_loop
async def test_slow_members_and_findings_are_found_among_10000_members(tmp_path):
    job, path = create_job(8, state="finished"), tmp_path / "report.html"
    members = [create_outcome(f"bank_{index:04}") for index in range(10_000)]
    members[9000:9003] = [replace(item, is_slow=True) for item in members[9000:9003]]
    for index in range(5000, 5158):
        finding = DataFinding(kind="scale", text=f"column {MARKUP if index % 2 else 'amount'}")
        members[index] = create_outcome(members[index].name, data_findings=[finding])
    times = {"phase_seconds": {"collect": 12.5, "sum": 1}, "waiting_rounds": [(1, 4.0), (8, 5.5)]}
    report = replace(create_report(job), members=members, **times)
    write_report_page(path, JobStatus(job), list(map(create_summary, range(1, 9))), {}, report)
    async with open_page(path.as_uri()) as page:
        names = page.locator("#members td:first-child")
        await expect(page.locator("#job-alerts")).to_contain_text("2 rounds waited 9.5 s")
        await expect(page.locator("#phases [data-key=collect]")).to_contain_text("12.5")
        await expect(page.locator("#gaps .legend")).to_contain_text("waiting round 5.500 s")
        await expect(page.locator("#members [data-key=bank_9000]")).to_contain_text("slow")
        await page.get_by_role("link", name="slow: bank_9000").click()
        await expect(names).to_have_text(["bank_9000", "bank_9001", "bank_9002"])
        await page.get_by_role("link", name="and 138 more").click()
        await expect(names).to_have_count(158)
        await page.locator("#member-filter").fill(MARKUP)
        await expect(names).to_have_count(79)
        assert await page.locator("img").count() == 0


@run_in_loop
async def test_unfinished_trial_is_marked_and_a_new_password_is_named(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [
        create_job(3, is_trial=True),
        create_job(3, 2, 3, state="queued", is_trial=True),
    ]
    async with open_page(dashboards.url) as page:
        await expect(page.locator("#state .badge")).to_have_text(["running", "trial"])
        await expect(page.locator("#jobs [data-label=Promotion]")).to_have_text(["trial"] * 2)
        (dashboards.configs[1].directory / "dashboard-password").write_text("another long password")
        await expect(page.locator("#stale")).to_contain_text("log in with the new password")


def test_offline_page_of_a_real_cluster_agrees_with_its_dashboard(tmp_path):
    async def check_page(url, *arguments):
        async with open_page(url, *arguments) as page:
            await expect(page.locator("#title")).to_have_text("Job 1: <b>daily")
            alert = page.locator("#job-alerts .green")
            await expect(alert).to_contain_text("admin promoted version 2 at")
            await expect(alert).to_contain_text(f"Its held-out AUC is {auc:.4f}.")
            await expect(alert).to_contain_text("The job's decision on version 5: ")
            await expect(page.locator("#members tbody tr")).to_have_count(8)
            await expect(page.locator("#phases [data-key=collect]")).to_be_visible()
            await expect(page.locator("#replicas tbody tr")).to_have_count(3)
            await expect(page.locator("#serving table")).to_be_visible(visible=bool(arguments))

    with run_cluster(tmp_path) as cluster:
        cluster.client.wait_for_job(cluster.submit_job(name="<b>daily", rounds=5).job_id)
        cluster.client.promote_version(2, force=True)
        auc, path = cluster.client.get_model(2).metrics.auc, tmp_path / "job.html"
        assert "seconds by phase" in cluster.run_command("job", "report", "--output", path).stdout
        asyncio.run(check_page(path.as_uri()))
        config = load_replica_config(cluster.directory / "replicas/0")
        url = f"https://127.0.0.1:{config.own_address.dashboard_port}"
        asyncio.run(check_page(url, config.read_dashboard_password().decode()))
        content = path.read_bytes()
        for arguments in [99, "--output", path], ["--output", tmp_path]:
            assert cluster.run_command("job", "report", *arguments).stderr.startswith("error: ")
        assert path.read_bytes() == content
