"""Overwrites sectors of a stopped replica's log, and leaves intact copies on other replicas."""

import random
from pathlib import Path

from fedauc.replication.contract import records
from fedauc.replication.contract.filesystem import LocalFileSystem
from fedauc.replication.storage import segments

SECTOR_BYTES = 512
RECENT_ENTRY_COUNT = 32  # A new leader reads these entries for its score pool.
OLD_ENTRY_COUNT = 32
INTACT_COPY_COUNT = 2  # One of them may be on a disk that is lost before the repair.


def damage_log(
    log_directory: Path,
    replica_id: int,
    replica_count: int,
    shared_index: int,
    generator: random.Random,
) -> None:
    """Damage headers and data up to `shared_index`, one index sector and one metadata copy.

    Every replica must hold the entries up to `shared_index`. An entry's index determines which
    replicas keep their copy, so any number of replicas may be damaged, any number of times. If the
    newest entry loses its header and its index slot, the replica counts as a lost disk.
    """
    filesystem = LocalFileSystem(log_directory)
    indexes = range(1, shared_index + 1)
    selected = {*indexes[-RECENT_ENTRY_COUNT:], *generator.choices(indexes, k=OLD_ENTRY_COUNT)}

    def is_damage_allowed(index: int) -> bool:
        return (
            index <= shared_index and (replica_id - index // 2) % replica_count >= INTACT_COPY_COUNT
        )

    def overwrite_sector(name: str, offset: int) -> None:
        size = min(SECTOR_BYTES, (filesystem.get_size(name) or 0) - offset)
        filesystem.write(name, offset, [generator.choice([bytes(size), generator.randbytes(size)])])
        filesystem.sync(name)

    first_indexes = segments.list_first_indexes(filesystem)
    for first_index, next_index in zip(first_indexes, [*first_indexes[1:], None], strict=True):
        stored = segments.read_records(filesystem, first_index, next_index)
        for record in stored:
            if record.is_gap or record.header.entry_index not in selected:
                continue
            data_offset = generator.randrange(record.offset, record.end_offset)
            offset = generator.choice([record.offset, data_offset]) // SECTOR_BYTES * SECTOR_BYTES
            if all(
                is_damage_allowed(other.header.entry_index)
                for other in stored
                if other.offset < offset + SECTOR_BYTES and offset < other.end_offset
            ):
                overwrite_sector(records.get_segment_name(first_index), offset)
    overwrite_sector(records.get_index_name(generator.choice(first_indexes)), 0)
    overwrite_sector(generator.choice(records.METADATA_NAMES), 0)
