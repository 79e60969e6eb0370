# S3 and Delta sources

**Problem.** Banks keep transactions in object stores and Delta tables. A URL was read as a local path, and a Delta table was refused,
so each bank needed a daily export. The cache identified a file by its inode, and cleared itself when a listing failed.

## Design

`data/storage/` has three interfaces: a `Store`, the `Tree` of one listing, and a `SourceFile`. The selection rules of `sources.py`, the
readers and the cache exist once, and local files are one store. A Delta table is a tree over either store.

| Question | Chosen | Rejected |
|---|---|---|
| Where do downloads stay? | In memory, at most 128 MiB per group | A mirror on disk needs no new interface, but stores columns without consent |
| What shows a change? | The listing's size and time. For an object under 2 s old, or with a new time, the ETag from a HEAD request | A checksum of the content would download each object twice. `pyarrow.fs` lists no ETags |
| How is a store configured? | The archive's URL form and environment variables, in `s3_settings.py` | A `[source]` table would be a second way, and the commands would need options for it |
| A request fails | `StorageError`: the member declines the job, and keeps the samples that its consent still allows | Leaving the object out would turn an outage into a smaller window |
| Where does a Delta file appear? | Below directories that show the log's partition values | Its physical path has no partition values if the table uses random prefixes |
| Deletion vectors, column mapping | Refused by name, also if no row is deleted yet | deltalake's own scan would bypass the per-file cache |

`FileSelector(allow_not_found=True)` is not used for the source's listing, because it ignores a not-found error, and that could come from a later page.

## Speed

`python -m benchmarks.speed.storage_window`: 3,000 Parquet files of 600 rows, and SeaweedFS on loopback. These are single runs, in seconds of
wall time, on a shared machine of 32 vCPUs with a load of 30 to 70. "One pass" reads the labels as `predict` would, with the download limit lowered to 4 MiB.

| Source | First job | Check between jobs | Job with 100 new files | One pass |
|---|---|---|---|---|
| Local | 16.0 | 0.30 | 1.9 | 2.2 |
| Local Delta | 18.7 | 1.16 | 2.8 | 3.6 |
| S3 | 24.9 | 0.65 | 2.7 | 22.3 |
| Delta in S3 | 28.5 | 1.42 | 3.1 | 23.0 |
| S3 with 20 ms per request, at 441d7d11 | 41.4 | 1.04 | 3.7 | **353.8** |
| The same, now | 38.6 | 0.87 | 3.5 | **52.1** |

- The worst gap was the pass: beyond the first group, each file was opened and read with one request after another. Both now use 16 threads.
- An ETag that equals the content's MD5 saves the third request of a download. That is the first job's change, from 24.6 to 21.7 CPU seconds.
- A pass on S3 still takes ten times the local CPU time, because each file beyond the first group is opened for its schema before it is downloaded.
- Local files cost what they did. The first job took 13.9 to 15.5 CPU seconds before the interfaces, and 14.3 to 15.8 with them. A listing rose from 0.17 to 0.19.

## Limits

- Only SeaweedFS over HTTP was tested, and only Delta tables that deltalake wrote, some with an edited log.
- A rewrite with the same size within one second of the store's clock is missed if the member listed the object between the two writes, and its clock is more than 2 s off.
- Compaction renames files, so a member reads the compacted ones again.
- Delta reads a column as null in files from before it was added. Here such a file lacks the column, which is an error unless it is `optional`.
