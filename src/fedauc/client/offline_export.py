"""Reads a version from one replica's directory or from the archive, without a running cluster.

Both replay the log up to that version, so they check the same digest chain as a replica does.
"""

from collections.abc import Callable, Iterable
from pathlib import Path
from types import SimpleNamespace
from typing import cast

import msgspec

from fedauc.client.model_file import TrainedModel
from fedauc.data.threads import map_on_threads
from fedauc.deployment.archive_store import ArchiveStore
from fedauc.errors import FedaucError
from fedauc.protocol.stored_model import create_member_spec
from fedauc.replication.contract import archive
from fedauc.replication.contract.interface import ReplicatedLog
from fedauc.replication.storage.generation_entries import get_application_data
from fedauc.replication.storage.offline import open_log_read_only
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import decode_record
from fedauc.rounds.state.replicated_state import ClusterState, NotFoundError

ARCHIVE_REQUEST_COUNT = 16  # Concurrent ones.


def read_replica_model(directory: Path, version: int | None, model_name: str) -> TrainedModel:
    """`version=None` selects the version that this replica last knew as promoted.

    Entries beyond `commit_index` are not read, because a later leader can have replaced them.
    """
    log = open_log_read_only(directory / "log")
    entries = map(log.read_entry, range(1, log.commit_index + 1))
    try:
        return _read_model(entries, log.read_entry, version, model_name)
    except NotFoundError as error:
        raise NotFoundError(
            f"{directory}: {error}. Another replica or the archive may know of later commits"
        ) from error


def read_archived_model(url: str, version: int | None, model_name: str) -> TrainedModel:
    store = ArchiveStore(url)

    def read_entry(index: int) -> bytes:
        return get_application_data(archive.read_entry(store, index).data)

    indexes = range(1, store.find_listed_end() + 1)
    results = map_on_threads(read_entry, indexes, ARCHIVE_REQUEST_COUNT)
    return _read_model((entry for _, entry in results), read_entry, version, model_name)


def _read_model(
    entries: Iterable[bytes],
    read_entry: Callable[[int], bytes],
    version: int | None,
    model_name: str,
) -> TrainedModel:
    state = ClusterState()
    for entry in entries:
        state.apply_record(decode_record(entry), entry)
        if version and model_name in state.models and state.models[model_name].version == version:
            break
    model_state = state.get_model(model_name)
    if version is None and not (version := model_state.promoted_version):
        raise FedaucError("no version is promoted; name one with --version")
    log = cast(ReplicatedLog, SimpleNamespace(read_entry=read_entry))
    stored = RecordReader(log, model_state).read_model(version)
    stored = msgspec.structs.replace(stored, feature_spec=create_member_spec(stored.feature_spec))
    return TrainedModel(**msgspec.structs.asdict(stored))
