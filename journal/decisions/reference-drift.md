# Drift that the median member shares is not noise

**Problem.** On instant_scams, the members hold 90 days and the held-out table has the next seven. An all-honest job (seed 0) excluded its largest member,
with 20% of the fraud rows, in 12 of 47 versions. Its last version kept 62% of the fraud weight and 55% of the legitimate weight.

**Cause.** The noise screen assumes that the part of the discrepancy that its basis misses is sampling error, unless a member adds noise.
With every weight forced to 1, that part had up to 55 times the limit. Somebody had to be blamed, and the largest member correlates most with any sum.
But the median group had nearly the same discrepancy as the sum in each round, so no minority had caused it.

| Statistic, on recorded products | instant_scams, honest | regional-300 and flights | Result |
|---|---|---|---|
| The median's norm, in sampling errors | 2.6 to 8.6 | 1.3 to 15.5 without an attack | No threshold separates them |
| The share of the missed part that the median explains | About 0.7 in most rounds, and over 0.9 in the largest | About 0.2 under `shared_noise`; about 0.5 under `input_injection` | Chosen |

The screener returns that share in sixteenths. The leader keeps a moving sum of the shared part minus the rest, and adds it to its limit on noise.
An attacker's noise is part of the rest, so it lowers that sum.

| Change, added in this order | instant_scams |
|---|---|
| The moving sum | Seed 0 kept about 99%. On seed 1, one round without a shared part reset the sum, and the kept weight fell to 70% |
| The sum falls by at most 30% a round | No finding on seeds 0 and 1. They kept 90% and 94%, with test AUCs of .9255 and .9267 |
| Failed attempt: the step also uses the shared part in full, instead of the reference's gradient | 95% and 97% kept, but .9242 and .9226. One large step gave the largest member 12 times the typical norm, which named it at once |
| The mean drift counts as sampling error, and a finding from one round needs 16 times the typical norm | No finding on seeds 0 to 2. Hashed buckets arrived at the same time, so the gain of this row is not known |
| Drift starts only once a round's shared part exceeds all sampling errors | Without this, the reference's own error counted as drift, and 12 noisy members of 60 kept their weight in a test |

**Cost.** Where drift is real, hostile members can hide noise of its size. With two live replicas the median group may hold a hostile member, so no drift is credited.

**Test.** `test_drift_that_most_members_share_is_no_noise`.
