# A module could not call its last layer with a keyword

- **Found by:** an independent model tester of PyTorch modules.
- **Symptom:** a module called `self.output(input=hidden)`. `job submit` failed with `IndexError: tuple index out of range`.
- **Cause:** the hook that applies dropout read only positional arguments.
- **Fix:** it also takes the keyword `input`. The module then trained on a cluster, and its ONNX graph equalled `predict`.
- **Cost:** none.
- **Test:** `test_dropout_applies_to_a_layer_that_is_called_with_a_keyword`.
