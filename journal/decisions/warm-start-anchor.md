# The anchor of a warm start

## Problem

Nothing retained the parent's rows. Without the bank that holds two thirds of a new pattern, its recall fell from .49 to .14 in one
job. The penalties and the changed class prior caused about half each. After a revocation, a warm start with 250 reference fraud rows
ended up to .026 below its first version, and its validation rows could not detect that.

## Options

| Option | Result |
|---|---|
| No penalties | Recall .21 of .49, and an AUC of .880 |
| Penalties centred on the parent | .33. In a chain of four jobs it compounds overfitting: AUC .9229 against .9336 |
| A proximal term on the weights | .25-.39. A new pattern was then not learned (.01 against .41) |
| Averaging the final weights with the parent | Almost as good as an anchor after a revocation |
| A penalty on linearized score changes | +.0085 AUC after a revocation on mixed-12. It stores a weight vector, whose layout the working set changes |
| **A penalty on the reference rows' score changes** | Two bytes per reference row, whatever the model's size |

The centred penalty and the linearized anchor are in `experiments/learning/`.

## Each part's gain

The consortium of `tests/training/leader/test_learner.py`, one seed. Cells are the AUC of a pattern that one member holds; the parent has .916-.919,
and a model that never saw it .51.

| Warm start | One job without the holder | Three | One job with the pattern newly present |
|---|---|---|---|
| Neither | .674 | .612 | .911 |
| Damped steps | .742 | .606 | .911 |
| The anchor | .864 | .715 | .885 |
| **Both** | .871 | .725 | .868 |

On the end-to-end test's data, ten warm starts after a revocation ended .006 below their parents on average, and .022 at worst. Every
version stayed at least .015 above the cold start's final AUC, so that test's expected failure is gone.

An anchor to a poor parent would stop the job. So a gain that exceeds the rejection limit drops it and resumes the descent. From random
weights, a warm start then equals a cold start.

## What remains

On the month data, a job without the main holder keeps about two thirds of the pattern's recall, because the reference has few rows near the
pattern. Four times the damping changed nothing. The promoted model is protected by withholding that job's promotion.

`benchmarks.quality.new_column` gives two members a pattern on a column that the parent does not use, at 5% of all fraud. A cold start reaches an
AUC of .90 on it, and a warm start does not. At 200 columns, one seed, `shift` and `both_tails`:

| Warm start | Newest weights | Published | Holders' weight |
|---|---|---|---|
| As released; also with 13 rounds, less damping or more momentum | .50; .50 | The same | 1/2 to 1 |
| The third such job | .60; .62 | The same | Down to 1/16 |
| Without screening (`shift`) | .70 | The same | |
| Four damped rounds of the pair loss first | .72; .61 | The same | Down to 1/8 |
| Five rounds of descent first | .64; .62 | The same | Down to 1/16 |
| The same, with an anchor on falling scores only | .84; .75 | .64; .68 | 1/2 to 1 |
| The same without an anchor | .87; .83 | .59; .65 | 1 |

There are three causes. Damped steps fit the pattern so slowly that screening cuts its holders first. The anchor slows them further. And
the validation rows see only the pattern's cost, .006, so selection discards a version that has learned it. Descent rounds also cost half
again the rounds, and more forgetting (.21 against .27 of .44). No variant was adopted. A fix needs selection that trusts the members' own loss.

## Only falling scores

The penalties that [stopped the drift](warm-start-drift.md) made both results worse. Forgetting lowers a pattern's scores and learning raises them, so the
anchor need not be symmetric. Cells are the share of a cold start's pattern AUC above 0.5, on the test's consortium, means of three seeds.

| Weight of falling; rising scores | Kept without the holder | Newly learned |
|---|---|---|
| 1; 1, with the earlier penalties | .90 | .88 |
| 1; 1 | .84 | .84 |
| 1; 0 | .83 | .94 |
| 2; 0.5 | .92 | .87 |
| **2; 0** | .92 | .93 |
| 3; 0 | .94 | .92 |

With 2 and 0, the mean curvature is still the one that the step assumes. A larger weight would also keep a hostile member's pattern longer.

## The promoted model

`benchmarks.quality.month.absent_holder` runs the promotion rule on a deployment. The rule first covered members with 10% of all fraud rows. With a window
of seven days, bank-03 has about 5% of them, and still two thirds of the new pattern. Its first absent day was then promoted, because the held-out table lacks
the pattern, and the recall fell from .517 to .363. A pattern's main holder has at least its rows of that pattern, so the limit is now 1%.

## Six rounds are too few

The shorter plateau windows cut a warm start from 8-11 rounds to 6. The test's consortium showed no loss, but on the month data a new pattern's recall after one job fell from
.36 to .17: the validation rows lack the pattern, so their plateau says nothing about it. Day 38 of the tuning seed from a parent of day 32, means of four seeds. A cold start has .41.

| Change | Rounds | The pattern's recall |
|---|---|---|
| None | 7 | .17 |
| The earlier curvature sampling | 7 | .17 |
| No screening | 10 | .22 |
| The earlier penalties | 8 | .25 |
| No row clipping or sum noise | 8 | .30 |
| **At least 10 rounds** | 10 | .27 |
| At least 12 | 14 | .29 |
| At least 10, with half the damping or a momentum of 0.8 | 10-11 | .30 |

Less damping was not adopted, because its oscillation was not measured.
