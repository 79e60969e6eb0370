# One text matcher for ONNX and predict, and `torch.export`

## Problem
A graph matched text in three ways: a regular expression per indicator, loops of string replacements for listed lookup
values, and a hash of characters for digests. Each had to mirror `compute_key`, and each missed other spellings. PyTorch modules
were traced, and 89 lines guessed which Python branches the trace had frozen; nine cases were known to be wrong.

## Text
| Option | Result |
|---|---|
| An alias table after trimming and lowering; `predict` refuses other spellings | Not built. Stored models would stop scoring spellings that they accept today, and buckets need the hash anyway |
| Keep the standard-operator matcher for models without hashed values | Not built. It keeps about 330 lines, and two of the three known differences |
| **Exact text, else the hash of the key, for all values** | Chosen |

`ValueMatcher` holds the tables, and both sides read them. The graph builds a number's key from each digit's decimal power,
which covers padding, digit groups, decimal commas and exponents in one rule. It has no loops or branches.

The price is that every graph with a text input needs ONNX Runtime. `--standard-operators` writes a graph with only the exact
table, and its contract says so. Choosing that graph automatically would have changed ONNX Runtime users' scores silently.

Fifteen models that release 0.4.0 wrote, with random weights, scored 59,752 rows with generated spellings. `predict` gave identical
scores, and the new graphs were within 1e-5 on all. Among 60,000 random texts, 104 differed, all of them neither NFC nor NFD.
The graph does not reorder combining marks; that remains a known issue. The same texts showed that `ß` before a combining mark
was hashed differently in Python and in the graph. Python now agrees with the graph.

| card_window, random weights; thread time on a busy machine, one run | One row | 20,000 rows |
|---|---|---|
| A 0.4.0 model, exported by 0.4.0 | 1.7 ms | 1,131 ms |
| The same model, exported now | 2.0 ms | 648 ms |
| A model with buckets | 0.7 ms | 563 ms |

## Modules
`torch.export` refuses all six branches on row-dependent sizes, and exports the three valid modules that the inspection refused.
It also exports `nn.Unflatten` and in-place operations on views, which the trace got wrong.

Two guesses were wrong. The new exporter is as inexact as the old for `atan2`, floor division, `%` and `logsigmoid`, so
`onnx_operators.py` stays. And its optimizer deletes `+ 1e-8`, which turned a guarded division into NaN on 1,035 of 4,096
rows. The comparison with `predict` found that, and the optimizer is off.

The tests of `ForwardPass` keep their modules, and now assert a refused export. Their thresholds are out of the generated rows'
range, so only the exporter can find the branch. Two tests of the comparison relied on the trace's omission of in-place
operations; they now omit the operation themselves while exporting.

The standard graph [now matches spellings too](../bugs/client/standard-graph-missed-spellings.md).
[The last differences](last-onnx-differences.md) were closed later.
