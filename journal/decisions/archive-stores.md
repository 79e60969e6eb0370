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
