# A job "lacked" members that took part in full

- **Found by:** an independent model tester.
- **Symptom:** after a large holder returned, the next job was not promoted because it "lacks" five small members, and the reason advised revoking them.
- **Cause:** one message served for an absence and for a lost share. A share also falls when other members add rows.
- **Fix:** a member that has a share is reported with both shares, and the advice is `fedauc promote`. The refusal stays, because its patterns
  have lost three quarters of their weight, as docs/operators/jobs.md states.
- **Test:** `test_member_whose_share_falls_because_another_returns_is_not_called_absent`. The tester's script passes.
- **Cost:** none.
