# `predict` made a private output readable by all

- **Found by:** An independent model tester.
- **Symptom:** A file of mode 0600 had 0644 after it was replaced.
- **Cause:** `replace_file` created the new file under the umask.
- **Fix:** It copies the mode and the group, and as root the owner, for every command. If it cannot set the group, the
  group's rights are limited to those of all users. It also refuses to replace a device or a pipe.
- **Test:** `test_replaced_output_keeps_its_mode`, `test_pipe_is_not_replaced`.
- **Cost:** None known.
