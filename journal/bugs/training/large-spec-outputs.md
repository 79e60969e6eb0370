# Large outputs in `[[features.spec]]` lower the AUC

**Found by** an independent model tester. 0.3.0 has it too.

**Symptom.** With `outputs = [-50, 0, 100]` instead of `[-1, 0, 2]` for one column, a job reached .800 instead of .842, without a finding.

**Cause,** not traced further. Fitted specs give inputs of about unit scale, and training does not normalize others. Outputs may be up to 100.

**Rejected fixes.** Scaling the outputs restores the AUC, but the manual promises them as written, and stored weights depend on them.
A lower limit refuses released job files. A scale inside the model needs a new model format; it was not tried.

**Fix.** Scaling was adopted later, except for a parent's outputs: see [decisions/warm-starts-and-model-limits.md](../../decisions/warm-starts-and-model-limits.md).
