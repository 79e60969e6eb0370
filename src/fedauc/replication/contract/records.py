"""The on-disk format. Every stored byte is covered by a checksum.

metadata, metadata.1 to .3  term, crash vector and flags; written to the two pairs in turn
<first index>.segment       records: two copies of the header, then the entry's data
<first index>.index         one slot per record, with its header and offset
"""

import struct
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_digest, xxh3_128_digest

from fedauc.replication.contract.filesystem import DIRECTORY, FileSystem, StorageError
from fedauc.replication.contract.generation import INITIAL_DIGEST
from fedauc.replication.contract.tombstone import (
    create_tombstone,
    is_tombstone,
    parse_tombstone,
    strip_remainder,
)

FORMAT_VERSION = 4
METADATA_NAMES = ("metadata", "metadata.1", "metadata.2", "metadata.3")

_CHECKSUM_BYTES = 8
_HEADER = struct.Struct("<QQQQI16s16s")
_LINK = struct.Struct("<QQ")
_HEADER_COPY_BYTES = _HEADER.size + _CHECKSUM_BYTES
RECORD_PREFIX_BYTES = 2 * _HEADER_COPY_BYTES
_INDEX_SLOT = struct.Struct(_HEADER.format + "Q")
INDEX_SLOT_BYTES = _INDEX_SLOT.size + _CHECKSUM_BYTES
_SYNCED_SLOT_SEED = 1
_UNKNOWN_OFFSET = -1

# (start count, random number). The random number separates two starts from the same disk state.
Incarnation = tuple[int, int]
Position = tuple[int, int]  # (term, index)


class GenerationStart(NamedTuple):
    """The entries from `record_index` up to the next start are of this generation."""

    record_index: int = 0
    number: int = 0
    digest: str = INITIAL_DIGEST
    history_id: str = ""


class Metadata(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    cluster_id: str
    replica_id: int
    # The crash vector, by replica ID. Messages share it, so it is replaced and never changed.
    incarnations: dict[int, Incarnation]
    sequence_number: int = 0  # The intact copy with the highest number is current.
    term: int = 0
    commit_index: int = 0  # A lower bound; entries up to it are durable here.
    commit_term: int = 0  # Of the entry at `commit_index`. Formats 1 and 2 did not store it.
    has_lost_data: bool = False  # Set from a detected loss until recovery completes.
    skips_recovery: bool = False  # In formats 1 to 3: `fedauc recover` is pending.
    # Set while a synced entry may be missing. A start then verifies every entry.
    needs_verification: bool = False
    # The end of the newest log that this replica has heard of, until it has caught up.
    required_position: Position = (0, 0)
    # Each is stored before its record, and dropped if the log turns out to end before that.
    generation_starts: tuple[GenerationStart, ...] = ()
    # By index: the newest tombstones. They are stored first, so a crash cannot tear their entries.
    tombstones: dict[int, bytes] = {}

    @property
    def generation_start(self) -> GenerationStart:
        """The start of the generation that the log's last entry belongs to."""
        return self.generation_starts[-1] if self.generation_starts else GenerationStart()

    def find_tombstone(self, header: "Header") -> bytes | None:
        """Return the entry's data if a crash may have interrupted its erasure."""
        tombstone = self.tombstones.get(header.entry_index)
        return tombstone if tombstone and strip_remainder(tombstone) == header.tombstone else None

    def drop_generation_starts(self, first_index: int) -> None:
        starts = self.generation_starts
        self.generation_starts = tuple(item for item in starts if item.record_index < first_index)


class Header(NamedTuple):
    entry_index: int
    term: int
    commit_index: int  # Known to be committed when this record was written.
    durable_index: int  # Known to be durable when this record was written.
    data_bytes: int
    data_digest: bytes
    link: bytes = bytes(_LINK.size)  # See `encode_link`.

    @property
    def tombstone(self) -> bytes:
        return create_tombstone(self.data_bytes, self.data_digest)

    @property
    def linked_term(self) -> int:
        """The term of the preceding entry, or 0 if the header does not name it."""
        # Format 2 stored zeros in `link`, and format 1 zeros or the digest of an attachment.
        term, padding = _LINK.unpack(self.link)
        return 0 if padding else int(term)

    @property
    def previous_term(self) -> int:
        """The term of the preceding entry, or 0 if the header does not determine it."""
        # In every format a term begins with an empty entry, so no other entry changes the term.
        return self.linked_term or (self.term if self.data_bytes else 0)


class Record(NamedTuple):
    header: Header
    offset: int
    candidate: tuple[Header, int] | None = None  # Of a gap: an intact record without a proof.

    @property
    def stored_record(self) -> "Record | None":
        """The record that the files hold at this index, with or without a proof."""
        if self.is_gap:
            return Record(*self.candidate) if self.candidate else None
        return self

    @property
    def data_offset(self) -> int:
        return self.offset + RECORD_PREFIX_BYTES

    @property
    def end_offset(self) -> int:
        return self.offset + RECORD_PREFIX_BYTES + self.header.data_bytes

    @property
    def is_gap(self) -> bool:
        return self.offset == _UNKNOWN_OFFSET


def create_gap(
    index: int, term: int = 0, commit_index: int = 0, candidate: Record | None = None
) -> Record:
    """Return the placeholder of an entry whose header is damaged, or may be of another history."""
    header = Header(index, term, commit_index, 0, 0, b"")
    return Record(header, _UNKNOWN_OFFSET, candidate[:2] if candidate else None)


def encode_link(previous_term: int) -> bytes:
    return _LINK.pack(previous_term, 0)


def create_metadata(cluster_id: str, replica_id: int, replica_count: int) -> Metadata:
    incarnations = dict.fromkeys(range(replica_count), (0, 0))
    return Metadata(cluster_id=cluster_id, replica_id=replica_id, incarnations=incarnations)


def compute_digest(content: bytes) -> bytes:
    return xxh3_128_digest(content)


def add_checksum(content: bytes, seed: int = 0) -> bytes:
    return content + xxh3_64_digest(content, seed)


def strip_checksum(stored: bytes, seed: int = 0) -> bytes | None:
    """Return the content of `stored`, or None if its checksum does not match."""
    content = stored[:-_CHECKSUM_BYTES]
    return content if xxh3_64_digest(content, seed) == stored[-_CHECKSUM_BYTES:] else None


def get_segment_name(first_index: int) -> str:
    return f"{first_index:016d}.segment"


def get_index_name(first_index: int) -> str:
    return f"{first_index:016d}.index"


def list_files_by_index(
    filesystem: FileSystem, suffix: str | tuple[str, ...]
) -> list[tuple[int, str]]:
    names = filesystem.list_files()
    return sorted(
        (int(name[:16]), name) for name in names if name.endswith(suffix) and name[:16].isdigit()
    )


def encode_header(header: Header) -> bytes:
    return _HEADER.pack(*header)


def decode_header(content: bytes) -> Header:
    return Header(*_HEADER.unpack(content))


def encode_record_prefix(record: Record) -> bytes:
    """The offset seeds the checksum, so that a misdirected write is not a valid record."""
    return add_checksum(encode_header(record.header), record.offset + 1) * 2


def decode_record_prefix(prefix: bytes, offset: int) -> Record | None:
    """Return the record that starts with `prefix`, or None if both header copies are damaged."""
    for stored in (prefix[:_HEADER_COPY_BYTES], prefix[_HEADER_COPY_BYTES:]):
        # Records of format 1 have no seed.
        if content := strip_checksum(stored, offset + 1) or strip_checksum(stored):
            return Record(decode_header(content), offset)
    return None


def encode_index_slot(record: Record, is_synced: bool) -> bytes:
    """`is_synced` states that the log was durable up to `record` before the slot was written."""
    if record.is_gap:  # A candidate's slot could outlive its replacement in a power loss.
        return bytes(INDEX_SLOT_BYTES)
    content = _INDEX_SLOT.pack(*record.header, record.offset)
    return add_checksum(content, _SYNCED_SLOT_SEED if is_synced else 0)


def decode_index_slot(slot: bytes) -> Record | None:
    content = strip_checksum(slot, _SYNCED_SLOT_SEED) or strip_checksum(slot)
    if len(slot) != INDEX_SLOT_BYTES or content is None:
        return None
    *fields, offset = _INDEX_SLOT.unpack(content)
    return Record(Header(*fields), offset)


def get_slot_offset(first_index: int, record: Record) -> int:
    return (record.header.entry_index - first_index) * INDEX_SLOT_BYTES


def read_index(filesystem: FileSystem, first_index: int) -> dict[int, Record]:
    """Return the records of the intact slots, by index."""
    content = filesystem.read(get_index_name(first_index))
    indexed = {}
    for index, offset in enumerate(range(0, len(content), INDEX_SLOT_BYTES), first_index):
        record = decode_index_slot(content[offset : offset + INDEX_SLOT_BYTES])
        if record and record.header.entry_index == index:
            indexed[index] = record
    return indexed or _decode_format_1_index(content)


def _decode_format_1_index(content: bytes) -> dict[int, Record]:
    headers = strip_checksum(content) or b""
    indexed, offset = {}, 0
    for fields in _HEADER.iter_unpack(b"" if len(headers) % _HEADER.size else headers):
        record = Record(Header(*fields), offset)
        indexed[record.header.entry_index], offset = record, record.end_offset
    return indexed


def get_end_offset(records: list[Record]) -> int:
    return records[-1].end_offset if records else 0


def is_prefix_intact(filesystem: FileSystem, first_index: int, record: Record) -> bool:
    prefix = filesystem.read(get_segment_name(first_index), record.offset, RECORD_PREFIX_BYTES)
    has_equal_copies = prefix[:_HEADER_COPY_BYTES] == prefix[_HEADER_COPY_BYTES:]
    return has_equal_copies and decode_record_prefix(prefix, record.offset) == record


def read_slot(filesystem: FileSystem, first_index: int, index: int) -> bytes:
    offset = (index - first_index) * INDEX_SLOT_BYTES
    return filesystem.read(get_index_name(first_index), offset, INDEX_SLOT_BYTES)


def is_slot_intact(filesystem: FileSystem, first_index: int, record: Record) -> bool:
    return (
        decode_index_slot(read_slot(filesystem, first_index, record.header.entry_index)) == record
    )


def is_marked_synced(filesystem: FileSystem, first_index: int, record: Record) -> bool:
    slot = read_slot(filesystem, first_index, record.header.entry_index)
    return not record.is_gap and slot == encode_index_slot(record, is_synced=True)


def read_data(filesystem: FileSystem, first_index: int, record: Record) -> bytes | None:
    """Return the entry's data or its tombstone, or None if it is damaged."""
    header = record.header
    data = filesystem.read(get_segment_name(first_index), record.data_offset, header.data_bytes)
    if strip_remainder(data) == header.tombstone and len(data) == header.data_bytes:
        return parse_tombstone(data)
    return data if compute_digest(data) == header.data_digest else None


def write_record(filesystem: FileSystem, first_index: int, record: Record, data: bytes) -> None:
    """Write the headers, and `data` unless it is empty. The caller syncs the segment."""
    name = get_segment_name(first_index)
    filesystem.write(name, record.offset, [encode_record_prefix(record), data])
    if is_tombstone(data):
        filesystem.clear_range(name, record.data_offset + len(data), record.end_offset)


def read_metadata_copy(filesystem: FileSystem, name: str) -> Metadata | None:
    """Return None if the file is missing or damaged."""
    content = strip_checksum(filesystem.read(name))
    if content is None:
        return None
    fields = msgspec.msgpack.decode(content)
    if fields["format_version"] > FORMAT_VERSION:
        raise StorageError(
            f"the log has format version {fields['format_version']}; "
            f"this release reads versions up to {FORMAT_VERSION}"
        )
    if isinstance(fields["incarnations"], list):  # Formats 1 to 3 had consecutive replica IDs.
        fields["incarnations"] = dict(enumerate(fields["incarnations"]))
    return msgspec.convert(fields, Metadata)


def read_metadata(filesystem: FileSystem) -> Metadata | None:
    """Return the newest intact copy, if any."""
    copies = filter(None, (read_metadata_copy(filesystem, name) for name in METADATA_NAMES))
    return max(copies, key=lambda metadata: metadata.sequence_number, default=None)


def encode_next_metadata(metadata: Metadata) -> tuple[tuple[str, ...], bytes]:
    """Increment the sequence number. Return the pair of files to overwrite, and their content."""
    metadata.sequence_number += 1
    names = METADATA_NAMES[metadata.sequence_number % 2 :: 2]
    return names, add_checksum(msgspec.msgpack.encode(metadata))


def write_metadata(filesystem: FileSystem, metadata: Metadata) -> None:
    """Durably write every copy. One is synced first, so that a power loss cannot tear them all."""
    (first_name, _), content = encode_next_metadata(metadata)
    for names in ([first_name], [name for name in METADATA_NAMES if name != first_name]):
        for name in names:
            write_file(filesystem, name, content)
        filesystem.sync(*names, DIRECTORY)


def write_file(filesystem: FileSystem, name: str, content: bytes) -> None:
    """Replace the file's content in place. The caller syncs it."""
    filesystem.create(name)
    if filesystem.has_read_error(name):
        filesystem.truncate(name, 0)  # A write into part of a bad block fails.
    filesystem.write(name, 0, [content])
    filesystem.truncate(name, len(content))
