# A helper's masking key outlived its certificate

**Found by** an independent model tester.

**Symptom.** The replicas' certificates were renewed during a job, and the old ones expired. A member that then restarted missed the rest of the job.

**Cause.** The helper signs its key once per epoch, and a member checks that certificate's expiry at each subscription.

**Fix.** A helper whose certificate has changed ends the epoch, so the next key is signed with the new one.

**Test.** tests/rounds/roles/test_helper.py.

**Cost.** A renewal of the helper during a job repeats one round. Three `stat` calls per ping on the helper.
