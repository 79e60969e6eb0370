"""`fedauc recover`"""

from pathlib import Path
from typing import Annotated

import typer

RISK = """\
This replica will vote and acknowledge at its next start without checking its disk against its \
peers. If the disk was wiped, restored from a copy or damaged, and the replicas that hold the \
missing entries stay down, committed versions and receipts are lost and their version numbers are \
reused. If this replica only restarted with its disk intact, nothing is lost."""


def recover_replica(
    directory: Annotated[Path, typer.Argument(help="The directory of a stopped replica.")],
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")] = False,
    discard_index: Annotated[
        int,
        typer.Option(
            "--discard-through",
            metavar="INDEX",
            min=0,
            show_default=False,
            help="Confirm that no copy survives of the log entries up to INDEX that this replica "
            "lacks. This command and `fedauc status` name the index.",
        ),
    ] = 0,
    first_discard_index: Annotated[
        int,
        typer.Option(
            "--discard-from",
            metavar="INDEX",
            min=0,
            show_default=False,
            help="With --discard-through: confirm that no copy survives of the unreadable entry "
            "INDEX, and discard the intact entries after it too. This command names the index.",
        ),
    ] = 0,
) -> None:
    """Declare a replica's disk intact when too few peers are left to confirm it. Can lose data.

    Use it only if every surviving replica runs, and `fedauc status` says that recovery is waiting.
    Choose a majority that includes the newest surviving log. In any order, stop, recover and start
    each of its replicas that `fedauc status` shows as recovering, even one that never restarted.
    """
    from fedauc.coordinator.verification import reject_nested_copy
    from fedauc.deployment.config import load_replica_config
    from fedauc.replication.override import override_recovery

    config = load_replica_config(directory)
    reject_nested_copy(config)
    print(RISK)
    if not yes:
        typer.confirm(f"Skip the recovery of replica {config.replica_id}?", abort=True)
    last_index, discarded_indexes, required_index, unreadable_index = override_recovery(
        config.log_directory,
        config.cluster_id,
        config.replica_id,
        len(config.replicas),
        discard_index,
        first_discard_index,
    )
    if discarded_indexes:
        print(f"Discarded log entries {discarded_indexes[0]} to {discarded_indexes[-1]}.")
    print(f"Replica {config.replica_id} will start once with its {last_index} log entries trusted.")
    if unreadable_index:
        print(
            f"Its entry {unreadable_index} is unreadable, and it will wait for a peer's copy. If "
            "none survives, confirm the loss of that entry and all later ones with "
            f"--discard-from {unreadable_index} --discard-through {required_index or last_index}."
        )
    if required_index:
        print(
            f"It knows of a newer log that ends at entry {required_index}, and will wait for a "
            "replica that holds it. If none survives, confirm the loss with "
            f"--discard-through {required_index}."
        )
