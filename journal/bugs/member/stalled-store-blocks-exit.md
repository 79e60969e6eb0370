# A stalled store blocked a member's exit

- **Found by:** two independent model testers.
- **Symptom:** The member still ran 100 s after SIGTERM, and had already released the lock of its directory.
- **Cause:** Python joins the executor's threads at exit, and one waited for the store.
- **Fix:** The process ends with `os._exit` when its service has ended, also after an error, and still holds the lock. A
  member may be killed at any time, so nothing depends on a normal exit.
- **Test:** `test_member_deletes_unlisted_caches_and_exits_while_its_store_stalls` in
  `tests/member/test_orchestration.py`.
- **Cost:** None.
