# Recovery from damaged and lost files

**Problem.** Start-up truncated the log at the first record without an intact header, and both header
copies shared a sector. One zeroed sector per disk, at versions 5, 10 and 15, destroyed 46 of 60
committed versions. Separately, a follower whose files were deleted recreated its segment with the next
write and kept acknowledging. The simulator had only single bit flips, on one replica at a time.

## The second copy of a header

Median / 90th percentile of 150 interleaved appends of 500 KB, on ext4, on a loaded machine:

| Option | ms | Verdict |
|---|---|---|
| Segment only | 2.20 / 2.92 | A lost segment leaves no record of what was acknowledged |
| Also sync an index file, afterwards | 2.58 / 3.34 | Exact, but 17% slower |
| The same, concurrently | 2.49 / 3.40 | |
| The same, with a preallocated index | 2.44 / 3.25 | |
| Sync the index in the background, just after the segment | not timed alone | Chosen. A header lacks its second copy only if power fails within that one sync |

Median commit of `benchmarks.speed.log_speed`, alternating, at load 40 on 32 cores: 9.9, 11.1 and 9.0 ms
before; 10.8, 8.9 and 9.1 ms after. That noise would hide a difference of 1 ms.

## Decisions

- **Torn or damaged.** An interrupted append leaves the file short; a bad sector does not change its
  size. Only a short file is truncated. A full-length, unreadable last entry is ambiguous. Waiting for
  a copy would stall a cluster forever after one power loss tore it everywhere. So the replica keeps
  it and votes with it, but does not acknowledge it, and a leader discards it once nobody has it.
- **Both headers gone** (always the case in a format 1 log). We considered a table of terms in the
  metadata. It needs its own crash consistency and does not exist in old logs. Instead the gap takes
  the term of the next intact header, which still identifies the log's prefix, and a peer supplies
  the header. The offset seeds each header's checksum, so the search skips misdirected records.
- **Metadata** is two pairs of files, overwritten in turn. A rename needs two syncs in sequence, and
  one pair alone can tear twice in one power loss.
- **Deleted files.** Stopping the replica was simpler, but one lost file per replica would stop them
  all. The replica reopens its log through the start-up path instead.

## What the simulator found

| Finding | Cause |
|---|---|
| 4 stalls | Leaders that commit nothing; see slow-disks.md |
| 1 cluster with two lost disks | The injector: it judged its budget by the durable bytes, while a restart read worse ones from the page cache |
| 1 late commit in 60,000 schedules | The workload: it proposed nothing for 6 of the 10 s. The commit came 4.4 s after the proposal. The liveness phase now adds steady requests |

## Left as is

- Two replicas of three that both lose their newest segment *and* its index wait for `recover`, like two
  wiped disks. So do two format 1 logs whose very last header is damaged.
- Rewriting part of an unreadable block can itself fail with EIO, which stops the replica. Unreadable
  blocks are tested with a mock only.
