"""Checks a replica's log offline: every checksum, then the digest chain of its versions."""

from pathlib import Path

import msgspec

from fedauc.deployment.config import ReplicaConfig
from fedauc.replication.filesystem import StorageError
from fedauc.replication.offline import open_log_read_only
from fedauc.rounds.records import RecordError, decode_record
from fedauc.rounds.state import ReplicatedState


class Verification(msgspec.Struct, frozen=True):
    entry_count: int
    commit_index: int  # As last known to this replica. Later entries may be uncommitted.
    version: int  # The newest version up to `commit_index` whose chain is intact.
    digest: str
    problems: list[str]


def reject_nested_copy(config: ReplicaConfig) -> None:
    """`cp -a SOURCE DESTINATION` copies into a destination that exists, whose log stays old."""
    for path in sorted(config.directory.glob(f"*/{config.log_directory.name}")):
        if path.with_name(f"{config.role}.toml").exists():
            raise StorageError(
                f"{config.directory} contains another replica directory, {path.parent}, which a "
                "repeated `cp` may have put there and is then newer. Use that one, or move it away"
            )


def verify_log(log_directory: Path) -> Verification:
    log, state = open_log_read_only(log_directory), ReplicatedState()
    chain_problems: list[str] = []
    entry_count, version, digest = 0, state.version, state.digest
    for index, _, entry in log:
        entry_count += 1
        if chain_problems:
            continue  # The remaining checksums are still verified.
        if index != state.applied_index + 1:
            chain_problems.append(f"the digest chain is unverified after version {state.version}")
            continue
        try:
            state.apply_record(decode_record(entry), entry)
        except RecordError as error:
            chain_problems.append(str(error))
        if index <= log.commit_index:
            version, digest = state.version, state.digest
    problems = log.damage + chain_problems
    if log.metadata.has_lost_data:
        problems.append("this replica had lost its log, or part of it, and had not caught up")
    return Verification(entry_count, log.commit_index, version, digest.hex(), problems)
