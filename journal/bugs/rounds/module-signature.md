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
