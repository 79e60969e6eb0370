# Blocked features made hostile members exceed the margin

- **Found by** a model developer who ran [attacks by stage](../../decisions/stage-attacks.md) on the full tables. On `instant_scams`, a large set cost .019 to .031 AUC in nine of nine jobs, against a margin of .017.
  Its absence alone cost .009 to .014. A small set's `shared_noise@0.25` in the boosting stage later cost .0145 after 40 rounds, against its margin of .009.
- **Cause.** Screening worked: the set lost most of its weight within a few rounds. Its rows then counted as missing, and [the test for missing rows](../../decisions/absent-members-in-rules.md) blocked the best features, above all `payee_bank`.
  1. One distorted cell of 255, with 1% of a class, blocked its whole feature. So did a fraud campaign that only the step rows have.
  2. A block lasted while *any* of the column's cells differed by two standard errors, which one of 255 always does. So one noisy sum blocked a feature for the whole stage.
  3. Cells that lack both classes alike counted as distorted: a new `app_version`, or the country of an absent bank.
  4. A block froze the rules that a false sum had given the feature just before.
  5. Under `shared_noise`, the network stage uses about 2% of the sum's new part, and so fits the step rows. The members' legitimate rows then had up to three times the step rows' mass, and 24 of 50 columns seemed distorted.
- **Wrong guesses.** That the counts were poisoned, and that the stage ended too early. The job without any block has the same counts and the same schedule, and is within the margin.

All figures are the report AUC of single runs in process, after 40 rounds of the stage, on the tuning seeds 77201 and 77202. Each continues a stored network stage. The all-honest jobs have .9479 and .9471.

| Each row adds to the one before, but for the second | Absent | `ipm_offset@2` | `isotropic_noise@0.05` | `shared_noise@0.12` |
|---|---|---|---|---|
| Before; some jobs ended earlier | .9431, .9354 | .9281, .9250 | .9326, .9274 | .9193, .9162 |
| No block at all | .9454, .9471 | .9419, .9421 | .9429, .9417 | .9373, .9353 |
| Distorted bins, each with its own remainder (1, 2) | .9451, .9466 | .9293, .9281 | .9384, .9315 | .9341, .9170 |
| The step rows confirm residuals (4), and a campaign blocks nothing (1) | | .9412 in round 35, .9386 | .9416 in round 34, .9413 | .9369, .9257 |
| [A limit on masses](../screening/inflated-masses-dominate-a-class.md), and amounts instead of shares (5) | | .9429, .9425 | | .9369, **.9250** |
| Only the difference between the classes counts (3) | -, .9471 | -, .9410 | -, .9427 | .9370, .9345 |

Without amounts, the last cell had .9248 in round 30, against .9320. Without the confirmation, it had .9311.

## The fix

`trees/missing_rows.py` now marks bins. A bin stays marked while its own cell differs. `trees/biased_residuals.py` removes the deficits of marked cells, and the residuals of nodes that isolate them.
A whole feature is blocked only if its marked cells lack 2% more of one class than of the other, or a quarter of the missing legitimate rows. A removed residual counts again if the step rows have at least half of it, by two standard errors.
The grower's state has one new field. In a state of 0.5.0, all bins of a blocked column start as marked. No message changed.

## Results

These are whole jobs of `attack_grid` at 709f387c, on the seeds 79101 to 79105, which tuned nothing. Each cell has the median and the worst AUC loss.

| A large set on `instant_scams` | Against all honest; the margin is .017 | Against its absence; .014 |
|---|---|---|
| Absent | .0018; .0032 | |
| `ipm_offset@2` in boosting | .0030; .0051 | .0013; .0045 |
| `isotropic_noise@0.05` in boosting | .0033; .0035 | .0014; .0018 |
| `shared_noise@0.12` | .0041; .0071 | .0017; .0053 |

The honest members kept at least .986 of their weight in the stage. One job without the set named an honest member, in the network stage. No other job named one.
With an almost final form, the small set's job lost .003 after 40 rounds.

The jobs that first showed the bug are harder. Each cell has the loss against all honest, and in parentheses against the absence.

| Seed | Absent | `ipm_offset@2` | `isotropic_noise@0.05` | `shared_noise@0.12` |
|---|---|---|---|---|
| 77201 | .0036 | .0039 (.0003) | .0072 (.0035) | .0114 (.0078) |
| 77202 | .0009 | .0042 (.0033) | .0049 (.0040) | .0132 (.0122) |

The last cell is near its margin of .014. In the traces of that seed, the attack left the network .011 below that of the job without the set.

On rules-40k, with the seeds 79201 to 79203, a large set's `ipm_offset@2` cost .0066 to .0105, and its `shared_noise@0.25` in every second round .0080 to .0097.
[Bursts of noise](hostile-noise-blocks-features.md) are now within the margin, and [emptied cells](emptied-cells-block-features.md) are not.

All-honest jobs on the seeds 7101 to 7105 have their earlier medians: .9478; .433 on `card_window`, and .9349; .236 on `bank_pilot`. `instant_scams` has .9380; .293, where the recall was .295.

## The honest side

Blocks are still needed. These jobs are on `card_window-900k`, with the seed 77401.

| | Before | No block | Only bins | Now |
|---|---|---|---|---|
| A large set is absent, round 40 | .9411 | .9361 | .9401 | .9417 |
| A tenth of the members are slow, round 40 | .9420 | .9333 | .9367 | .9428 |
| The same at the end | .9435; .355 | | | .9443; .349 |

That seed's network stage leaves one honest bank an eighth of its weight. The bank has 0.6% of the legitimate rows, and refers its fraud. The rules learn its absence, its mass grows fivefold, and [it was named](../screening/learned-absence-names-a-bank.md).
Three random streams of the boosting stage give these results.

| All honest | AUC | Recall |
|---|---|---|
| Before | .9445, .9449, .9445 | .386, .377, .369 |
| Without the rule for a quarter of the missing rows; one stream | .9440 | .367 |
| With it; two streams | .9446, .9438 | .357, .363 |
| **And rows count as missing from 0.4% of a class, not 2%** | .9444, .9462, .9451 | .378, .391, .380 |

- **Cost.** On `instant_scams`, drift gives some payee banks more legitimate step rows. While 0.5% of the rows were declared missing, that blocked `payee_bank` or `app_version` from about the tenth round, and two honest jobs had .0013 and .0016 less AUC in round 40.
  Before, such a job lost nothing below 2%, and about .01 above it.
- **Not adopted: a rule from the step rows alone,** which lowers a marked bin whose legitimate step rows outweigh its fraud. It undid a learned absence on a toy table. On the job above, it fired at most 13 times and gained nothing.
- **Left.** The rules still learn the absence of such a bank in part, and it does not regain its weight. The network stage still loses about .01 to `shared_noise` on `instant_scams`, because drift hides that noise.
- **Tests.** `tests/trees/test_biased_residuals.py`, and the last three tests of `tests/trees/test_missing_rows.py`.

## An independent check

A model tester compared the change with the code before it, on unused seeds.

**It found one regression.** Marks lasted only while enrolled members were missing. For a bank that is no member, each round had to find them again, which needs a deficit in the cell.
Confirmed rules can remove that deficit from a second column that has the bank's rows. That column then lost its block, and the rules learned the absence. Marks now also last while a cell shows such a bank.

| Of 27 seeds, those that lose over .002 AUC in `test_rules_do_not_learn_that_a_bank_is_no_member` | Before | With the change | With the repair |
|---|---|---|---|
| The fraud rows with a missing value; about .02 each | 11 | 13 | 8 |
| The legitimate rows of an interval; under .003 each | 1 | 2 | 2 |

Seven of those seeds were selected because a first run failed on them. The remaining failures of the first row are the known issue of members that lack only a bank's fraud rows.
The test now has three seeds that fail without the repair.
A second tester confirmed that. In 24 jobs whose reference has an ended attack, half of them with a member that returns, the repair changed no AUC and blocked no column.

| Other checks, most of them before the repair | Result |
|---|---|
| A member leaves: 6 cases on 10 seeds | All are under the test's limit of .002; the worst has .0019 |
| 156 honest jobs with 4 to 25 members: patterns that the reference lacks, drift, slow, absent and dominant banks | The mean AUC is equal; single jobs differ by -.0037 to +.0024. Both forms name a member in the same six jobs. [One kind of bank loses weight](../screening/inflated-masses-dominate-a-class.md) |
| 3, 6 and 12 large members of `card_window-900k`, one seed | .9362, .9294 and .9342, against .9365, .9288 and .9338. With the repair, the first has .9365 and the last .9342. Both forms name two of the 12 in the network stage |
| 18 jobs in which one country's bank is absent | Confirmed rules now test the country. They raise its scores by at most .03 more than before, and by .17 to .91 less if the bank has 1.5% of the rows |
| An ended attack and an absent member, 8 jobs | None blocks a column. Four did before |
| Scaled, offset and false updates in the rule rounds: 5 jobs on rules-40k and 3 on `card_window-900k`, one seed | A small set cost at most .0037, and a large one .0118. No honest member was named |
| Real processes: a job of 0.5.0 with an absent bank is upgraded in the stage, and loses two leaders. A warm start and a cold job follow, with members of 0.5.0 | All finish, and every running member participates |
| `simulate --audit` on rules-40k, with hostile and slow members, and a killed and a wiped leader in the stage | No violation |
| A new trainer in every round, with marked bins | The models and states are equal |
