# Reading a CSV file took memory in proportion to its length

- **Found by:** an independent model tester of the fixes in [member-memory.md](../../decisions/member-memory.md).
- **Symptom:** A member's loader took 3,181 MiB for one CSV file of 500,000 rows and 400 columns. For half as many rows,
  preparing the file took 2,186 MiB, against 1,493 in 0.5.0. With 30 columns, memory also grew with each chunk.
- **Cause:** The `fedauc` command selects the system's allocator. With glibc 2.36, the CSV parser's temporary buffers
  fragment its heap: a plain read of the shorter file had 98 MiB of live Arrow buffers, and 1,511 MiB resident.
- **Fix:** The parser allocates from mimalloc, on its at most eight threads. The cells are still copied to the default
  pool. The loader now takes 1,193 MiB for the longer file, and 1,171 for the shorter one.
- **Failed options:** One glibc arena left 1,106 MiB for the plain read. `release_unused` after every eighth chunk left
  456, but took 25 to 40% more CPU time. mimalloc leaves 393. All figures are single runs on a shared machine.
- **Test:** `tests/data/csv/test_reader_memory.py`. Its read adds 795 MiB without the fix, and about 265 with it.
