# Testing each member against the sum's difference from the step rows

**Problem.** Five of 100 members removed the boosting stage's whole gain with noise, where the report stated a margin of .009. The limits on norms allow each member three times
a typical difference, and a coalition's offsets add up, whereas honest differences cancel. The alignment screen ignored the leaves and large members, and took many rounds.

**Decision.** `screening/correlation.py` tests each member's contribution against the sum's difference from the step rows. It runs in the round itself, on the cells, the leaves and the counts.
