"""`fedauc coordinator`."""

from pathlib import Path
from typing import Annotated

import typer


def run_coordinator(
    directory: Annotated[Path, typer.Argument(help="A replica directory from `fedauc init`.")],
) -> None:
    """Run one coordinator replica."""
    from fedauc.coordinator.fork_server import ForkServer
    from fedauc.deployment.config import load_replica_config
    from fedauc.process import run_service

    config = load_replica_config(directory)
    fork_server = ForkServer(config)

    from fedauc.coordinator.replica import serve_generations

    run_service(serve_generations(config, fork_server))
