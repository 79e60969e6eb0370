# High-cardinality columns

> Superseded in part by [Rare values in hashed buckets](rare-values.md).

## Problem
`merchant_id` was ignored as an identifier, and other codes were cut to 128 indicators. An indicator
costs about 120 parameters. In the `cards` preset, 40 of 20,000 merchants carry 15% of the fraud.

## Options
Day 1 of `fedauc synth --preset cards` (20 members, about 6,400 fraud rows), 24 rounds in process,
judged on day 2's held-out table. One seed each; a recall has a standard error of about 0.008.

| Encoding of `merchant_id` and `mcc` | Parameters | AUC | Recall at 0.1% |
|---|---|---|---|
| Ignored | 22,486 | 0.8866 | 0.102 |
| 128 indicators each | 53,462 | 0.9039 | 0.103 |
| The merchant's smoothed fraud rate in the reference step rows, out of fold; no `mcc` | 23,091 | 0.9253 | 0.158 |
| One trained weight per value, 4,096 merchants | 27,080 | 0.9274 | 0.112 |
| The same, all 6,764 merchants with 5 held-out rows | 29,704 | 0.9292 | 0.110 |
| The same, and 16 indicators each (chosen) | 33,576 | 0.9277 | 0.111 |

- The reference fraud rate is nearly as good here, and far simpler. It was rejected because it uses
  no member's rows: it needs a fresh held-out table with many fraud rows, which this preset provides
  and a consortium may not. It would also publish held-out labels per merchant.
- The 16 indicators gained nothing here. They stay so that a column's main values can interact with
  other columns. On `trees-40`, whose two columns have 172 values, all indicators gave 0.8350 with
  60,908 parameters, 16 gave 0.8347 with 38,241, and 64 gave 0.8361 with 45,953.
- Hashing was not built: standard ONNX has no hash operator. So a merchant with fewer than 5 held-out
  rows has no weight. On day 8 that excluded 8 of the 40 compromised merchants, and 4% of their fraud.

A row carries the value's index as one input, times 2⁻⁴⁰. Dense layers see zero, so `LookupModel`
wraps any network, and rows stay one float32 matrix.

## Scale and penalty
The reference rate's better recall showed that the trained weights were too small: at most 4.5,
where the 0.1% threshold lies 8 above the median. The first guess, a larger scale alone, overfitted
(day 1: 0.9245 at scale 3). The penalty had to change with it. Cells are AUC / recall on the next day.

| Scale, precision, width | Day 3 | Day 7 | Day 2 | Day 6 | `trees-40` |
|---|---|---|---|---|---|
| 1, the hidden weights' penalty | 0.9323 / 0.128 | 0.9424 / 0.182 | 0.9230 / 0.119 | 0.9462 / 0.157 | 0.8350 |
| 3, 1, 1 | 0.9331 / 0.148 | 0.9435 / 0.180 | | | |
| 3, 3, 0.5 | 0.9328 / 0.160 | 0.9426 / 0.193 | | | |
| 6, 3, 0.5 | 0.9334 / 0.159 | 0.9441 / 0.194 | 0.9223 / 0.151 | 0.9466 / 0.185 | 0.8335 |
| 12, 3, 0.5 | 0.9332 / 0.152 | 0.9442 / 0.204 | | | |
| 6, 10, 0.2 (chosen) | 0.9350 / 0.159 | 0.9429 / 0.214 | 0.9261 / 0.152 | 0.9469 / 0.178 | 0.8320 |

With precision 3, one weight grew to 32. The chosen prior costs 0.003 on `trees-40`. On day 8, which
was not used for tuning, the recall at 1% on compromised merchants rose from 0.59 to 0.78; tuned pooled
LightGBM has 0.86. The recall at 0.1% is 0.221 against its 0.272.

## Privacy
The opened sum has one element per value, so the leader learns whether a round had a fraud row with
that merchant, and about how many, but not from which member. That is acceptable for a business and
not for a person. So only names of businesses and places are exempt from the identifier rules, and
any other column with thousands of values must be listed in `features.categorical`.

## Left
- ONNX matches a lookup value against a list of spellings, not a pattern. Patterns for 8,192 values
  would take an estimated 15 MB. A merchant with other padding is known to `predict` only.
- The margin against hostile members was not measured on a table with merchants.
