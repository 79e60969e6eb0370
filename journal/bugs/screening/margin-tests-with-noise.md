# The margin tests had become easier

**Found by** a model's review of the project's history. After failures, the screening fixture had switched off the sum noise, the noisy test read the
raised margin from the source and omitted shared noise, and the goal of 0.005 per job had become a mean over four seeds.

**Fix.** The fixture has the default noise again. The noisy test has the literal limit of 0.010. The tests of shared noise's loss, and of false patterns' weight, still run without the noise.

**Not fixed.** Two strict forms are expected failures in `tests/known_issues/test_hostile_members.py`:

| Strict form | 30,000 fraud rows, batches of 6,000 | 6,000 fraud rows |
|---|---|---|
| Each job loses at most 0.005 | Shared noise: up to 0.0064, and 0.0113 with another BLAS kernel | Shared noise: up to 0.0074, and 0.0146 with that kernel. False patterns: 0.0056 |
| False patterns keep under half of their weight with sum noise | 0.49, and 0.66 with another BLAS kernel | 0.91 |

With the noise, the limits of 0.010 per job and 0.005 on average held for shared noise with two of three BLAS kernels, so they would fail by chance.
No change of the screens was tried for them.

**Since [the rule for overlapping scores](margins-on-fresh-seeds.md),** false patterns keep under half of their weight with the default noise and 6,000 fraud rows, and that test
is an ordinary one. With batches of 6,000 they keep 0.64, which is an expected failure. The goal of 0.005 per job stays an expected failure. With 6,000 fraud rows, the three members' absence alone costs 0.0025 to 0.0047 on seeds 0-3.
The norm screen lowers their shared noise until the sum stays under the noise screen's threshold, so the changes to that screen leave those runs as they were.
