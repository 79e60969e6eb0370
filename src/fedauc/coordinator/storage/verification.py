"""Checks a replica's log offline: every checksum, then the digest chain of its versions."""

from pathlib import Path

import msgspec

from fedauc.deployment.config import ReplicaConfig
from fedauc.pki.identity import DEFAULT_MODEL
from fedauc.replication.contract.filesystem import StorageError
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.rounds.state.records import RecordError, decode_record
from fedauc.rounds.state.replicated_state import ClusterState


class Verification(msgspec.Struct, frozen=True):
    entry_count: int
    commit_index: int  # As last known to this replica. Later entries may be uncommitted.
    version: int  # The newest version up to `commit_index` whose chain is intact.
    digest: str
    problems: list[str]
    other_models: dict[
        str, tuple[int, str]
    ] = {}  # `version` and `digest` describe the default one.


def reject_nested_copy(config: ReplicaConfig) -> None:
    """`cp -a SOURCE DESTINATION` copies into a destination that exists, whose log stays old."""
    for path in sorted(config.directory.glob(f"*/{config.log_directory.name}")):
        if path.with_name(f"{config.role}.toml").exists():
            raise StorageError(
                f"{config.directory} contains another replica directory, {path.parent}, which a "
                "repeated `cp` may have put there and is then newer. Use that one, or move it away"
            )


def verify_log(log_directory: Path) -> Verification:
    log, state = open_log_read_only(log_directory), ClusterState()
    chain_problems: list[str] = []
    entry_count, chains = 0, _describe_chains(state)
    for index, _, entry in log:
        entry_count += 1
        if chain_problems:
            continue  # The remaining checksums are still verified.
        if index != state.applied_index + 1:
            version = state.get_model().version
            chain_problems.append(f"the digest chain is unverified after version {version}")
            continue
        try:
            state.apply_record(decode_record(entry), entry)
        except RecordError as error:
            chain_problems.append(str(error))
        if index <= log.commit_index:
            chains = _describe_chains(state)
    problems = log.damage + chain_problems
    if log.metadata.has_lost_data:
        problems.append("this replica had lost its log, or part of it, and had not caught up")
    version, digest = chains.pop(DEFAULT_MODEL)
    return Verification(entry_count, log.commit_index, version, digest, problems, chains)


def _describe_chains(state: ClusterState) -> dict[str, tuple[int, str]]:
    return {name: (model.version, model.digest.hex()) for name, model in state.models.items()}
