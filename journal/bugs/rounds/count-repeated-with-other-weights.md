# A repeated count had other weights than the lost one

- **Found by:** an independent model tester of [the first fix](counting-round-opened-twice.md). Both cases had expected failures.
- **Symptom:** a crash lost a counting round's sum, and screening gave a member another weight in the repetition. The two sums differed by that part of the member's counts.
  After an upgrade from 0.5.0, which announces nothing, they could differ by a whole member.
- **Cause:** the log had a count's members, but not their weights, because the announcement preceded the screening.
- **Fix:**
  - The leader announces each term's weight after the screening, and only then sends the plan to the helper.
  - A repetition has those weights as its base weights, and one level for all groups. So it needs neither the lost sum's groups, nor its screener.
  - Its own screening can only close it: if a member's multiplier is under half of its announced level. It also stays closed if a batch has another scale, which would change that term's coefficient.
  - A counting state of 0.5.0 lacks `has_announcements`. If its next round is a count, that sum stays closed, and the fold is skipped.
- **Deleted:** the withdrawal of an announcement. A sum that stays closed is no longer announced.
- **Wrong guess,** in both earlier entries: that the helper opens its share as soon as the screener's levels arrive. It holds them until the leader's `OpenScores`, so no message had to change.
- **Rejected:**
  - Repeating the announced levels. Groups are random, and larger with two live replicas, so a group would mix levels.
  - Weights that are fixed before the round, with a screening that can only close the sum. Hostile members could take turns to close first attempts.
- **Cost:** the helper starts one round trip later in each of the three counting rounds; that was not timed. An announcement has 14 more bytes per member.
  In a repetition, a hostile member can keep up to twice the weight that screening would give it. An upgrade during a count skips a fold even if no sum was opened.
- **Tests:** the last five of `tests/rounds/leader/test_counted_members.py`. The weights test has random multipliers in three openings, and the history checker compares each opened count with its announcement.
  It replaces an expected failure that required equal weights although a member sent a reversed, thirtyfold update. That repetition now stays closed, which another test requires.
  `tests/masking/test_repeated_classes.py` repeats sums of up to 300 members under other groups and suspects. It also passed with 3,000 seeds.
- **Checked** by an independent model tester, who found the replaced tests as strict. On real processes with uneven members, 16 jobs had a fault at an announcement, and none skipped a fold.
  Two upgrades from 0.5.0 during a count each skipped one.
