# float64 changed or broke stored PyTorch models

- **Found by:** an independent model tester, in the fix of [equal-rows-scores.md](../../decisions/equal-rows-scores.md).
- **Symptom:** a module that uses `torch.finfo(rows.dtype).eps` got scores that differed by up to 0.8. Modules with
  `Size.numel`, a scripted submodule, a `dtype` argument or complex numbers were refused.
- **Cause:** the conversion assumed that a module computes the same function in every dtype.
- **Fix:** the conversion covers these cases. Each block is also scored in float32, which counts wherever float64 fails or disagrees.
- **Failed attempt:** float32 blocks that are padded to one size. Equal rows still got different scores.
- **Test:** `tests/training/holdout/test_equal_rows.py`.
- **Cost:** a second copy of the module and a float32 pass, whose time was below the noise of a loaded host. Where float32
  counts, as for a module that reads a number's bits, equal rows may not tie, as in 0.3.0.
