# Validation: rejecting steps, stopping, and selecting weights

> Superseded by [one-stopping-rule.md](one-stopping-rule.md) in its rules for stopping and selection.

## Problem

With no held-out label in training, every job ran 200 rounds, and could export weights far below an
earlier version (0.708 after 0.743, on 500 columns of which five were informative).

## The split

Half of the held-out table is the report, because screening needs about 1,000 reference fraud rows and
flights has 2,041. The top bits of the row hash select the report, so a larger `reference_fraction` only
adds reference rows; the low bits select the validation quarter. No other share was tried. Reference
rows travel as ordinary held-out chunks that come first, so a new leader reads only those.

## Stopping

The prototype stopped on the AUC of the shared scores. That does not see overfitting, and hostile members
control it. The first rule here, a gain of less than 0.0006 in the highest validation AUC over six rounds,
stopped regional-300 at round 22 (.9745) or 34 (.9762) on one seed: a maximum keeps one lucky round. The
rule now compares two means. Replayed on 40-round traces of eleven tables, one seed each:

| Window | Gain that starts the waiting rounds; ends the job | Mean rounds | Mean (worst) loss against round 40 |
|---|---|---|---|
| **3** | **.0005; .0005** | 28 | .0004 (.0010) |
| 3 | .0008; .0008 | 25 | .0007 (.0019) |
| 3 | .0012; .0007 | 24 | .0008 (.0019) |
| 4 | .0010; .0006 | 28 | .0004 (.0012) |
| 4 | .0014; .0010 | 26 | .0006 (.0019) |

A falling AUC counts as a plateau, because that is how an overfitting job ends. Hostile noise can use
this: attacked jobs stopped near round 23, and running to 36 recovered 0.002 of a loss of 0.007. Rejected
steps count for nothing. The first nine rounds are ignored, because the AUC can dip while the L1 penalty
rises (0.006 on trees-40, which then gained 0.019).

## Selection

The highest validation AUC is mostly noise among the last versions of a converging job, and later
versions have heard the slow members. So the job takes the newest version within one paired standard
error of the highest. The state holds the best version's rank of each validation fraud row, and at most one
more weight vector. The factor of 1 and the rejection limit (0.002 plus three standard errors) were not tuned.
A slow decline within that error is not caught: a PyTorch module on crashes (57 validation fraud rows) ended
0.004 below its best version. Tables with under 16 validation fraud rows rely on the penalties alone.

## A warm start with a small held-out table

The end-to-end test revokes one of five members, and requires a warm start to reach a cold start's final
AUC minus 0.005 sooner than the cold start. With secret noise it failed now and then. Six runs each:

| Held-out fraud rows | Cold, final AUC | Warm, first version | Warm, final | Rounds: warm; cold |
|---|---|---|---|---|
| About 500 | .889-.902 | .923-.927 | .899-.927 | 1; 16-27 |
| About 5,000 | .927-.931 | .936-.938 | .932-.938 | 1; 11-13 |

The first guess was noise in the report rows, and a larger table as the fix. A review refused that: the
larger table also has ten times the reference rows, so it is easier. With the small one, the warm start can
end 0.026 below its first version. The likely cause is that it forgets the revoked member's rows, and has too
few validation rows to notice. The test runs both sizes. [warm-start-anchor.md](warm-start-anchor.md) has the fix, and
[waiting-schedule.md](waiting-schedule.md) the later rules for stopping and selection.

## A loss must not excuse itself

Selection allowed a loss of 1.5 standard errors. If one or two of 37 fraud rows lose most of their rank, the standard error is as large as the loss.
A warm start on reversed labels then published up to .014 below its parent (mean .005 over 16 seeds, with more dropout than today's). Between two equally good models, gains mirror
losses, so selection now estimates the error from the gains alone: at most .004, and .002 on average (12 seeds). Chains of three jobs on the month data, birds and `cards` changed by at most .0002.

## Selection discards a pattern that the reference lacks

In `benchmarks.quality.new_column`, the cold starts' median pattern AUC fell from .87 and .77 on commit e2de0f2 to .68 and .51 on a9c6cb2. In two traced jobs the newest weights
had .87 and .92, and the selected ones .82 and .71. The earlier standard error gave the same medians on the ten jobs, and neither screening nor the stronger penalties caused it.
Which change made it more frequent was not found. A fix needs selection that also trusts the members' own loss.
