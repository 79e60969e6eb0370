# Counting the rows of one ID once

## Problem

Exports overlap: a file holds the last seven days, a case file repeats transactions, or a join multiplies rows. The noise
treats each row as one transaction, so copies both weigh too much and are hidden less well. With `id_column`, a member must
count them once, over all files. A large bank has hundreds of millions of IDs in its window, and a job must not read
unchanged files again.

## Options

| Option | Memory for 240 million rows | Outcome |
|---|---|---|
| A set of all ID hashes | 1.9 GB, growing with the rows | Not built |
| Sorted hashes of each file on disk, merged for each job | Bounded, but 1.9 GB of reads per job, and nothing for `cache = "memory"` | Not built |
| Remove copies from the existing random samples | Bounded | Wrong: two copies rarely meet in samples, so an ID with seven copies is still drawn seven times as often |
| **Use the ID's hash as the sampling priority** | 0.5 MB per file, and 8 bytes per fraud row | Chosen |

The sampler already kept each file's rows of lowest priority. If the priority is a function of the ID, all copies of a sampled
ID are in their files' samples, so merging the samples gives an exactly uniform sample of the distinct IDs.

Counts come from a sketch of each file's 65,536 lowest legitimate keys. The usual estimate from the k-th lowest key has an
error of 0.4% even without any copy, which would make every report differ from the files. So the row count is multiplied by the
share of distinct keys in the sketch, which is exact without copies. That ratio misses a placeholder ID that half of the rows share,
so it is clipped to five standard errors around the usual estimate.

## A corrected label

"The last file wins" needs an order that paths do not declare: `cases.csv` sorts before `day-01.csv`, and would lose every
label. "Fraud wins" needs no order, and matches how labels arrive. Its price is that a withdrawn fraud label must be removed
from the file that has it. Only the choice among copies of one label uses the order of paths.

## Consent

IDs never leave the member, but the counts depend on them, and so does the report filter. A job could name any column as
`id_column` and learn its number of values, or test guesses of them. Requiring consent as for a feature would make every
member decline the first job that adds the key. So release 0.5.0 pinned the first `id_column` of any job. That left the risk
open at every member whose first job had none, and it now [needs consent](../bugs/member/key-columns-without-consent.md).

## A wrong first version

The report filter got the ID hashes in the order of priorities, after the rows had been shuffled. It removed the right number
of rows, but the wrong ones. A test that decodes the IDs from the sampled rows found that.
