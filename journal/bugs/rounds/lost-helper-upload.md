# A delayed upload hung a round

**Found by.** An independent model tester.

**Symptom.** A member's connection to the helper stalled, the member redialed, and the network later delivered the old
bytes. With every process healthy, nothing committed for the 180 s observed.

**Cause.** The helper held one upload per member, and the old one replaced the new one. More generally, the helper never
answers, so nobody noticed any upload that it lacked: a dropped one, a truncated one, or one whose key tag was another
process's.

**Fix.** The helper keeps the upload with the higher base version. The leader knows exactly which members have sent only
a key. After 10 s without a checked update it sends them the helper's key again, and they repeat the update on the
leader's route.

**Failed attempts.** A timer at the member was rejected by reasoning: it cannot tell a lost upload from a round that
waits for others, so every waiting round would double half of the uploads. The first version repeated unconditionally.
At 1 Mbit/s, interleaved uploads take over 10 s each, and the overload test measured 1.33 uploads per update against its
limit of 1.2. A member now ignores the request while its upload waits for credit.

**Tests.** `test_delayed_upload_does_not_replace_a_newer_one` and the seeded
`test_round_closes_whichever_uploads_reach_the_helper` in tests/rounds/roles/test_helper.py fail without the fix. The
tester's script passed 5 of 5 runs.

**Cost.** One new message from a replica to its workers. A round that needs a lost upload takes 10 s longer.
