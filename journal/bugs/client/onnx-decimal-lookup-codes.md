# ONNX loses the lookup weights of codes from a decimal column

- **Found by:** an independent model tester.
- **Symptom:** With `mcc` as `DECIMAL(38,10)`, cast to text for the graph, 3,088 of 30,000 scores differed from `predict`,
  by up to 3.0. The job had no `features.public`. In 0.3.0, 29,378 differed.
- **Cause:** A frequent code without an indicator is a listed lookup value, which the graph matches with at most two decimal
  zeros. [The earlier fix](onnx-code-decimals.md) covered only the code's quantity, whose pattern also lacks `0E-10`.
- **Fix:** Standard ONNX can replace a substring, with `StringSplit` in a `Loop`. With that one operation, the graph strips the characters that
  a key ignores, removes decimal zeros, and folds the non-ASCII letters of the listed values. This also fixes codes with leading punctuation or
  tabs, and mixed case. `0E-10` is the code 0, also for digests; 0 is never hidden, so no stored digest changes.
- **Test:** `tests/client/onnx/test_values.py`.
- **Cost:** CPU time for four columns of 247 non-ASCII names, in one run on a busy machine:

  | | Hidden, before | After | Public, before | After |
  |---|---|---|---|---|
  | Loading the graph | 75 ms | 444 ms | 92 ms | 920 ms |
  | One row | 0.7 ms | 0.7 ms | 0.2 ms | 0.4 ms |
  | 2,000 rows | 32 ms | 40 ms | 8 ms | 21 ms |
  | 2,000 rows in swapped case | 32 ms | 29 ms | 22 ms | 153 ms |

  An independent model tester measured higher costs. With one column of upper-case Cyrillic merchants, 31,000 rows take 3.2 to 5.2 s of CPU
  time, against 0.20 to 0.38 s before. Loading takes 0.5 to 0.6 s, against 0.1 s. Four public multi-script columns loaded in 6.3 s, against 0.2 s (one run).

- **Still open** (`tests/known_issues/test_reading_and_export.py`): compatibility forms that no listed value has, because each of the
  thousands would need a loop, and text that is neither NFC nor NFD.
