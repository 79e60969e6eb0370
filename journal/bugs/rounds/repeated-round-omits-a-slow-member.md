# A repeated round omits a slow member

**Found by** an independent model tester of the rounds.

**Symptom.** In a job of 8 rounds, the upload of one of two fraud holders began to take 4 s. A prompt round stayed closed, and was
repeated as a waiting round. That round closed after 6 s without the member, and its fraud sum was the other holder's gradient.
With 9 rounds, or before closed rounds were repeated in a new epoch, the round waited 7 s and had both.

**Cause.** The member first finishes its update for the closed attempt. That update used to expire, which restarted its timeout.
Now it has the newest base version and an old key, so `Subscriptions.offer_updates` skips it, and the timer does not learn of it.

**Fix.** A repeated waiting round gives two timeouts to each connected member that the attempt lacks, which is the existing bound.
Reporting the old update to the timer would miss a slow computation, because the member discards that update without sending it.

**Cost.** A connected, silent member delays a repeated waiting round by 12 s instead of 6 s.

**Test.** `tests/rounds/leader/test_participation_tracker.py`.
