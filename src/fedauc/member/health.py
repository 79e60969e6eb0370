"""A member's health endpoints need no password, so they reveal no cell value and no row count."""

import asyncio
from collections.abc import Iterator, Sequence

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily

from fedauc.member.drift import ALERTS, DriftMonitor, DriftReport
from fedauc.member.member import Member

_Sample = tuple[str, str, float, dict[str, str]]  # The name, description, value and labels.


class HealthServer:
    def __init__(self, monitors: Sequence[DriftMonitor]) -> None:
        """`monitors` has one item for each model."""
        self._monitors = monitors

    async def run(self, host: str, port: int) -> None:
        application = web.Application()
        application.router.add_get("/healthz", self._get_health)
        application.router.add_get("/readyz", self._get_readiness)
        application.router.add_get("/metrics", self._get_metrics)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
        await runner.setup()
        try:
            await web.TCPSite(runner, host, port).start()
            await asyncio.Event().wait()
        finally:
            await runner.cleanup()

    def collect(self) -> Iterator[GaugeMetricFamily]:
        families: dict[str, GaugeMetricFamily] = {}
        for monitor in self._monitors:
            samples: list[_Sample] = [(*gauge, {}) for gauge in _list_gauges(monitor.member)]
            for name, description, value, labels in [*samples, *_list_drifts(monitor.report)]:
                family = GaugeMetricFamily(name := f"fedauc_member_{name}", description)
                labels = {"model": monitor.member.config.model_name} | labels
                families.setdefault(name, family).add_sample(name, labels, value)
        yield from families.values()

    async def _get_health(self, request: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def _get_readiness(self, request: web.Request) -> web.Response:
        if all(_is_ready(monitor.member) for monitor in self._monitors):
            return web.Response(text="ready\n")
        return web.Response(status=503, text="not ready\n")

    async def _get_metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": CONTENT_TYPE_LATEST}
        return web.Response(body=generate_latest(self), headers=headers)


def _is_ready(member: Member) -> bool:
    return member.is_prepared and member.session.leader_id is not None


def _list_drifts(report: DriftReport) -> Iterator[_Sample]:
    counts = {finding.column: len(finding.locations) for finding in report.findings}
    for column, drift in report.column_drifts.items():
        labels = {"column": column}
        yield "column_drift", "The newest file's distance from the typical one.", drift, labels
        yield "column_drift_files", "Files in which it has drifted.", counts.get(column, 0), labels
    if report.alert_rate is not None and report.typical_alert_rate is not None:
        yield "alert_rate", "In the newest file, at the threshold for 1%.", report.alert_rate, {}
        yield "typical_alert_rate", "The median of the files.", report.typical_alert_rate, {}
        yield "alert_drift_files", "Files in which it has drifted.", counts.get(ALERTS, 0), {}


def _list_gauges(member: Member) -> list[tuple[str, str, float]]:
    session, expires_at = member.session, member.config.credentials.identity.expires_at
    job_id = session.assignment.job_id if session.assignment else 0
    served = member.replicas.served_model
    return [
        ("ready", "1 if it has examined its files and reaches a leader.", _is_ready(member)),
        ("connected_replicas", "Replicas to which it is connected.", len(member.connections)),
        ("job", "The ID of its running job, or 0.", job_id),
        ("declined", "1 if it cannot take part in that job.", session.has_declined(job_id)),
        ("version", "The newest version seen.", session.model.version if session.model else 0),
        ("served_version", "The version of model.safetensors, or 0.", served.version),
        ("candidate_version", "One that waits for approval, or 0.", served.candidate_version),
        ("certificate_expiry_timestamp_seconds", "Unix time.", expires_at),
    ]
