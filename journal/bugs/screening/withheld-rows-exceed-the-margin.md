# No screen can supply the rows that hostile members withhold (open)

**Found by** the attack grid, with 250 or 500 reference fraud rows, and with two live replicas and 1,000.

**No screen meets these margins.** A large hostile set can send the updates of members that hold only ordinary rows. Every message is then that of an all-honest consortium that lacks those patterns,
and the job has at most the reference's rows of them. A perfect screen gives the job without the set. On the table of `test_large_set_meets_its_margin_against_all_honest_with_a_small_reference`, that job is already beyond the margin:

| Reference fraud rows | Margin against all honest | The holder is absent | It attacks |
|---|---|---|---|
| 250 | .025 | .073 | .086 |
| 1,000, two live replicas | .017 | .031 | .046 |

Against its absence, the attack costs .013 and .015. The second is beyond the two replicas' margin of .013, which was measured on other tables. Before
[two replicas credited drift](drift-with-two-replicas.md) and the changes made with that, the absence cost .045 and the attack .042.

**Failed attempt: the step rows stand in for the removed weight.** They have the withheld patterns, but count only as one member's rows. Giving them the weight that screening removed helps on that table, and ruins others,
because the model then overfits a few hundred rows.

| The step rows also get this multiple of the removed weight | 0 | 0.5 | 1 | 3 |
|---|---|---|---|---|
| That table with 1,000 rows: the loss | .046 | .032 | .026 | .036 |
| With 250, where the attacker keeps its weight | .086 | .086 | .086 | .086 |
| A table of 400 rules under a large set's `shared_noise@0.12`, seed 1: the network's AUC with 5,000 rows | .817 | | .797 | |
| With 1,000 | .817 | | .758 | |
| With 250 | .812 | | .668 | |

**The honest holder of a pattern that the reference lacks** is the same case from the other side. An attacker with a false pattern sends the same updates, and the reference is the same in both jobs. So each share of the fraud rows that
screening admits unconfirmed is a share that attackers get. [The budget](../../decisions/unconfirmed-patterns.md) chooses that share, and no rule avoids the choice.

That argument does not cover a pattern that *most* members hold, which the final selection can discard (`tests/known_issues/test_discarded_patterns.py`). There the median group explained 88% to 100% of the discrepancy in the sampled
rounds, so the leader has the evidence to trust the newest version. But jobs with drift show the same, and in those the reference is the better guide. That rule was not tried.

**More legitimate validation rows do not protect the recall.** The guard compares versions of one job, so it sees nothing of an attack that lasts from the first round. In the job of
`test_small_hostile_set_removes_at_most_a_tenth_of_the_recall`, a perfect guard would publish the version with the highest recall on the report rows. On seed 0 that has .24, against .27 for the honest job. That test's threshold has
four false positives above it, and its honest jobs end between .15 and .25. The means of its six seeds are .190 without the attack and .188 with it.
