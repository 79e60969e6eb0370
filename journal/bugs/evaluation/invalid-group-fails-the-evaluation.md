# One member's invalid counts can fail a small evaluation (partly open)

- **Found by** an independent model tester, who traced the simulator's `evaluations`. It has not been run on real processes.
- **Symptom.** A member with 27 of 102 fraud rows and 67 of 818 legitimate rows sent invalid counts. The evaluation failed with 0 legitimate rows.
- **Cause.** That member shared a group of fraud rows with two others, and a refused group's members lose both classes. They held 76% of the legitimate rows, and a class
  stays closed with under a quarter of its rows, or 1,024. With two live replicas, a class of under 1,024 rows is one group, whatever the member's size.
- **Fix.** An evaluation's levels are per term, so an invalid group loses only its own class. Training couples a member's classes because its features would otherwise predict the label, which no count does.
  A member that is alone in an invalid group still loses its other class, if it is alone there too.
- **Tests.** `test_invalid_group_costs_other_members_no_rows_of_the_other_class`, whose 20 cases fail without the fix.
- **Cost.** A hostile member's valid class can count. It could always send valid, false counts.
- **Still open** if the invalid group is most of its class: `test_invalid_counts_of_a_small_member_leave_rows_of_each_class`. With two replicas, a class of under 1,024 rows is one group, and with three, one of under 64.
  Finding the sender needs the products of another group that lacks it. That group or the difference of the two has under 512 rows, or 32, which the screener may not see. So no recount can fix it.

## The simulator's violations before that fix

`python -m benchmarks.faults.deterministic_simulation --workload evaluations --count 700` reported 16 violations, of which 5 are among the first 200 seeds.

| Seeds | Cause |
|---|---|
| 52, 182, 192, 381, 425, 495, 652 | This bug. The first three were traced, and the others have the same message |
| 119, 325, 598, 697 | The documented refusal after a [lost sum](lost-sum-opened-again.md). In seed 119, the absent member had crashed. The others were not traced |
| 270, 295 | The documented refusal if one member is absent or excluded, and an earlier result has it |
| 54, 621 | The simulated operator submitted only evaluations for 10 s. Those committed, but the check expects a version |
| 659 | A member displaced its own update with one under an ended epoch's key. An evaluation waits up to ten minutes for a connected member |

Seed 71 was [a leader's pause](../rounds/pause-or-short-outage-failed-the-job.md), and is fixed. The workload was not changed.

`_is_expected_failure` was checked against the manual. It accepts a refusal only if the difference has exactly the rows of the named member, and one of the two evaluations
lacks that member. So it accepts no more than the manual does, and the second and third rows above are refusals that it could accept. With a leader that refuses after any earlier sum,
5 of 20 seeds reported a violation. The workload does not check that a refusal occurs. A separate check found no two opened sums of equal weights that differ by one member in those 700 seeds.

## The simulator's violations after it

The [second announcement](lost-sum-opened-again.md#segments-and-amounts) changes every schedule. The same 700 seeds then reported 16 violations again. Three were of the check that expects a version within 10 s,
while evaluations committed. That check now also accepts an evaluation's result, and the last training job must still finish. The other 13 remain, and each was traced:

| Seeds | Cause | Expected failure in `tests/known_issues/test_evaluations.py` |
|---|---|---|
| 425, 652 | The invalid group was its whole class, of 51 rows with three replicas and of 162 with two. Seven seeds failed for invalid counts before | `test_invalid_counts_of_a_small_member_leave_rows_of_each_class` |
| 118, 119, 312, 320, 360, 455, 533, 697 | A member of a lost sum missed the repetition, whose `connect_timeout_seconds` is 0.3. Four seeds failed after a lost sum before; the additional commit lengthens that window | `test_evaluation_finishes_although_one_member_of_the_previous_sum_is_absent` |
| 75, 248, 325 | One member's rows were in only one of two sums | The same |

No seed shows the cause of seed 659 now. `test_connected_member_that_never_answers_delays_an_evaluation_by_under_a_minute` is its expected failure. The workload accepts no more refusals than before.

## An independent check of both changes

- **The liveness check had become weaker.** In 89 of seeds 1,000 to 1,399, an evaluation's result satisfied it, so no version had to commit under the lasting faults. With an operator that can start no job under those faults, 4 of 20 seeds reported it.
  The check requires a version again, within the same 10 s. The operator submits no further evaluation once the check has seen a result, so a schedule is unchanged until then. Now 10 of those 20 seeds report it.
  Seeds 1,000 to 1,399 have the same 11 refusals as before, and no liveness violation.
- **The rise in refusals did not repeat.** Of seeds 1,000 to 1,799, 14 have one with the second announcement, and 14 with it patched out. Of those, 7 and 10 follow a lost sum.
  Repetitions of a lost sum rose from 140 to 172, so the longer window is real. Accepting such a repetition would reveal the absent member's rows.
- **Nine refusals after a lost sum were traced,** among them seeds 7320015 and 7320042. In six, a member of that sum was disconnected when the repetition closed. In three, the repetition's screening
  excluded a class of such a member. So waiting for absent members could remove at most two thirds of them.
