# Feature encoding

## Problem
One encoding must suit tables that nobody tuned on, be fitted without labels or member statistics,
bound every input (a NaN or a huge value in one row would spoil a gradient), and be expressible in ONNX.

## Options
`python -m experiments.feature_encodings DATA_DIR`: pooled training, 4,000 steps, the best of three
weight decays, median of three seeds. Each row changes one thing. Seeds differ by about 0.001-0.003.

| Encoding | mixed-12 | flights |
|---|---|---|
| Normal score of the rank, level indicators, missing indicators (chosen) | 0.9218 | 0.9007 |
| Mean and standard deviation instead of ranks | 0.8739 | 0.9010 |
| No indicators for integers with at most 12 values | no such column | 0.8939 |
| No missing indicators | 0.9205 | 0.9018 |

- Ranks gain 0.048 on the synthetic data, and nothing on flights, which has no heavy tails. The
  synthetic figure flatters them: the generator applies monotonic transforms to roughly normal
  variables, and ranks undo exactly that.
- Level indicators gain 0.007 on flights, where only `month` has them. They cost 12 inputs.
- Missing indicators gain nothing measurable on either table. They stay because without them a missing
  value equals the median, and they cost one input per column.
- On flights the largest decay won every row, so that grid was too narrow; the tuned reference is 0.9003.
- Not measured: `asinh` of a robustly scaled value. It is simpler, but it compresses all amounts
  below the median into a narrow range, and small amounts are a fraud signal.

## Identical results in ONNX
Trimming and case folding have no portable ONNX operator. So a category carries a lookup table of its
spellings, which NumPy and ONNX's `LabelEncoder` share. Interpolation is a sum of clipped ramps. Cells
are rounded to float32 first, so `0.1` in CSV equals a float32 `0.1` in Parquet. Both sides run the
network in float64. On a model trained on flights, the largest difference over 84,178 rows is 1.4e-6.

## Reading exports
78 mechanical variants of one CSV (delimiters, number formats, title rows and so on) were read both
as a held-out table and as a member's file. They found that decomposed Unicode silently became an
unknown category (fixed), and that spreadsheet day numbers were treated as a feature (fixed only
where the column's name suggests a date). Still silent: a category with a trailing period or
full-width letters is an unknown category. Reading the code found two more: a one-line file such as
`export failed` was read as an empty member, and a column of `F`, `N`, `T` as a boolean.

## Speed
The machine was shared, so differences under about 30% are noise.

| Change | Before | After |
|---|---|---|
| SIMD comparisons instead of `np.interp`, 65,536 values | 34 ns a value | 7.5 ns |
| The same, 300 values | 41 ns | 53 ns |
| The same, loading 100 members (3 million rows, 0.6 million kept), two alternating runs | 1.95-2.15, 2.00-2.05 CPU-s | 1.35-1.40, 2.13-2.21 CPU-s |
| With it: threads for fitting and encoding the held-out table, and text parsed per distinct value | 0.67-1.10 s | 0.37-1.11 s |
| CSV: parse each distinct spelling once, trim only sampled rows; load 1 million rows, three alternating runs | 3.3, 2.6, 4.3 CPU-s | 2.6, 3.1, 2.2 CPU-s |
| The same, predict 1 million rows | 8.5, 5.2, 8.8 CPU-s | 4.8, 4.8, 7.9 CPU-s |

Later, with less load, the 100 members took 0.86-1.23 CPU-s, which extrapolates to about 13 CPU-s for
40 million rows. CSV remains the slowest path: Arrow tokenizes about 220 MB/s on one core, and loading
reads the file twice, labels first. One pass with a reservoir of unconverted rows would nearly halve
that, and was not built. PyArrow also imports pandas when it is installed, which adds to every start.

Spellings, rounded knots and one-pass loading were added later; see [new-user-check.md](new-user-check.md).
