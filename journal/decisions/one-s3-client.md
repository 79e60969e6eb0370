# One S3 client

**Problem.** Arrow read and wrote tables, obstore served the archive, and deltalake read Delta logs. A model tester with mock stores found four faults:

- An HTML page with status 200 ended a listing without an error. `job check` counted 4,000 of 8,000 rows, in a directory and in a Delta table.
- Arrow refused a proxy URL with an unencoded `@` in its password, and printed that URL. obstore accepted it.
- Arrow uploaded with `aws-chunked`. A store that refuses it was left with seven open multipart uploads.
- Arrow knew Amazon's domain in China, but the endpoint that the other two got lacked `.cn`.

## Options

| Option | For | Against |
|---|---|---|
| Keep Arrow, and list twice | No change of behaviour | A page that is always invalid gives two equal short listings. Arrow has no `start-after`, and repeats a truncated page without a token forever |
| Keep Arrow, and verify its listing with obstore | Keys with `//` and forks keep working | Both clients must work for every read, the endless listing stays, and the source grows |
| boto3 | Shows `IsTruncated` | A new dependency of the plain installation. Not tried |
| **obstore for all but Delta logs** | One library, `object_store`, below every request, with one set of options | The two losses below |

Only the last was built. deltalake stays, because a copy of the log on disk would hold statistics of columns without consent.

## What obstore 0.12.1 does

Each row was observed on SeaweedFS behind a proxy that changed the responses.

| Case | Result | Consequence |
|---|---|---|
| HTML page with status 200, for a listing | An empty listing | `list_objects` verifies the end |
| The same, for a range | An error, because the status is not 206 | Whole objects are requested as ranges too |
| The same, for a PUT without an ETag header | An error | |
| A part or the completion of an upload fails | It aborts the upload | |
| A directory marker `a/` | It is listed as `a` | An empty object is no file if it has children or no suffix |
| A key with `//` | The whole page fails | **A loss:** that object was left out with a fault, and now the member declines. It is a known issue |
| A request after a fork | It hangs (killed after 3 s) | **A loss:** `check_process` raises an error instead. fedauc's own children are forked before any request, or send none |

Its `timeout` covers the whole body, whereas Arrow's covered a stall. So tables have a `read_timeout` of 60 s, and a total of an hour.

## The end of a listing

| Rule | Failure |
|---|---|
| Resume after the last key until nothing is new, as the archive did | A gateway that keeps sending its page also adds nothing |
| Resume before the last key, and require that key | A store with one key per page and no token returns only that key. An existing test of the archive found this |
| **Both, in that order** | An empty listing cannot be verified. That matters only for the metadata above a partition, and is a known issue |

deltalake lists its log itself, so its version is compared with the newest commit in a verified listing that precedes it.

## Large objects

Arrow serializes the reads of one Python file, which once made a large object [ten times slower](../bugs/data/large-object-read-serially.md).
Each group of columns now has its own handle and thread. That replaces the second way to open a file, and the resumption after its errors.
Prefetching by the footer's offsets was rejected, because `RowGroupMetaData.column` aborts the process on a damaged footer.

## Speed

`Dataset.read_batches` of 30 float columns, from SeaweedFS behind a proxy that adds 20 ms. Releases alternated, with three runs each, on a shared
machine with a load of 35 to 45. Cells are 0.6.0 and now.

| Work | Requests | CPU seconds | Wall seconds |
|---|---|---|---|
| List 500 objects | 6, 8 | 0.08-0.11, 0.06-0.07 | 0.31-0.37, 0.33-0.39 |
| List a Delta table of 20 commits | 43, 46 | 0.09-0.10, 0.08-0.09 | 0.32-0.39, 0.36-0.43 |
| Read 500 objects of 50 KB | 1,006, **508** | 1.47-2.03, 0.97-1.48 | 3.1-3.3, 2.0-2.5 |
| The same, with 1 MiB as the download limit | 2,449, **1,470** | 3.55-3.92, 2.29-2.60 | 6.0-6.4, 4.4-4.5 |
| Read one object of 137 MiB in ranges | 101, 101 | 0.32-0.34, **0.45-0.47** | 0.74-0.81, 0.69-0.78 |

A response has the object's ETag and size, so a download needs no HEAD request and no MD5.

## Wrong guesses

- The change was expected to remove 150 lines. The verification, the markers and the column groups take back what Arrow's wrapper cost,
  so the S3 code has about the same size.
- obstore was expected to refuse an invalid page. It has Arrow's fault, but its `offset` allows a check.

No request reached Amazon. The domains of its partitions are those in the AWS SDK that Arrow 27 contains.
