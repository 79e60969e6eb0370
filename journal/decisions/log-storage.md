# Log storage

**Problem.** A 500 KB entry every 40 ms is on the round's critical path. The log is never compacted,
yet start time and memory must not grow with it, and a bit flip must not discard good entries.

| Decision | Alternative | Numbers and reason |
|---|---|---|
| XXH3 digests | CRC-32, SHA-256 | 5 µs for 500 KB in cache, against 116 and 304 µs. An entry is hashed once on the leader and once on the follower before it can commit |
| Append-only segments | SQLite | Prototype figure: 1.9 ms against 4.4 ms median for 1.5 MB |
| One `fdatasync` per batch; the index file is written only when a segment is sealed | Separate header and data files | Not built: two syncs per commit |
| Each header is stored twice | Truncate at a damaged header | 76 bytes more per entry. One flipped length field would hide the rest of the segment |
| Each header holds the durable index of its time | Verify the whole last segment, truncate at the first error | Tells bit rot (repair it) from a torn write (truncate), and a start reads only the unsynced tail |
| The commit index rides in the headers; the metadata gets it when idle or stopping | A metadata write per commit | Two more syncs per commit |
| The unsynced tail is rewritten at each start | Sync it | After a failed fsync, Linux can keep the bytes readable and marked clean. A test fails the sync, restarts, and then cuts the power |

The roofline of a commit is one sync, 1.4-1.7 ms on the measured disk (3.1 ms in one run), plus a
transfer of 500 KB. We measure 3.7-6.5 ms with three replicas that sync to the *same* disk at once.
We did not separate that contention from the two thread hand-offs and the socket copies.
The table is at the end of this entry.

**Bug: the scrub trusted the page cache.** 10 of 120,000 schedules ended with damage on a disk that
no scrub found. The first guess was a repair whose fsync had failed, and dropping the cache before
each read fixed none of the six seeds tried. The cause in the seed that we examined was a repair that was written, followed by a process crash
before its sync: the dirty page hid the damage. The scrub now syncs the file and then drops the cached
range, which fixed every seed tried and covers the first guess too.

The header copies, the index file and the truncation were later redesigned; see damage-recovery.md.

**Left as is.** Catch-up reads run on the leader's event loop, up to 16 MiB at a time.

## Speed of format 1

These figures predate format 2, and the burst then consisted of attachment files.
`python -m benchmarks.speed.log_speed [--replicas 5]` measures the log alone, without TLS. These are the
ranges of three runs on 8 cores of an AMD EPYC virtual machine, where all replicas share one disk. A plain
500 KB append and `fdatasync` takes a median of 1.3-1.6 ms there.

| | 3 replicas | 5 replicas |
|---|---|---|
| Commit of 500 KB every 40 ms, median | 3.6-3.8 ms | 6.1-6.2 ms |
| The same, p99 | 5.2-5.3 ms | 7.8-9.2 ms |
| Burst of 100 MB in 2 MB entries | 0.29-0.34 s | 0.42-0.56 s |
| Recovery of a wiped replica, 350 MB | 0.78-0.98 s | 0.61-0.97 s |

A log of 20,000 entries (10 GB) opens in 0.05-0.08 s with the guest's page cache dropped, and reads
any entry in 1 to 2 ms. Its process uses 77 MiB, the same as at 2,000 entries.
