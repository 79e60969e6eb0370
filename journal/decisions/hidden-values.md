# Hidden values

> Superseded in whole or in part by [Rare values in hashed buckets](rare-values.md).

## Problem
The spec listed every text with 5 held-out rows, unless the column's name looked personal. A `descriptor` column in
which 15% of the rows are transfers between people put 60 names with IBANs into every member's model. A column that
was redacted on day 1 and filled on day 2 skipped even the name rule in a warm start. Rare values cannot simply be
dropped: merchants are worth 0.04 AUC on `cards` ([high-cardinality.md](high-cardinality.md)).

## Options
Only the last was built. The others were rejected by reasoning.

| Design | Why not |
|---|---|
| More name rules, or patterns for IBANs and addresses | A person's name has no pattern |
| A 32- or 64-bit hash per value | Hashing 10^8 guessed names against 2,000 digests of 32 bits gives 46 false matches, so it lists them |
| Hashing into 8,192 buckets | Lists nothing, but every merchant shares its weight with others, and unknown values cannot be counted |
| A retrieval table (XOR filter) | It cannot be extended without the texts, so a warm start would lose the merchants that are absent for a day |
| **Digests of log2(64 n) bits for n values** | Chosen. A guess matches by chance with probability 1/128 to 1/64, and positions are stable in a warm start |

A digest carries its length, so later jobs add longer ones; the longest match wins. Two values of one table that
collide get more bits. A match is evidence of about 64 to 1, so a column with few possible values can still be
enumerated. The ratio is a judgment: each doubling halves the unknown values that borrow a weight, and doubles that evidence.

The first limit for listing a text was 50 rows and 0.5%. That hid all three cities of a 120-row table, so a value
with a tenth of the rows is always listed.

## ONNX
Standard ONNX cannot read a string's characters. `StringNormalizer` lowers only ASCII in the one portable locale.
Storing digests of further spellings would have fixed that, but two spellings that match the same index confirm a
guess, and exactly the names with accents would have had them. ONNX Runtime's `Tokenizer` splits a string into characters,
so the graph folds, trims and hashes them as `compute_key` does. A test compares both on about 3,000 spellings.

| Month table, 831 inputs, random weights; CPU time on a busy machine | One row |
|---|---|
| One subgraph per column | 5.4 ms |
| All numeric columns in one matrix, with a binary search; hidden values hashed | 2.4 ms |
| Spelling patterns inside an `If`, which runs only for text without an exact match | 1.1 ms |

One matrix of ramps, [columns, rows, 28], would have needed 39 KB per row, so it was not built.

## Lost features
- A column of up to 128 values had no lookup weights, so eight such columns shared 384 indicators and lost the other
  640 values. A warm start had its own selection, which dropped a column's lookup weights when it fell to 128 values.
  One selection now serves both, and gives a lookup weight to each value without an indicator.
- `median_income_zip` was taken for a code. Its values do not help: they are as irregular as a code's. More words in the
  name rule fix the known names, and any other such column now gets both encodings, at five more terms.
- The missing value's spellings included `none`, and had priority over the category `None`.

| One `simulate` run each, six members of 60,000 rows; recorded AUC | Before | After |
|---|---|---|
| Eight columns of 128 values; of 129 | 0.758; 0.864 | 0.875; 0.865 |
| A quantity named `households_zip`; named `households` | 0.829; 0.887 | 0.881; 0.887 |
| Files of that run with a name from its `descriptor` column | 10 | 0 |

The second encoding's 3,000 useless lookup weights probably cost the remaining 0.006.
