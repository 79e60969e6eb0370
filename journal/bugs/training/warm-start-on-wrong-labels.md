# A warm start on wrong labels published the start of its decline

- **Found by** a model's review of the project's history: the test had been given 6,000 held-out fraud rows after it failed with 300.
- **Symptom.** On reversed labels, 4 of 12 seeds ended over .002 AUC below their parent, and the worst .0058.
- **Cause.** The job fell from .98 to .92 and had rejected steps, but published version 2 or 3. That was the last one within the selection's
  tolerance on 37 validation fraud rows, although it had the same harmful updates as the later ones.
- **Fix.** A warm start keeps its initial weights until a version after the fourth is selected, or one has a large gain. If a step is rejected
  before that, and the newest weights are below the parent's by more than the selection's limit, it selects the parent. All 12 seeds now lose nothing.
- **Failed attempts.** Validating on the step rows too (150 fraud rows) left 4 of 12 seeds over the limit. Requiring a loss that would
  reject a step left 2, because a few rows' large losses raise their own standard error.
- **Tests.** `test_warm_start_on_reversed_labels_ends_with_its_best_weights` has its 300 rows again, on 12 seeds.
  `test_rejection_selects_the_fallback_only_after_a_decline` has the rule.
- **Cost.** One more weight vector in the state of a warm start's first five versions.
- **Not fixed.** A decline so slow that no step is rejected still publishes the last version within the tolerance. A pattern that the validation rows lack
  looks the same, and returning to the parent would discard it.
