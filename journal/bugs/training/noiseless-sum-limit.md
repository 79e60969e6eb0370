# Sums of just over 24,000 rows had no noise, and revealed rows

- **Found by** the privacy benchmark.
- **Symptom.** A fit to 180 sums of 30 seeds recovered 76 of 24,500 fraud rows: 0.31%, against a limit of 0.2%. 65 were among the hardest 5%.
- **Cause.** Clipping and noise ended at 24,000 rows, which do not yet hide each other.
- **Fix.** They end at 32,000 rows, and until then the noise keeps 0.75 of its full deviation. Sums of under 15,800 rows are unchanged,
  so their measurements still hold. The history checker has the same rule.

| Fraud rows | Noise | Recovered | Within twice the error limit | Lowest error |
|---|---|---|---|---|
| 24,500, before | None | 76 | | 0.11 |
| 24,500, repeated with `--sum-noise 0` | None | 45 | 92 | 0.12 |
| 24,500 | 0.725 of the full deviation | 0 | 0 | 0.55 |
| 32,500 | None | 0 | 7 | 0.33 |

Each is one fit: `row_recovery DATA --jobs 30 --views sums --rounds 8 --sums 180 --steps 8000 --dampings 0.3 0.1`. `DATA` is
`synth --members 200 --rows 1000000 --fraud-rate 0.0245 --seed 72`, or `0.0325`, with its largest member split in two so that every row is in every sum.
The second fit ran on a first version of the rule, which gave that sum 3% less noise. A longer fit may recover more.

- **Test.** `test_sum_of_under_32000_rows_has_three_quarters_of_the_noise`. Two tests of `test_sum_noise.py` need a sum without noise, and now have eight
  full batches instead of six. The expected failure `test_honest_holder_of_a_new_pattern_keeps_half_of_its_weight` has 34,600 fraud rows
  instead of 30,600, to keep its sums without noise.
- **Cost.** Sums of 24,000 to 32,000 rows now need clipping, whose time was not measured, and about 50 KB more per broadcast. That includes a class with
  six or seven large holders, and a consortium of 40,000 fraud rows while a fifth of them are late or excluded.
  On the table of 24,500 rows, seeds 301-305 lost a median of .0024 AUC against `sum_noise = 0`, and .0051 at worst. The median recall at 0.1% rose from .189 to .204.
  There, `shared_noise` with `count_inflation` by a small set cost .0019 to .0036 on three seeds; the rest of the attack grid was not run.
