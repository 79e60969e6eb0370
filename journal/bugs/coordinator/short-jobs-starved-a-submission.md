# One model's short jobs starved another model's submission

- **Found by:** an independent model tester.
- **Symptom:** on 5 Mbit/s, a submission with 400 columns made no progress for 120 s, while 317 trials of another model ended.
- **Cause:** any change of the state makes a conditional request stale, and the client then uploaded all of it again, which took longer
  than the next change.
- **Fix:** the leader keeps each connection's last stale request, and the client repeats it with a `RepeatCall` of a few bytes. That
  covers every conditional request, also the enrollment of a large roster. After a reconnection the client uploads it once more.
- **Rejected:** staleness per model leaves a model's own queue of trials able to starve it, and weakens the rule that a timed-out request
  has no effect after any later change.
- **Cost:** the leader holds one request per open operator connection.
- **Test:** `test_stale_submission_is_uploaded_once_per_connection`.
