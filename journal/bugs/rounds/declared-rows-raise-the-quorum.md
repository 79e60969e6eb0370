# Declared row counts raised the quorum of the others

**Found by** an independent model tester. Two of 40 members declared their ceilings, and then declined or went silent. The job failed or
stalled, although the other 38 had finished one alone.

**Cause.** A missing member kept its declared weight of 1.5 times its rows, while the others counted with their true rows.

**Fix.** A class also has its quorum if it would have it without the declarations of the missing members that have ceilings.
The history checker has the same rule. Limiting each weight by the median member's fill was rejected: that fill is 0 where most
members have no fraud row, which would let a round go on without the main holders.

**Test.** `test_declaration_of_a_missing_member_with_ceilings_never_removes_a_quorum`.

**Cost.** A round may go on without an honest member that fills more of its ceiling than the others do, as a job's first round always could.
So the promised half of each class's weight does not hold for such a member: five members with 100 fraud rows and ceilings of 150 go on without one that
declared 600 of 600. No rule keeps both promises. Had that member never reported, it would weigh 400, and the five would be a quorum by themselves. If it
really has 400 rows, declares 600 and goes silent, the job must go on. If it has 600 and crashes, the round must wait. The leader receives the same messages
in both cases. `test_round_waits_for_a_member_with_ceilings_that_declared_most_of_a_class` is the expected failure.

**Not fixed: members without ceilings.** Three of them can declare 60% of a class and go silent. The leader receives the same messages
as from three honest holders of 60% that lose their connections, for whom the quorum rule must wait. Their counts in earlier jobs are
declarations too. So no rule meets both needs; ceilings or a revocation do.

Three ways around that were examined, and none was built:

| Option | Why it is no fix |
|---|---|
| Limit each such member so that 5% of the members have under half of a class | The three honest holders then count for under half too, and a round commits without 60% of the fraud rows |
| Go on without them after a timeout | The same round commits, only later |
| `enroll` requires ceilings | Members of existing consortia have none, and a ceiling that nobody has checked is one more declaration |
