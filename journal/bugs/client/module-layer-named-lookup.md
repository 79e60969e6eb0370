# A layer named `lookup` failed its job

- **Found by** an independent model tester, as an `IndexError`.
- **Cause:** the lookup table's tensor name replaced the module's `lookup.weight`.
- **Fix:** the table's name gets leading underscores until it is unused. No cost.
- **Test:** `test_layer_may_be_named_lookup`.
