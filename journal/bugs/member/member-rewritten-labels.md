# Label checks lost track of a rewritten file

> Superseded in whole or in part by [Member checks without baselines](../../decisions/stateless-member-checks.md).

**Found by** an independent model tester (1 to 4) and by the property test (5).

1. At a bank with late labels, files that had lost all fraud labels trained once they gained a row or a new name.
2. A file with far too many fraud labels trained, and its correction was left out for good.
3. Beside a file of fraud cases, a day with inverted labels trained.
4. One late label could end a `label_signal` fault.
5. A file that returned to its first version, without labels, trained: its checksum had been accepted.

**Cause.** A file was identified by its checksum, or by its path and exact row count. Otherwise it was compared with the lowest
of all baselines, however unlike it. Its own earlier counts were trusted even if they were far above all others.

**Fix.** `Baselines` finds each file's predecessor: the same path, or an absent one with a prefix that no other file has, if at
least 90% of the rows remain. The predecessor's counts and faults, also those of columns, apply to the rewrite.

- An inherited `label_signal` fault stays if random labels are more likely than valid ones, and the signal is 2.5 standard
  errors short. Without the second condition, repaired files with a weak signal would stay out by chance.
- A rewrite that has fraud rows needs a tenth of the window's median share, at most.
- A baseline with a tenth of the rows does not count, nor a file of only fraud rows with a third.

**Failed attempts.** The upper quartile as the cap left corrected files out if two of eight were wrong. Names such as
`monday.csv` hold another day each week, so a loss is excused if no path is new and as many files gain labels; counting an
excess of fraud as such a gain missed lost labels in 5 of 60 random sequences.

**Limits.** Names that are random throughout are matched by unique row counts, if most files have such a match
(`tests/member/test_renamed_files.py`). One that also gains a row has no predecessor. An [excess of fraud](excess-of-fraud-labels.md) is no fault.
[A comparison of the rows](rewrite-of-other-rows.md) has since replaced the exception for reused names.

**Test.** `test_label_fault_lasts_until_the_labels_are_repaired`, and the last three tests of `tests/member/test_baselines.py`.

**Cost.** Time not measured. The history's format is unchanged.
