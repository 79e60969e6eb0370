# One label model for the checks and the weights

## Problem

Chargebacks arrive 5 to 45 days after their payments. In 0.6.0 that gave four wrong results under defaults:

- The rule against lost labels expected the same fraud rate on every day, so large banks left out their newest eight days.
- It took its expected rate from all days outside one gap. A second gap made that rate 0, and both gaps trained.
- The rule against offset labels measured a day only along the usual fraud's direction, and spared an attack only if the day had 1.5 times
  the usual fraud rate. A young day has a fraction of its labels, so a new scam's day was left out.
- A fraud row of last week counted as much as one of two months ago, although it stands for ten.

## The model

`expected labels = rate * legitimate rows * maturity(age)`. The member picks the most probable of about 1,000 curves: prompt labels, the job's
declared curve, delays, and falls of fraud. Falls are in the grid so that they can win: the member then uses no weights.
