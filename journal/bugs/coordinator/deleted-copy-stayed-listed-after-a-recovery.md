# `erase --copies-deleted` had no effect after a recovery from a shorter log

- **Found by:** an independent model tester of the fix for [a failed change's copies](failed-change-left-unerased-copies.md).
- **Symptom:** after a failed `reconfigure --archive` and a recovery of the same directories from an earlier log, `erase` exited with 1,
  and asked for the option that it had been given.
- **Cause:** a declaration covers the copies with lower log indexes, and the copy's index was one of the discarded history.
- **Fix:** a copy's record has its generation. A later forced generation lowers its index to that of the base.
- **Cost:** none.
- **Test:** `test_declaration_after_a_recovery_covers_an_earlier_copy`.
