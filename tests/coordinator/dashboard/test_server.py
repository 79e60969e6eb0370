import asyncio
import base64
import gc
import ssl
from contextlib import closing
from http.client import HTTPSConnection

import aiohttp
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedauc.algorithms.comparison import Estimate
from fedauc.coordinator.dashboard import server
from fedauc.coordinator.dashboard.view import MAX_POINT_COUNT, View, select_versions
from fedauc.protocol.operator_messages import Promotion
from fedauc.timeouts import TIMEOUTS
from tests.coordinator.dashboard.support import PASSWORD, Dashboards, create_job, create_summary
from tests.support import wait_until_async
from tests.transport.support import close_after_test, issue_credentials, run_in_loop


def create_context(dashboards):
    return ssl.create_default_context(cafile=dashboards.configs[0].directory / "ca.pem")


async def send_request(dashboards, path, password=PASSWORD, method="GET"):
    token = base64.b64encode(f"viewer:{password}".encode()).decode()
    headers = {} if password is None else {"Authorization": f"Basic {token}"}
    async with aiohttp.ClientSession(headers=headers) as session:
        response = await session.request(
            method, dashboards.url + path, ssl=create_context(dashboards)
        )
        return response.status, await response.text()


async def fetch_view(dashboards, query=""):
    _, text = await send_request(dashboards, "/view" + query)
    return msgspec.json.decode(text, type=View)


@run_in_loop
async def test_only_the_health_endpoints_are_open(tmp_path):
    dashboards = Dashboards(tmp_path)
    for path in ("/", "/view", "/status", "/metrics"):
        for password, expected in [(None, 401), ("", 401), (PASSWORD + "é", 401), (PASSWORD, 200)]:
            assert (await send_request(dashboards, path, password))[0] == expected
    assert (await send_request(dashboards, "/view", method="POST"))[0] == 405
    assert (await send_request(dashboards, "/../key.pem"))[0] == 404
    assert await send_request(dashboards, "/readyz", None) == (200, "ready\n")
    source = dashboards.sources[1]
    for role, impairment in [("recovering", ""), ("follower", "its worker 0 has not started")]:
        source.role, source.impairment = role, impairment
        assert await send_request(dashboards, "/readyz", None) == (503, "unready\n")
    assert await send_request(dashboards, "/healthz", None) == (200, "alive\n")


@pytest.mark.parametrize(("name", "value"), [("commit_index", 2), ("role", "follower")])
@run_in_loop
async def test_follower_is_ready_only_with_the_entries_of_a_serving_leader(tmp_path, name, value):
    dashboards = Dashboards(tmp_path)
    setattr(dashboards.sources[0], name, value)
    assert await send_request(dashboards, "/readyz", None) == (503, "unready\n")
    assert "fedauc_ready 0.0" in (await send_request(dashboards, "/metrics"))[1]


@run_in_loop
async def test_empty_password_file_admits_nobody(tmp_path):
    dashboards = Dashboards(tmp_path)
    (dashboards.configs[1].directory / "dashboard-password").write_text("\n")
    assert (await send_request(dashboards, "/status", ""))[0] == 503


@run_in_loop
async def test_follower_shows_why_the_leader_waits_and_who_is_down(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [create_job(3), create_job(5, job_id=2, start_version=3)]
    view, older = await asyncio.gather(fetch_view(dashboards), fetch_view(dashboards, "?job=1"))
    roles = [replica.status and replica.status.log.role for replica in view.replicas]
    assert roles == ["leader", "follower", None]
    assert view.status.waiting_reason == "below the quorum"
    assert [point.version for point in view.points] == [4, 5]
    assert view.report.job.job_id == 2
    assert (older.newest.version, older.status.waiting_reason) == (3, "")


@run_in_loop
async def test_peer_with_another_password_is_shown_as_healthy(tmp_path):
    dashboards = Dashboards(tmp_path)
    (dashboards.configs[0].directory / "dashboard-password").write_text("a changed password")
    assert (await fetch_view(dashboards)).replicas[0].status.is_serving


@run_in_loop
async def test_view_reads_within_its_budget_and_each_version_once(tmp_path, monkeypatch):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs.append(create_job(20))
    monkeypatch.setattr(TIMEOUTS, "read_budget_seconds", 0)
    assert [point.version for point in (await fetch_view(dashboards)).points] == [20]
    monkeypatch.setattr(TIMEOUTS, "read_budget_seconds", 60)
    for _ in range(2):
        assert len((await fetch_view(dashboards)).points) == dashboards.sources[1].read_count == 20


def test_long_job_is_sampled_and_ends_at_its_newest_version():
    assert select_versions(create_job(7, start_version=7)) == []
    for count in (1, 512, 513, 1024, 20_000):
        versions = select_versions(create_job(7 + count, start_version=7))
        assert (versions[0], versions[-1]) == (8, 7 + count)
        assert min(count, MAX_POINT_COUNT // 2) <= len(set(versions)) <= MAX_POINT_COUNT + 1


@run_in_loop
async def test_metrics_parse_as_prometheus_text(tmp_path):
    dashboards = Dashboards(tmp_path)
    promotion = Promotion(False, "it is worse", 3, 0.9, Estimate(-0.01, 0.001, -0.012, -0.008))
    dashboards.jobs.append(create_job(9, promotion=promotion))
    dashboards.sources[1].promoted_version = 3
    _, text = await send_request(dashboards, "/metrics")
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert samples["fedauc_holdout_auc",] == create_summary(9).metrics.auc
    assert samples["fedauc_version",] == 9
    assert samples["fedauc_leader",] == samples["fedauc_job_promoted",] == 0
    assert samples["fedauc_job_auc_change",] == -0.01
    assert samples["fedauc_promoted_version",] == 3
    assert samples["fedauc_job_members", "participated"] == 4
    assert samples["fedauc_members_with_data_findings",] == 1
    assert samples["fedauc_job_state", "running"] == samples["fedauc_excluded_members",] == 1
    assert samples["fedauc_phase_seconds", "collect"] == 0.25


@run_in_loop
async def test_waiting_evaluation_sets_the_gauges_and_keeps_the_failure_of_a_job(tmp_path):
    dashboards = Dashboards(tmp_path)
    dashboards.jobs += [create_job(9, state="failed"), create_job(9, 2, 9, evaluated_version=9)]
    dashboards.sources[1].role = "leader"
    assert set((await send_request(dashboards, "/metrics"))[1].splitlines()) >= {
        "fedauc_job_waiting 1.0",
        "fedauc_missing_members 1.0",
        'fedauc_job_state{state="failed"} 1.0',
    }


@run_in_loop
async def test_renewed_certificate_is_served_without_a_restart(tmp_path):
    dashboards = Dashboards(tmp_path)
    await send_request(dashboards, "/healthz")
    renewed = issue_credentials(tmp_path / "1", dashboards.authority, "replica", "1")
    _, writer = await asyncio.open_connection(
        "127.0.0.1", dashboards.port, ssl=create_context(dashboards)
    )
    close_after_test(writer)
    assert int(writer.get_extra_info("peercert")["serialNumber"], 16) == renewed.identity.serial


@run_in_loop
async def test_idle_connections_are_evicted_and_finished_ones_released(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(TIMEOUTS, "dashboard_connection_seconds", 600)
    monkeypatch.setattr(TIMEOUTS, "eviction_age_seconds", 0.5)
    dashboards = Dashboards(tmp_path)
    context = create_context(dashboards)
    idle = [await asyncio.open_connection("127.0.0.1", dashboards.port, ssl=context) for _ in "01"]
    assert (await send_request(dashboards, "/healthz"))[0] == 200
    assert await idle[0][0].read() == b""
    for _, writer in idle:
        writer.close()
    await wait_until_async(lambda: not dashboards.servers[1]._listener._start_times)


@run_in_loop
async def test_compressed_body_is_refused_without_the_loop_of_consensus(tmp_path):
    dashboards = Dashboards(tmp_path)
    await send_request(dashboards, "/healthz")
    # This client blocks the replica's loop, so only another thread can answer it.
    client = HTTPSConnection(
        "127.0.0.1", dashboards.port, timeout=20, context=create_context(dashboards)
    )
    with closing(client):
        client.request(
            "GET", "/healthz", headers={"Content-Encoding": "gzip", "Content-Length": "510000"}
        )
        assert client.getresponse().status == 413


@run_in_loop
async def test_malformed_request_stays_out_of_the_log(tmp_path, caplog):
    dashboards = Dashboards(tmp_path)
    context = create_context(dashboards)
    reader, writer = await asyncio.open_connection("127.0.0.1", dashboards.port, ssl=context)
    close_after_test(writer).write(b"GET / HTTP/1.1\r\ninvalid \x01 header\r\n\r\n")
    assert b" 400 " in await reader.readline()
    assert "invalid" not in caplog.text


@run_in_loop
async def test_malformed_host_stays_out_of_the_log(tmp_path, caplog):
    dashboards = Dashboards(tmp_path)
    context = create_context(dashboards)
    _, writer = await asyncio.open_connection("127.0.0.1", dashboards.port, ssl=context)
    writer.write(b"GET http://xn--/ HTTP/1.1\r\nHost: x\r\n\r\n")
    await send_request(dashboards, "/healthz")
    writer.close()
    await wait_until_async(lambda: not len(dashboards.servers[1]._listener))
    gc.collect()
    assert "never retrieved" not in caplog.text
