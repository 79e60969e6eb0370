"""Damages stored bytes on any number of replicas, within the fault budget.

- Every entry keeps an intact copy on some replica.
- Damage after which a replica cannot know what it has promised counts as a lost disk, of which
  there is one at a time: both copies of the newest metadata, both headers of an entry that not
  every replica has committed, or a truncation after the stored commit index.
"""

from collections.abc import Callable
from random import Random

from fedauc.replication.contract import records
from fedauc.replication.storage import segments
from testing.deterministic.cluster import Cluster
from testing.deterministic.disk import Change, SimulatedDisk

Damage = list[tuple[str, Change | None]]  # By file name. None deletes the file.
Position = tuple[int, int]  # (index, term)

_SCRUB_SECONDS = 0.4
_SECTOR_SIZES = (64, 512, 512, 4096)  # Simulated entries are small, and so are some sectors.


def _draw_names(disk: SimulatedDisk, random: Random) -> list[str]:
    """Return one file, both files of a segment, or some metadata files. Prefer the newest."""
    first_indexes = segments.list_first_indexes(disk)
    first_index = first_indexes[-1] if random.random() < 0.4 else random.choice(first_indexes)
    pair = [records.get_segment_name(first_index), records.get_index_name(first_index)]
    metadata_names = random.sample(records.METADATA_NAMES, random.randint(1, 4))
    names = random.choice([pair[:1], pair[:1], pair[1:], pair, pair, metadata_names, []])
    return [name for name in names or [random.choice(disk.list_files())] if disk.get_size(name)]


def _draw_sector(disk: SimulatedDisk, name: str, random: Random) -> tuple[int, bytes]:
    sector_bytes = random.choice(_SECTOR_SIZES)
    offset = int(random.random() * len(disk.read(name))) // sector_bytes * sector_bytes
    return offset, disk.read(name, offset, sector_bytes)


def _flip_bit(disk: SimulatedDisk, name: str, random: Random) -> Damage:
    offset = random.randrange(len(disk.read(name)))
    return [(name, (offset, bytes([disk.read(name)[offset] ^ 1 << random.randrange(8)])))]


def _damage_sector(disk: SimulatedDisk, name: str, random: Random) -> Damage:
    offset, sector = _draw_sector(disk, name, random)
    return [(name, (offset, random.choice([bytes(len(sector)), random.randbytes(len(sector))])))]


def _misdirect_write(disk: SimulatedDisk, name: str, random: Random) -> Damage:
    """One sector's bytes are missing from their place, and have overwritten another sector."""
    offset, sector = _draw_sector(disk, name, random)
    target_name = random.choice([name, *_draw_names(disk, random)])
    target_offset, _ = _draw_sector(disk, target_name, random)
    written = sector[: len(disk.read(target_name, target_offset))]
    return [(name, (offset, bytes(len(sector)))), (target_name, (target_offset, written))]


def _truncate_file(disk: SimulatedDisk, name: str, random: Random) -> Damage:
    return [(name, (random.randrange(len(disk.read(name))), None))]


DAMAGE_KINDS: dict[str, Callable[[SimulatedDisk, str, Random], Damage]] = {
    "bit flip": _flip_bit,
    "sector damage": _damage_sector,
    "misdirected write": _misdirect_write,
    "truncated file": _truncate_file,
    "lost file": lambda disk, name, random: [(name, None)],
}


def _apply_damage(disk: SimulatedDisk, damage: Damage, is_cached: bool) -> None:
    for name, change in damage:
        if change is None:
            disk.lose_file(name)
        else:
            disk.damage_file(name, change, is_cached and change[1] is not None)


def _copy_with_damage(disk: SimulatedDisk, damage: Damage) -> SimulatedDisk:
    copy = SimulatedDisk({name: disk.read(name) for name in disk.list_files()})
    _apply_damage(copy, damage, is_cached=False)
    return copy


def _loses_metadata(disk: SimulatedDisk, damage: Damage) -> bool:
    if not any(name in records.METADATA_NAMES for name, _ in damage):
        return False
    return records.read_metadata(_copy_with_damage(disk, damage)) != records.read_metadata(disk)


def _inspect_entries(disk: SimulatedDisk, indexes: set[int]) -> dict[Position, bool]:
    """Return whether each entry with a header is intact, in the segments that hold `indexes`."""
    first_indexes = segments.list_first_indexes(disk)
    entries = {}
    for first_index in {max(item for item in first_indexes if item <= index) for index in indexes}:
        for record in segments.read_records(disk, first_index, None):
            if not record.is_gap:
                header = record.header
                is_intact = records.read_data(disk, first_index, record) is not None
                is_intact = is_intact and records.is_prefix_intact(disk, first_index, record)
                entries[header.entry_index, header.term] = is_intact
    return entries


class DamageInjector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._checker = cluster.checker
        # By damaged replica: the last index that a scrub must cover to find all damage.
        self._scrub_indexes: dict[int, int] = {}
        cluster.scheduler.call_later(_SCRUB_SECONDS, self._scrub_disks)

    def list_damaged_replicas(self) -> list[int]:
        lost_id = self._checker.lost_replica_id
        return sorted({*self._scrub_indexes, *([] if lost_id is None else [lost_id])})

    def scrub_all_disks(self) -> None:
        for replica_id in range(self._cluster.replica_count):
            self._scrub_indexes.setdefault(replica_id, 0)

    def can_lose_disk(self, replica_id: int) -> bool:
        lost_id = self._checker.lost_replica_id
        if lost_id not in (None, replica_id) or replica_id == self._checker.reserved_replica_id:
            return False
        return self._have_other_copies(replica_id, set().union(*self._checker.damaged_entries))

    def damage_disk(self, replica_id: int, kind: str, seed: int) -> None:
        """Apply the damage that `seed` selects, unless it exceeds the budget."""
        cluster, random = self._cluster, Random(seed)
        before = cluster.disks[replica_id].create_durable_view()
        names = _draw_names(before, random) if before.list_files() else []
        damage = [item for name in names for item in DAMAGE_KINDS[kind](before, name, random)]
        if not damage or replica_id == self._checker.reserved_replica_id:
            return
        after = _copy_with_damage(before, damage)
        indexes = {int(name[:16]) for name, _ in damage if name[:16].isdigit()}
        old_entries, new_entries = (_inspect_entries(disk, indexes) for disk in (before, after))
        forgotten = old_entries.keys() - new_entries.keys()
        damaged = {key for key in old_entries if not new_entries.get(key)}

        metadata = records.read_metadata(after)
        common_index = min(map(min, cluster.stored_indexes))
        is_lost = (
            metadata is None
            or _loses_metadata(before, damage)
            or _loses_metadata(cluster.disks[replica_id], damage)  # A restart reads the page cache.
            or any(index >= common_index for index, _ in forgotten)
            or (kind == "truncated file" and any(key[0] > metadata.commit_index for key in damaged))
            or not self._have_other_copies(replica_id, damaged)
        )
        if not is_lost:
            self._checker.damaged_entries[replica_id] |= damaged
        elif self.can_lose_disk(replica_id):
            self._checker.lost_replica_id = replica_id
        else:
            return
        _apply_damage(cluster.disks[replica_id], damage, is_cached=random.random() < 0.2)
        process = cluster.processes.get(replica_id)
        self._scrub_indexes[replica_id] = process.store.last_index if process else 0
        cluster.counts[kind] += 1
        cluster.counts["entry that lost both headers"] += len(forgotten)
        cluster.counts["damage while a majority is damaged"] += (
            2 * len(self._scrub_indexes) > cluster.replica_count
        )

    def _have_other_copies(self, replica_id: int, positions: set[Position]) -> bool:
        for peer_id, disk in enumerate(self._cluster.disks):
            if positions and peer_id not in (replica_id, self._checker.lost_replica_id):
                durable_index = self._cluster.stored_indexes[peer_id][0]
                entries = _inspect_entries(
                    disk.create_durable_view(), {key[0] for key in positions}
                )
                positions = {
                    key for key in positions if key[0] > durable_index or not entries.get(key)
                }
        return not positions

    def _scrub_disks(self) -> None:
        """Free a replica's part of the budget once it has recovered and a scrub finds nothing."""
        cluster = self._cluster
        cluster.scheduler.call_later(_SCRUB_SECONDS, self._scrub_disks)
        for replica_id in self.list_damaged_replicas():
            process = cluster.processes.get(replica_id)
            if (
                process is None
                or process.is_paused
                or replica_id == self._checker.reserved_replica_id
            ):
                continue
            if not process.scrub_log():
                continue
            store = process.store
            required_index = min(store.last_index, self._scrub_indexes.get(replica_id, 0))
            is_active = process.is_active and store.is_metadata_durable
            if is_active and store.durable_index >= required_index and not store.damaged_parts:
                self._scrub_indexes.pop(replica_id, None)
                self._checker.damaged_entries[replica_id].clear()
                if self._checker.lost_replica_id == replica_id:
                    self._checker.lost_replica_id = None
