"""`fedauc worker`."""

from pathlib import Path
from typing import Annotated

import typer


def run_worker_host(
    directory: Annotated[
        Path, typer.Argument(help="A worker directory from `fedauc enroll --role worker`.")
    ],
) -> None:
    """Run a worker host, which serves a share of one replica's members."""
    from fedauc.coordinator.workers.fork_server import ForkServer
    from fedauc.deployment.config import load_worker_host_config
    from fedauc.process import run_service

    config = load_worker_host_config(directory)
    fork_server = ForkServer(config)

    from fedauc.coordinator.workers.worker_host import serve_replica

    run_service(serve_replica(config, fork_server))
