"""`fedauc init`"""

from pathlib import Path
from typing import Annotated

import typer


def init_deployment(
    directory: Annotated[Path, typer.Argument(help="The deployment directory to create.")],
    replica: Annotated[
        list[str],
        typer.Option(
            metavar="HOST[:PORT]",
            help="Once per replica; five are recommended. Members use PORT (default 7400), "
            "replicas and operators PORT+1, and the dashboard PORT+2. "
            "HOST:PORT:PORT:PORT sets each.",
        ),
    ],
) -> None:
    """Create the certificate authority, the first operator and a directory for each replica."""
    from fedauc.deployment.arguments import parse_replica_address
    from fedauc.deployment.provisioning import create_deployment
    from fedauc.proxy_variables import is_loopback_host

    addresses = [parse_replica_address(text) for text in replica]
    hosts = {address.host for address in addresses if not is_loopback_host(address.host)}
    create_deployment(directory, addresses, requires_archive_choice=len(hosts) > 1)
    print(f"{directory / 'operator'}: holds the authority's key; keep it private and back it up")
    for replica_id, address in enumerate(addresses):
        print(f"{directory / 'replicas' / str(replica_id)}: move it to {address.host}")
    if len(hosts) > 1:
        print(f"before the first job, run `fedauc reconfigure {directory} --archive URL`")
