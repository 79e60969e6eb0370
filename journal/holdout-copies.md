# `job check` accepts a table of copies (open)

- **Found by:** a [code review](code-review.md).
- **Symptom:** a held-out table with up to four copies of each row has no finding.
- **Cause:** the check's limit is a factor of four.
- **Fix:** none was tried. Copies [no longer affect the stated margin](margin-outside-its-conditions.md).
- **Test:** an expected failure in `tests/known_issues/test_holdout_copies.py`.
