"""A member's health endpoints need no password, so they reveal nothing about its rows."""

import asyncio
from collections.abc import Iterator, Sequence

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily

from fedauc.member.member import Member


class HealthServer:
    def __init__(self, members: Sequence[Member]) -> None:
        """`members` has one item for each model."""
        self._members = members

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
        for member in self._members:
            for name, description, value in _list_gauges(member):
                family = GaugeMetricFamily(f"fedauc_member_{name}", description, labels=["model"])
                families.setdefault(name, family).add_metric([member.config.model_name], value)
        yield from families.values()

    async def _get_health(self, request: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def _get_readiness(self, request: web.Request) -> web.Response:
        if all(map(_is_ready, self._members)):
            return web.Response(text="ready\n")
        return web.Response(status=503, text="not ready\n")

    async def _get_metrics(self, request: web.Request) -> web.Response:
        headers = {"Content-Type": CONTENT_TYPE_LATEST}
        return web.Response(body=generate_latest(self), headers=headers)


def _is_ready(member: Member) -> bool:
    return member.is_prepared and member.session.leader_id is not None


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
