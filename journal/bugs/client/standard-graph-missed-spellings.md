# A graph with standard operators scored other spellings as unknown values

- **Found by:** a model's review of the documented limits. `SHOP 7 ` got the score of an unknown shop, and no error.
- **Cause:** the graph had only the table of exact texts. The wrong guess was that standard ONNX cannot read a text's characters.
- **Fix:** `RegexFullMatch` can tell whether the character at one position is in a class, which is one bit of it. With one node per bit and position, the graph
  builds the matrix of characters that `Tokenizer` and `MurmurHash3` give the default graph. Everything after that is shared, so no spelling rule has a second copy.
  The alphabet holds only the characters that can spell a listed value or a number.
- **Rejected without a run:** one pattern per listed value, which repeats the grammar of numbers and grows with the list. Failing on an unlisted text, which
  stops the scoring of every new merchant. Refusing the export, which leaves other runtimes no model with a text column.
- **Failed first:** ONNX's reference evaluator has no `Scan` over columns or backwards, so the graph now transposes and reverses its matrices.
- **Cost:** with one column of 2,000 shops, the file has 1.2 MB instead of 87 kB. One row takes 0.6 ms instead of 0.08 ms, and 20,000 rows with 2,000 unknown
  shops 107 ms instead of 38 ms (thread time, one run on a busy machine). The runtime needs `RegexFullMatch`, `Scan` and `If`. Only ONNX Runtime and the reference
  evaluator were run.
- **Limit:** a text is read up to 40 characters, or the longest listed value. So a code behind 40 zeros is unknown. Surrounding spaces and punctuation do not count.
- **Tests:** `test_standard_graph_equals_predict_for_random_texts` and `test_onnx_equals_predict_for_random_spellings`.
- **Independent check:** both graphs of a model with rules and two public columns equalled `predict` on 8,100 rows with changed spellings. One call with 200,000 distinct unknown texts took 9.3 s and 1.7 GB,
  against 0.6 s and 0.5 GB before. Listed texts cost no more, and 100 texts of 100,000 characters took 0.06 s. A listed value of 200 characters gave a file of 4.3 MB that loads in 1.7 s (one run each).
