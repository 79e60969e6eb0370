# Rewritten files with wrong labels trained

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

- **Found by:** an independent model tester, in the [comparison of rows](rewrite-of-other-rows.md).

| Symptom | Cause | Attempt in `member/lost_labels.py`, since undone |
|---|---|---|
| A file of 60% fraud, rewritten with every label 1, trained | It mostly held the fraud rows of a replaced file, its own predecessor, like a part of a sorted window | No exception for a file with the size and three quarters of the fraud rows of one replaced file, unless the export was sorted |
| A file that lost its labels trained beside a copy of its fraud rows | Rows that were fraud elsewhere counted as moved | They have moved only if the file no longer has them |
| A moving window in numbered parts lost every label without a finding | A file was matched only against the record of its name | After an export that replaces most files, each replaced record is matched against all changed files with little fraud together. The history keeps the matched records while a file is left out |
| Inverted labels trained in a renamed file beside many cases | A renamed predecessor gave no legitimate count | It does if the file has its fraud rows |
| Lost labels with doubled rows trained | Each row had to occur once | Or as often as the row count has multiplied |

- **Failed attempts:** Taking only a part of the usual size for a sorted one left out the short last part in 1 of 12 valid growing
  windows. Giving a part its predecessor's count once that one's rows had lost their labels gained nothing: the remaining part was identical to
  the unlabelled newest day of the previous job.
- **Why it was undone:** Another independent model tester found four kinds of valid export that it left out: a file of cases that drops its cleared
  ones, unlabelled transactions whose alerts expire, two windows sorted by label, and a file that is replaced during a job. Those need no faulty export,
  and the first left a bank without fraud rows for four jobs. `tests/member/test_valid_label_layouts.py` has the first three.
- **Fix:** Each rule now requires that the same rows changed their label.
  - The history has the hashes of 64 legitimate rows of a file with 50% to 90% fraud. A file that has them as fraud is no sorted part.
  - A file is inverted if its sampled legitimate rows are its predecessor's fraud rows.
  - The rule for doubled rows is as in the table.
  - A file that changes during a job's first read is [read again](consent-withdrawn-during-read.md).
- **Undone a second time**, because a member with a large window [missed its jobs](window-search-exceeds-load-timeout.md):
  - The rule for copies, limited to files that had grown by at most a ninth.
  - The search of a window, limited to a source that had lost four fifths of its fraud, and to records with most of the last job's rows.
 `tests/member/test_rewritten_labels.py`. In 63 valid histories of seven jobs (seven layouts, three kinds of names), each job left out as many
  rows as before the fix: none in 58 histories.
- **Cost:** A file of cases is left out if a tenth or more of them were open, and nearly all of those are confirmed without new open ones.
  Its rows are those of the table's first case.
- **Still open** (`tests/known_issues/test_rewritten_partitions.py`): that cost, and these.
  - The table's second and third cases train. 0.3.0 finds the second.
  - A [corrected excess](excess-of-fraud-labels.md) is left out.
  - A first export in cents, repaired in part, trains as in 0.3.0. No fix was tried: without an earlier job, the rest is like a
    [steady block in yen](repaired-file-with-currency-block.md).
