# An ONNX export verified a module against itself

- **Found by:** an independent model tester.
- **Symptom:** a module that read a parameter through a Python list was exported, and differed from `predict` by up to 0.03. A module
  that used one layer twice was refused.
- **Cause:** the export loaded the weights into the instance that `predict` uses, and then compared the graph with that changed instance.
  Scoring in turn left a plain tensor in a shared layer of that instance.
- **Fix:** the export takes a new instance. The first module is now refused, and the second is exported.
- **Cost:** one more call of the factory.
- **Tests:** `tests/client/onnx/test_module_scoring.py`.
