"""A SeaweedFS process that serves S3 on loopback, for tests and benchmarks of the archive."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch

from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError
from fedauc.simulation.cluster.local_cluster import reserve_port

PROGRAM = shutil.which("weed")
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test-access-key",
    "AWS_SECRET_ACCESS_KEY": "test-secret-key",
    "AWS_EC2_METADATA_DISABLED": "true",
}
START_TIMEOUT_SECONDS = 180


@contextmanager
def run_s3_server(directory: Path) -> Iterator[str]:
    """Yield an archive URL with the field `{prefix}`, while `os.environ` has the credentials."""
    assert PROGRAM, "SeaweedFS's `weed` must be on PATH"
    credentials = {
        "accessKey": ENVIRONMENT["AWS_ACCESS_KEY_ID"],
        "secretKey": ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
    }
    # An administrator's first write creates the bucket.
    identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with ExitStack() as stack:
        ports = {
            f"{service}.port{suffix}": reserve_port(stack)
            for service in ("master", "volume", "filer", "s3")
            for suffix in ("", ".grpc")
        }
        options = ports | {
            "dir": directory,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 64,
            "volume.max": 100,
            "volume.minFreeSpace": 0,
            "filer.localSocket": "filer.sock",
            "s3": "true",
            "s3.config": "s3.json",
            "s3.localSocket": "s3.sock",
            "s3.port.iceberg": 0,
        }
        command = [PROGRAM, "server", *(f"-{key}={value}" for key, value in options.items())]
        log_file = stack.enter_context((directory / "server.log").open("w"))
        process = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
        stack.enter_context(process)
        stack.callback(process.kill)
        stack.enter_context(patch.dict(os.environ, ENVIRONMENT))
        endpoint = f"http://127.0.0.1:{ports['s3.port']}"
        url = f"s3://archive/{{prefix}}?endpoint={endpoint}&region=us-east-1"
        _wait_for_writes(process, url.format(prefix="readiness"))
        yield url


def _wait_for_writes(process: "subprocess.Popen[bytes]", url: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            ArchiveStore(url).initialize("readiness")
            return
        except ArchiveStoreError:
            if process.poll() is not None or time.monotonic() > deadline:
                raise
            time.sleep(0.1)
