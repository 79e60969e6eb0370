# A new epoch omits a slow member

**Found by** an independent model tester of the rounds.

**Symptom.** A member's upload takes 4 s. If the helper is killed early in a waiting round, that round commits without the member,
and its fraud sum is the other holder's gradient.

**Cause.** The member first finishes its upload for the old helper. `Subscriptions.offer_updates` skips it, so the member gets no second timeout.

**Not adopted.** Two timeouts in the first epoch that opens a round again passed this case. That doubles a silent member's delay
after every change of the helper, and had no independent check.

**Test.** `tests/known_issues/test_reopened_rounds.py`.
