# After an upgrade, members declined an unchanged job

- **Found by** an independent model tester: 0.2.0 ignored `count_per_card_id` as an identifier. 0.3.0 inferred a feature, to which no member had consented.
- **Cause:** a warm start inferred every ignored column again, but members consent in advance only to constant, empty and rare ones.
- **Fix:** a warm start keeps any other reason of its parent, unless `features.numeric` or `features.categorical` lists the column.
- **Test:** `test_parents_identifier_becomes_a_feature_only_if_declared`.
- **Cost:** such a column needs that declaration. A cold start still infers it, and needs the members' consent.
