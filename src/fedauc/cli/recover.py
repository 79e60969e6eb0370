"""`fedauc recover`"""

from pathlib import Path
from typing import Annotated

import typer

EFFECT = """\
This replica will stop voting until `fedauc reconfigure` makes it a voter again. A forced \
generation starts from the newest sealed log. If the replicas that hold later entries stay down, \
those committed versions and receipts are lost, and their version numbers are reused. If a \
majority is sealed with intact disks, or the cluster has an archive, nothing is lost."""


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
    """Seal a replica's directory, so that `fedauc reconfigure --force` can use its log.

    Use it for a restore, or if `fedauc status` waits for replicas that cannot return. In any
    order, stop, recover and start every surviving replica. Then run `fedauc reconfigure --force`.
    """
    from fedauc.coordinator.storage.verification import reject_nested_copy
    from fedauc.deployment.config import load_replica_config
    from fedauc.replication.storage.seal import seal_log

    config = load_replica_config(directory)
    reject_nested_copy(config)
    print(EFFECT)
    if not yes:
        typer.confirm(f"Seal replica {config.replica_id}?", abort=True)
    last_index, discarded_indexes, required_index, unreadable_index = seal_log(
        config.log_directory,
        config.cluster_id,
        config.replica_id,
        len(config.replicas),
        discard_index,
        first_discard_index,
    )
    if discarded_indexes:
        print(f"Discarded log entries {discarded_indexes[0]} to {discarded_indexes[-1]}.")
    print(
        f"Sealed replica {config.replica_id} with its {last_index} log entries. Start it, and then "
        "run `fedauc reconfigure CONSORTIUM --force`."
    )
    if unreadable_index:
        print(
            f"Its entry {unreadable_index} is unreadable, and it will wait for a peer's copy. If "
            "none survives, confirm the loss of that entry and all later ones with "
            f"--discard-from {unreadable_index} --discard-through {required_index or last_index}."
        )
    if required_index:
        print(
            f"It knows of a newer log that ends at entry {required_index}, so seal and start a "
            "replica that holds it too. If none survives, confirm the loss with "
            f"--discard-through {required_index}."
        )
