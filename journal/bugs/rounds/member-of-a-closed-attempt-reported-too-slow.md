# A member of a closed attempt is reported as too slow

**Found by** an independent model tester of the rounds.

**Symptom.** Two members answered a job's first waiting round, whose sum stayed closed, and were then killed.
The report called them "connected, but too slow for every waiting round".

**Cause.** `MemberOutcomes._classify_member` counts only the updates of versions.

**Fix.** A member with an update in an attempt is `stopped`.

**Test.** `tests/rounds/policy/test_member_outcomes.py`.
