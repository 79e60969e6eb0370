# Saving a model to `.` raised a bare `ValueError`

- **Found by:** an independent model tester, as a lead.
- **Symptom:** `save_model(model, ".")` raised no `FedaucError`. Nor did `export_onnx`.
- **Cause:** The temporary file's name derives from the path's, which is empty.
- **Fix:** Both write through one function, which refuses a directory.
- **Test:** `tests/client/test_file_errors.py`.
