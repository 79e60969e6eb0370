# Declared row counts raised the quorum of the others

**Found by** an independent model tester. Two of 40 members declared their ceilings, and then declined or went silent. The job failed or
stalled, although the other 38 had finished one alone.

**Cause.** A missing member kept its declared weight of 1.5 times its rows, while the others counted with their true rows.

**Fix.** A class also has its quorum if it would have it without the declarations of the missing members that have ceilings.
The history checker has the same rule. Limiting each weight by the median member's fill was rejected: that fill is 0 where most
members have no fraud row, which would let a round go on without the main holders.

**Test.** `test_declaration_of_a_missing_member_with_ceilings_never_removes_a_quorum`.

**Cost.** A round may go on without an honest member that fills more of its ceiling than the others do, as a job's first round always could.

**Not fixed: members without ceilings.** Three of them can declare 60% of a class and go silent. The leader receives the same messages
as from three honest holders of 60% that lose their connections, for whom the quorum rule must wait. Their counts in earlier jobs are
declarations too. So no rule meets both needs; ceilings or a revocation do.
