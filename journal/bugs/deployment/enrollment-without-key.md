# `enroll` certified keys that did not exist

**Found by.** An independent model tester. A model reviewer had noted the missing sync.

**Symptom.** After Ctrl-C and a repeated `enroll --roster`, 986 of 1,000 directories had no key, and the command
reported success. A failed `--output` made later renewals unusable. Renewing `admin` after `--output` broke
`consortium/operator`.

**Cause.** The roster recorded a public key before its private key was written, and no issued file was synced. A renewal
took the name's newest key without looking at the directory that it wrote to.

**Fix.** Keys are written and synced, with their new directories, before the roster; all other files before the command
succeeds. A repeated command adopts an unrevoked key that it finds. The authority's directory renews its own key. A
revoked key beside a new certificate is deleted. If the directory holds an unrevoked key that is not the newest, either
may be in use, so the command names the file and changes nothing.

**Rejected.** Renewing the directory's key in that last case, because the machine with the newer key would get an
unusable certificate. A roster that 0.3.0 has already left without its key looks like one whose key was delivered and
deleted, so that name needs `--output`.

**Tests.** tests/deployment/test_enrollment_faults.py interrupts at every write, checks the order of syncs, and runs
seeded command sequences. 14 of its 15 cases fail without the fix. The tester's three scripts pass.

**Cost.** Enrolling 1,000 members took 7.5 s instead of 1.0 s (one run each, on a loaded machine). `simulate` pays that
before its job.

**An independent model tester's check of this fix.** It found two regressions. A copy of another member's directory kept
that member's key, and an interrupted `--output` was refused as not empty. A key that the roster has for another name is
now replaced, and an unfinished output directory is completed. Each has a test in the same file.

**A later independent model tester** killed the command at each write. A temporary file, or the files of a `--request`, still made
`--output` "not empty". Temporary names are now ignored, and a directory without a key is completed if each file belongs to that request
(`test_output_can_be_repeated_after_a_kill_at_any_write`). After the last file is in place, the repetition is still refused, because it
cannot be told from a request for a new key. The message now says that the enrollment is finished.
