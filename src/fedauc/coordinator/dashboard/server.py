"""The HTTPS server on a replica's dashboard port.

- Every route is a GET and changes nothing.
- `/healthz` and `/readyz` are open and reveal one word. Every other route needs the dashboard
  password, by HTTP Basic authentication with any user name.
- TLS and HTTP run on an event loop of their own. Only an accepted request's handler, which reads
  the replica's state, runs on the loop of consensus. No request body is read or decompressed.
- It shares the process with consensus, so a connection serves one request, and connections are
  bounded in number, lifetime and rate.
"""

import asyncio
import base64
import contextlib
import hmac
import logging
import shutil
import socket

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from prometheus_client import CONTENT_TYPE_LATEST

from fedauc.coordinator.dashboard.collector import Collector, Source
from fedauc.coordinator.dashboard.metrics import ModelMetrics, ReplicaMetrics
from fedauc.coordinator.dashboard.page import render_page
from fedauc.coordinator.peers.connections import Peers
from fedauc.coordinator.peers.loop_thread import run_in_loop_thread
from fedauc.deployment.config import ReplicaConfig
from fedauc.errors import FedaucError
from fedauc.timeouts import TIMEOUTS
from fedauc.transport.listener import Listener, bind_socket

MAX_CONNECTION_COUNT = 64
CLOSE_CHECK_SECONDS = 1.0  # A connection counts at least this long, which bounds the rate.
MAX_JOB_TEXT_LENGTH = 20

OPEN_PATHS = ("/healthz", "/readyz")
RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "X-Frame-Options": "DENY",
}

logger = logging.getLogger(__name__)
# Anyone can send a malformed request, so it must not fill the log.
logger.addFilter(
    lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))
)


class Dashboard:
    """Starts listening when it is created, which must be inside the event loop."""

    def __init__(self, config: ReplicaConfig, source: Source, peers: Peers) -> None:
        self._config = config
        self._source = source
        self._collector = Collector(config, source, peers)
        self._page = render_page(None)
        self._routes = {
            "/": self._get_page,
            "/view": self._get_view,
            "/status": self._get_status,
            "/metrics": self._get_metrics,
            "/healthz": self._get_health,
            "/readyz": self._get_readiness,
        }
        self._replica_loop = asyncio.get_running_loop()
        self._socket = bind_socket(config.listen_host, config.own_address.dashboard_port)
        self._task = asyncio.create_task(run_in_loop_thread(self._serve_requests, "dashboard"))
        self._task.add_done_callback(lambda _: self._socket.close())

    def close(self) -> None:
        self._task.cancel()

    async def wait_closed(self) -> None:
        """Return once `close` has released the port."""
        await asyncio.wait([self._task])

    async def _serve_requests(self) -> None:
        asyncio.get_running_loop().set_exception_handler(_handle_loop_error)
        self._server = web.Server(
            self._handle_request,
            logger=logger,
            access_log=None,
            auto_decompress=False,
            lingering_time=0,
        )
        self._listener = Listener(self._socket, self._serve_socket, MAX_CONNECTION_COUNT)
        with contextlib.closing(self._listener):
            await asyncio.Event().wait()

    async def _serve_socket(self, client_socket: socket.socket, address: object) -> None:
        context = self._config.credentials.get_dashboard_context()
        transport = None
        try:
            async with asyncio.timeout(TIMEOUTS.dashboard_connection_seconds):
                with contextlib.suppress(OSError):
                    transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                        self._server, client_socket, ssl=context
                    )
                await asyncio.sleep(CLOSE_CHECK_SECONDS)
                while client_socket.fileno() >= 0:
                    await asyncio.sleep(CLOSE_CHECK_SECONDS)
        except TimeoutError:
            pass
        finally:
            if transport:
                transport.abort()

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        response: web.StreamResponse
        try:
            if request.path not in OPEN_PATHS and not self._is_authenticated(request):
                response = web.Response(status=401, text="the dashboard password is required\n")
                response.headers["WWW-Authenticate"] = 'Basic realm="fedauc", charset="UTF-8"'
            elif request.path not in self._routes:
                response = web.Response(status=404, text="not found\n")
            elif request.method not in ("GET", "HEAD"):
                response = web.Response(status=405, text="the dashboard is read-only\n")
                response.headers["Allow"] = "GET, HEAD"
            elif request.body_exists:
                response = web.Response(status=413, text="a request must have no body\n")
            else:
                handler = self._routes[request.path](request)
                future = asyncio.run_coroutine_threadsafe(handler, self._replica_loop)
                response = await asyncio.wrap_future(future)
        except FedaucError as error:
            response = web.Response(status=503, text=f"{error}\n")
        response.headers.update(RESPONSE_HEADERS)
        response.force_close()
        return response

    def _is_authenticated(self, request: web.BaseRequest) -> bool:
        scheme, _, encoded = request.headers.get("Authorization", "").partition(" ")
        try:
            _, _, password = base64.b64decode(encoded).partition(b":")
        except ValueError:
            return False
        expected = self._config.read_dashboard_password()
        return scheme.lower() == "basic" and hmac.compare_digest(password, expected)

    async def _get_page(self, request: web.BaseRequest) -> web.Response:
        return web.Response(text=self._page, content_type="text/html")

    async def _get_view(self, request: web.BaseRequest) -> web.Response:
        requested_job = request.query.get("job", "")[:MAX_JOB_TEXT_LENGTH] or None
        last_job = request.query.get("last", "")[:MAX_JOB_TEXT_LENGTH]
        last_job_id = int(last_job) if last_job.isdecimal() else 0
        view = await self._collector.collect_view(requested_job, last_job_id or None)
        return _create_json_response(view)

    async def _get_status(self, request: web.BaseRequest) -> web.Response:
        return _create_json_response(self._collector.get_local_status())

    async def _get_metrics(self, request: web.BaseRequest) -> web.Response:
        is_ready = await self._collector.check_readiness()
        status = self._collector.get_local_status()
        models = [
            ModelMetrics(
                model,
                self._collector.get_summary(model.summary.name, version)
                if (version := model.summary.version)
                else None,
                await self._collector.read_report(model.job.job.job_id) if model.job else None,
            )
            for model in status.models
        ]
        metrics = ReplicaMetrics(
            status.replica,
            models,
            self._config.credentials.identity.expires_at,
            shutil.disk_usage(self._config.log_directory).free,
            is_ready,
            self._config.get_generation(),
        )
        return web.Response(
            body=metrics.encode_text(), headers={"Content-Type": CONTENT_TYPE_LATEST}
        )

    async def _get_health(self, request: web.BaseRequest) -> web.Response:
        return web.Response(text="alive\n")

    async def _get_readiness(self, request: web.BaseRequest) -> web.Response:
        if await self._collector.check_readiness():
            return web.Response(text="ready\n")
        return web.Response(status=503, text="unready\n")


def _create_json_response(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
    """aiohttp logs a handler's errors itself, but leaves that of a malformed URL to the loop."""
    if not isinstance(context.get("exception"), ValueError):
        loop.default_exception_handler(context)
