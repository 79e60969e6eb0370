"""An HTTP proxy on loopback that records, delays and fails the requests to an S3 server."""

import re
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple


class Request(NamedTuple):
    method: str
    target: str
    headers: dict[str, str]  # The names are in lower case.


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
    # A status and an error code in place of None keep the request from the server.
    refuse_request: Callable[[Request], tuple[int, str] | None] = lambda request: None
    change_headers: Callable[[dict[str, str]], dict[str, str]] = lambda headers: headers
    change_response: Callable[[Exchange], Exchange] = lambda exchange: exchange
    exchanges: list[Exchange] = field(default_factory=list)


class _Server(ThreadingHTTPServer):
    request_queue_size = 128


@contextmanager
def run_s3_proxy(server_endpoint: str, tls: ssl.SSLContext | None = None) -> Iterator[S3Proxy]:
    proxy = S3Proxy()

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def read_content(self) -> bytes:
            if self.headers.get("Transfer-Encoding") != "chunked":
                return self.rfile.read(int(self.headers.get("Content-Length", 0)))
            del self.headers["Transfer-Encoding"]
            parts = []
            while size := int(self.rfile.readline(), 16):
                parts.append(self.rfile.read(size + 2)[:-2])
            self.rfile.readline()
            return b"".join(parts)

        def forward_request(self) -> None:
            content = self.read_content()
            headers = {name.lower(): value for name, value in self.headers.items()}
            time.sleep(proxy.delay_seconds)
            if refusal := proxy.refuse_request(Request(self.command, self.path, headers)):
                body = f"<Error><Code>{refusal[1]}</Code><Message>refused</Message></Error>"
                exchange, headers = Exchange(self.command, self.path, refusal[0], body.encode()), {}
            else:
                with closing(HTTPConnection(server_endpoint.removeprefix("http://"))) as connection:
                    # The signature covers the header `Host`, so that is forwarded too.
                    target = re.sub("^http://[^/]*", "", self.path)  # As `HTTP_PROXY` gets it.
                    connection.request(self.command, target, content, headers)
                    response = connection.getresponse()
                    exchange = Exchange(self.command, self.path, response.status, response.read())
                headers = {name.lower(): value for name, value in response.getheaders()}
            proxy.exchanges.append(exchange := proxy.change_response(exchange))
            headers = proxy.change_headers(headers)
            headers.pop("transfer-encoding", None)
            if self.command != "HEAD" or refusal:
                headers["content-length"] = str(len(exchange.body))
            self.send_response_only(exchange.status)
            for item in headers.items():
                self.send_header(*item)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else exchange.body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    with _Server(("127.0.0.1", 0), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        proxy.endpoint = f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield proxy
        finally:
            server.shutdown()
