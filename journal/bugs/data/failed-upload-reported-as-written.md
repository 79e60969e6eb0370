# A failed upload to S3 was reported as written

- **Found by:** an independent model tester.
- **Symptom:** `export` and `predict` exited with 0 after a part or the completion of the upload had failed. The
  previous object stayed.
- **Cause:** `pyarrow.fs.copy_files` drops the error of closing the stream, and Arrow reports the errors of its
  background writes only there.
- **Fix:** The upload uses `open_output_stream` in a `with` block. That block completes the upload also after an
  exception, so one `write` passes the whole memory-mapped file. The other writers were read for the same mistake: local
  outputs go through `replace_file`, which syncs and raises, and the archive checks each PUT.
- **Test:** `test_upload_succeeds_exactly_if_it_replaces_the_object` in `tests/data/storage/test_s3_clients.py` fails
  each request of an upload in turn.
- **Cost:** None.
