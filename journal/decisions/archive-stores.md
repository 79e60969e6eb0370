# The archive's stores

## Problem

The archive fences old machines only if an object is created at most once, and if an absent object is really absent. An unmounted
share, a misspelled bucket or a separate local directory on each replica would each look like an empty archive, and a restore from it would lose everything.

## Options

| Option | Outcome |
|---|---|
| obstore for S3 | Chosen. It has a create-only `put`, and one dependency. It is imported only for an `s3://` URL |
| obstore's `LocalStore` for directories | Its interface has no option to sync a file. The directory store is a synced temporary file and a hard link |
| The library's chain of credential providers | Rejected. A missing variable would become a timeout at an instance metadata service, and the store could not remove credentials that it never saw from its errors. So instance roles are not supported |
| Credentials or free options in the URL | Rejected, because the URL is in a record that every member receives |

An `identity` object holds the cluster's ID and a random token. A read of an absent entry also reads that object, so a wrong location is an
error. `reconfigure` compares the token on all replicas. It also creates that object twice, which shows whether the store ignores `If-None-Match`.

## Tests

One contract suite runs on a directory and on SeaweedFS 4.18. Four writers that raced for 20 objects had one winner each time, but took 74 s on SeaweedFS,
about one second per loser. The suite therefore races for one object there, and for 50 in a directory.

## A gap in the archive

A test of the restore with 2 of 28 objects deleted lost every entry after the gap, without a warning: the search for the last index bisects, and took
the gap for the end. `reconfigure --force` now lists the entries first, and refuses a gap. Missing objects at the very end cannot be detected from the archive alone.

## Latency

`python -m benchmarks.faults.replica_changes`, twice, on a shared 32-core machine with a load average of 70 to 130. Each cell has the two runs' medians
of 50 creations. The archive adds one creation to each commit, and a remote store adds its round trip. Its effect on the time of a round was below that machine's noise.

| Store | 1 KiB | 1 MiB | Slowest creation |
|---|---|---|---|
| Local directory | 5.1; 3.3 ms | 7.8; 9.0 ms | 32 ms |
| SeaweedFS on loopback | 6.7; 2.0 ms | 35; 22 ms | 82 ms |
