"""The versions whose shared scores a promotion compares with the held-out table."""

from fedauc.rounds.state.member_evidence import estimate_member_auc
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import VersionCommitted

SCORED_VERSION_COUNT = 4  # A job's last versions.


def list_scored_versions(record: VersionCommitted, reader: RecordReader) -> list[VersionCommitted]:
    """Return the versions from `record` backwards that have their job's usual count of scores.

    One member can void its group's weight in a round, and that group can hold a whole class.
    """
    first_version = reader.get_job(record.job_id).start_version + 1
    candidates = []
    for version in range(record.version, first_version - 1, -1)[:SCORED_VERSION_COUNT]:
        item = record if version == record.version else reader.read_version(version)[0]
        assert isinstance(item, VersionCommitted)
        if estimate := estimate_member_auc(item.snapshot.pool_entries):
            candidates.append((item, estimate[1]))
    max_count = max((count for _, count in candidates), default=0)
    return [item for item, count in candidates if 2 * count >= max_count]
