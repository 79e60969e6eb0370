"""An HTTP proxy on loopback that records, delays and fails the requests to an S3 server."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple


class Exchange(NamedTuple):
    method: str
    target: str
    status: int
    body: bytes  # Of the response.

    @property
    def is_listing(self) -> bool:
        return "list-type=2" in self.target

    @property
    def is_download(self) -> bool:
        return self.method == "GET" and not self.is_listing


@dataclass
class S3Proxy:
    endpoint: str = ""
    delay_seconds: float = 0
    change_response: Callable[[Exchange], Exchange] = lambda exchange: exchange
    exchanges: list[Exchange] = field(default_factory=list)


class _Server(ThreadingHTTPServer):
    request_queue_size = 128


@contextmanager
def run_s3_proxy(server_endpoint: str) -> Iterator[S3Proxy]:
    proxy = S3Proxy()

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def forward_request(self) -> None:
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            time.sleep(proxy.delay_seconds)
            with closing(HTTPConnection(server_endpoint.removeprefix("http://"))) as connection:
                # The signature covers the header `Host`, so that is forwarded too.
                connection.request(self.command, self.path, content, dict(self.headers))
                response = connection.getresponse()
                exchange = Exchange(self.command, self.path, response.status, response.read())
            proxy.exchanges.append(exchange := proxy.change_response(exchange))
            headers = {name.lower(): value for name, value in response.getheaders()}
            headers.pop("transfer-encoding", None)
            if self.command != "HEAD":
                headers["content-length"] = str(len(exchange.body))
            self.send_response_only(exchange.status)
            for item in headers.items():
                self.send_header(*item)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else exchange.body)

        do_GET = do_HEAD = do_PUT = do_POST = forward_request

    with _Server(("127.0.0.1", 0), Handler) as server:
        proxy.endpoint = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield proxy
        finally:
            server.shutdown()
