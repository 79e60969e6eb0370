# A version's scores depended on the module's revision and process

- **Found by** an independent model tester: after two lines of `__init__` were swapped, a model file gave AUC .69 instead of .83.
  With a buffer from `np.random.permutation`, each run of `predict` gave other scores.
- **Cause:** weights were assigned by position, and nothing recorded the module's code or buffers.
- **Fix:** the leader stores a `ModuleSignature` with the job: parameter names and shapes, and scores for fixed weights and rows.
  Every process orders the weights by it, and refuses a module that contradicts it or whose two instances disagree.
  A digest of the buffers would miss code, and depend on the processor's rounding. An older file's tensor names serve as its signature.
- **Tests:** `tests/rounds/leader/test_submission.py`, `tests/client/test_modules.py`. The buffer script now expects the refusal of its job.
- **Cost:** model format 4. A member prepares a module job again at its start, because the announcement has no signature; not measured.
  Older versions in the log, and their flat files, have no signature.

## Versions without a signature (open)

- **No exact check exists for a flat file.** Take a module that applies one layer to each of two columns, and its revision with the two layers declared in the other order.
  The first on one table, and the second on that table with the columns' values exchanged, can end with the same weight vector and the same metrics. If both columns hold the same values in each class, the specs are equal too.
  The two files are then equal, and need different scores. The earlier argument used files without metrics, so it had not shown that.
- **Failed attempt:** score rows whose columns are drawn independently, and compare them with the recorded scores of legitimate rows. On `bank_pilot` and `instant_scams`, the Kolmogorov-Smirnov
  distance was .02 to .05 for the right order, and .19 to .48 with two layers exchanged (three seeds each). But a correct model of two columns with a correlation of .98 gave .37 on three seeds, so stored models would be refused.
- **The argument does not hold for a version in the log.** Until its table is erased, scoring the report rows again would reveal the change. That was not built: the client, which runs the module, would need the table's chunks.
