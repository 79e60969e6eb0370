# A warm start refused the unchanged `[model]` table of a module of 0.1.0

- **Found by** an independent model tester. `job submit` said that the parent `has another [model] table`, although the same table had trained it.
- **Cause:** 0.1.0 stored its default `hidden_sizes = [64, 64]` also with `module`. The default is now unset, and `resolve_warm_start` compares all fields.
- **Fix:** A table that names only the parent's `module` is accepted. It has no cost.
- **Test:** `tests/client/test_modules.py`.
