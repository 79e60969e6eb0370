# A replica of a discarded history reports that it is ready

**Found by** an independent model tester, with real processes.

**Symptom.** After a restore, a paused replica with 60 discarded versions resumed on a link of 5 Mbit/s. Its `/readyz`
gave 200 until it stopped, after 46 s. Before [stopping needed a new confirmation](resumed-leader-stopped-live-replica.md), that took 4 s.

**Cause.** The status omits `Follower._has_diverged`, and readiness compares the commit indexes of two histories.
The leader sends its window of entries again after the rejection, and `is_divergence_confirmed` is queued behind them.

**Open.** Not tried: report a follower as `recovering` until `matched_index` reaches `_required_match_index`, and send
no entries between `has_diverged` and the confirmation.

**Test.** `tests/known_issues/test_diverged_follower_status.py`.
