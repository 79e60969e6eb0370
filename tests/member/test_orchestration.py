"""A member process with read-only credentials, health endpoints and `HTTPS_PROXY`."""

import asyncio
import os
import socket
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from datetime import timedelta
from http.client import HTTPConnection

import pytest
from msgspec.structs import replace

from fedauc.deployment.applicants import Applicant
from fedauc.deployment.config import ReplicaAddress, load_member_config, save_config
from fedauc.deployment.provisioning import create_deployment, enroll_applicants
from fedauc.simulation.cluster.local_cluster import reserve_port
from testing.s3_server import ENVIRONMENT
from tests.coordinator.live_cluster import run_cluster
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("orchestration")) as cluster:
        yield cluster


def enroll_bank(cluster, name, **settings):
    enroll_applicants(cluster.directory, [Applicant("member", name)], timedelta(days=20))
    data_path = min((cluster.directory.parent / "data" / "members").iterdir())
    config = load_member_config(cluster.directory / "members" / name)
    save_config(replace(config, data=str(data_path), **settings))
    return load_member_config(config.directory)


def fetch_page(port, path):
    with suppress(ConnectionError), closing(HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    return None, ""


def test_member_writes_only_to_its_state_directory_and_reports_its_health(cluster, tmp_path):
    with ExitStack() as stack:
        port, state_directory = reserve_port(stack), tmp_path / "state"
        config = enroll_bank(cluster, "bank", state_path=str(state_directory), health_port=port)
        files = {path: path.read_bytes() for path in config.directory.iterdir()}
        command = [sys.executable, "-m", "fedauc", "member", config.directory]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: fetch_page(port, "/readyz") == (200, "ready\n"))
        wait_until(lambda: any(member.renewal for member in cluster.client.list_members()))
        job = cluster.submit_job(rounds=100_000)
        sample = f'fedauc_member_job{{model="default"}} {job.job_id}.0'
        wait_until(lambda: sample in fetch_page(port, "/metrics")[1])
        for name in "consent.toml", "renewed-certificate.pem":
            wait_until((state_directory / name).exists)
        cluster.wait_for_versions(1)
        cluster.client.promote_version(
            cluster.client.cancel_job(job.job_id).last_version, force=True
        )
        wait_until((state_directory / "model.safetensors").exists)
        assert cluster.run_command("reconfigure", cluster.directory, "--yes").returncode == 0
        wait_until((state_directory / "generation.json").exists)
        assert cluster.run_command("revoke", cluster.directory, "bank").returncode == 0
        wait_until(lambda: fetch_page(port, "/readyz")[0] == 503)
        assert fetch_page(port, "/healthz") == (200, "alive\n")
    assert files == {path: path.read_bytes() for path in config.directory.iterdir()}


def test_new_state_directory_does_not_discard_the_consent(cluster, tmp_path):
    config = enroll_bank(cluster, "moved_bank", state_path=str(tmp_path))
    (config.directory / "consent.toml").write_text('label = "label"\n')
    result = cluster.run_command("member", config.directory)
    assert result.returncode == 1 and f"to {tmp_path / 'consent.toml'}" in result.stderr


def test_member_deletes_unlisted_caches_and_exits_while_its_store_stalls(tmp_path):
    with ExitStack() as stack:
        ports = [reserve_port(stack) for _ in range(3)]
        create_deployment(tmp_path, [ReplicaAddress("127.0.0.1", *ports)])
        enroll_applicants(tmp_path, [Applicant("member", "bank")])
        directory = tmp_path / "members" / "bank"
        store = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        store.settimeout(120)
        url = f"s3://lake/a?endpoint=http://127.0.0.1:{store.getsockname()[1]}&region=us-east-1"
        with (directory / "member.toml").open("a") as file:
            file.write(f'[models.listed]\ndata = "{url}"\n')
        paths = [
            directory / name / "cache/0.partition" for name in ("", "models/a", "models/listed")
        ]
        for path in paths:
            path.parent.mkdir(parents=True)
            path.touch()
        command = [sys.executable, "-m", "fedauc", "member", directory]
        process = stack.enter_context(subprocess.Popen(command, env=os.environ | ENVIRONMENT))
        stack.callback(process.kill)
        stack.enter_context(store.accept()[0])
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(50)  # The request's timeout is longer.
        assert process.returncode == 0
        assert [path.exists() for path in paths] == [False, False, True]


def test_member_dials_through_the_proxy_of_its_environment(tmp_path):
    """Only the proxy sees the host name, and it refuses the tunnel."""
    create_deployment(tmp_path, [ReplicaAddress("replica.invalid", 1, 2, 3)])
    enroll_applicants(tmp_path, [Applicant("member", "bank")])

    async def receive_request():
        async def read_request(reader, writer):
            with closing(writer):
                requests.put_nowait(await reader.readuntil(b"\r\n\r\n"))

        requests = asyncio.Queue()
        async with await asyncio.start_server(read_request, "127.0.0.1") as server:
            proxy = f"http://user:secret@127.0.0.1:{server.sockets[0].getsockname()[1]}"
            environment = os.environ | {"https_proxy": proxy, "no_proxy": ""}
            arguments = "member", tmp_path / "members" / "bank", "--data", tmp_path / "data"
            with subprocess.Popen(
                [sys.executable, "-m", "fedauc", *arguments], env=environment
            ) as process:
                try:
                    return await asyncio.wait_for(requests.get(), 120)
                finally:
                    process.kill()

    request = asyncio.run(receive_request())
    assert request.startswith(b"CONNECT replica.invalid:1 ") and b"dXNlcjpzZWNyZXQ=" in request
