# The manual contradicted itself

**Found by** a model's comparison of all promises in the manual, which listed 25 pairs of statements.

**Cause.** An exception stood on one page, while another page stated the rule without it.

**Fix.** Each page now has the exception, or links to it. No behavior changed. Three apparent conflicts with the
measurements were missing conditions:

| Statements | Resolution |
|---|---|
| A small set's margin is 0.009, and a run lost .0116 | That run had [1,000 reference fraud rows](../../decisions/noise-screen.md), for which the margin is 0.012 |
| Reversed labels are named given 32 rows of each class, and 6 of 15 members were named | Drawing that set again (regional-300 with data seed 0, job seed 401) gives 6 members with such rows. The job was not run again |
| The pages counted different numbers of attacks | The grid counts combinations and strengths, and the simulator's page lists names |

The manual also said that `min_rounds` overrides `rounds`, and omitted `--address` from a worker host's renewal.

**Test.** None, except that `tests/test_links.py` checks the links.
