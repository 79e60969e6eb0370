# Varied ranges tell the operator a member's extreme values

- **Found by:** a model privacy reviewer.
- **Symptom:** 16 jobs that bisect `features.ranges` give a member's largest amount within 1.
- **Cause:** a member leaves out each file with a value outside the range. Its row counts show that, so a coarser finding alone changes nothing.
- **Attempt:** `experiments/range_disclosure.py` bisects over 24 jobs on a member's real loader. The largest amount is 43,210.50.
  A second member has the placeholder 9999, which a bound of 9998 must catch, and later one of 9990.

  | The member checks | The operator learns | The placeholder is caught: first; later |
  |---|---|---|
  | The job's bound, as today | 43,210.50 | Yes; yes |
  | The bound, widened to two significant digits | 43,000 to 44,000 | **No; no** |
  | To one digit | 40,000 to 50,000 | **No; no** |
  | The first bound of each such interval exactly, and later ones widened to two digits | 43,008 to 44,000 | Yes; **no** |
  | To one digit | 40,000 to 49,152 | Yes; **no** |

- **Outcome: given up.** Each defense lets a value outside the job's range train without a finding, which is a wrong model in plain use. And each still reveals the extreme within 2% to 25%.
  A member could decline a later bound instead of widening it. That leaves the same interval, and stops every bank's training when the operator edits a third digit or derives the ranges from each day's table.
  The exact check and the secrecy of its result contradict each other, as long as the operator chooses the bounds and sees the row counts.
- **Not tried:** the rough quantiles, which the `scale` and `distribution` findings give in the same way against a chosen held-out table. A member already truncates them to eight significant bits.
- **Test:** the expected failure `test_findings_for_varied_ranges_do_not_reveal_a_members_largest_value`.
