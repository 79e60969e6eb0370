"""`fedauc verify`."""

from pathlib import Path
from typing import Annotated

import typer

from fedauc.cli.options import JsonOutput, print_json


def verify_directory(
    directory: Annotated[Path, typer.Argument(help="A replica directory, or a backup of one.")],
    is_json_output: JsonOutput = False,
) -> None:
    """Check a log's checksums and digest chain offline. Exits with 1 if it is damaged."""
    from fedauc.coordinator.storage.verification import reject_nested_copy, verify_log
    from fedauc.deployment.config import load_replica_config

    config = load_replica_config(directory)
    reject_nested_copy(config)
    result = verify_log(config.log_directory)
    if is_json_output:
        print_json(result)
    else:
        for problem in result.problems:
            print(f"damaged: {problem}")
        print(
            f"{result.entry_count} entries are intact; {result.commit_index} are known to be "
            f"committed, up to version {result.version} with digest {result.digest}"
        )
        for name, (version, digest) in result.other_models.items():
            print(f"model {name}: up to version {version} with digest {digest}")
    raise typer.Exit(1 if result.problems else 0)
