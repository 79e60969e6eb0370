"""`fedauc coordinator`."""

from pathlib import Path
from typing import Annotated

import typer


def run_coordinator(
    directory: Annotated[Path, typer.Argument(help="A replica directory from `fedauc init`.")],
) -> None:
    """Run one coordinator replica."""
    from fedauc.coordinator.heap import use_single_arena
    from fedauc.coordinator.workers.fork_server import MIN_COMPILING_WORKER_COUNT, ForkServer
    from fedauc.deployment.config import load_replica_config
    from fedauc.process import run_concurrently, run_service

    use_single_arena()
    config = load_replica_config(directory)
    fork_server = ForkServer(config)

    from fedauc.coordinator.replica import serve_generations
    from fedauc.trees.loading import load_kernels_later

    services = [serve_generations(config, fork_server)]
    if config.get_worker_count() >= MIN_COMPILING_WORKER_COUNT:
        services.append(load_kernels_later())  # Otherwise the first boosting round waits for them.
    run_service(run_concurrently(*services))
