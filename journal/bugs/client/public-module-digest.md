# A new text took a known text's weight in a module's warm start

- **Found by:** an independent model tester.
- **Symptom:** after `features.public`, a risky merchant restarted from a weight of 0.
- **Cause:** a module has no room for a second input, so the most frequent text that matched a digest replaced it.
- **Fix:** a digest that several texts match stays a digest.
- **Test:** `tests/client/test_modules.py`.
- **Cost:** those texts share one weight and stay hidden until a cold start.
