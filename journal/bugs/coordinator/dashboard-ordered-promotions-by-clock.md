# After a clock jump, the dashboard listed promotions in the wrong order

**Found by** an independent model tester.

**Symptom.** A job promoted version 3, the leader's clock went back, and an operator promoted 1 and then 2. The view listed 1, 2, 3, 2.

**Cause.** It sorted the promotions by their recorded wall times.

**Fix.** The state notes the log index of each manual promotion when it applies the record, and the view sorts by index.
The records are unchanged, so this also holds for existing logs.

**Test.** `tests/coordinator/dashboard/test_promoted_versions.py`.

**Cost.** A job report's manual promotions have a new field. The state's schema changed, so a replica replays its log once.
