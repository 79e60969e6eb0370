# `reconfigure --archive` confirmed an archive that lacked the log

**Found by.** An independent model tester.

**Symptom.** The command exited with 0 for an earlier archive whose oldest objects had expired, and for a current archive
whose directory was lost. After the loss of all disks, the restore was refused, so no version could be recovered.

**Cause.** The command trusted the leader's `archived_index`. That comes from a search which assumes no gap, and is kept
for the whole term. The command also created a new `identity` at the current URL, which hid the loss.

**Fix.** With `--archive`, a replica lists the store before the record is proposed, and again when the generation serves.
It requires every entry up to the commit index. `identity` is never created at the current URL.

**Rejected.** Listing at every `reconfigure`: a gap would then block the replacement of a failed replica. Filling the
gap: a new URL copies the whole log with the existing code.

**Cost.** Two listings of the archive per command with `--archive`.

**Tests.** `test_archive_is_confirmed_only_with_every_entry` and `test_lost_archive_is_not_created_again` in
tests/coordinator/procedures/test_change_checks.py.
