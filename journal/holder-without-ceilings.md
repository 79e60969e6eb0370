# A large holder beside very small members fails a job (open)

- **Found by:** a model developer, as a remainder of [first-round-row-counts.md](first-round-row-counts.md).
- **Symptom:** without ceilings, a job fails if one large fraud holder has only a few members with one or two fraud rows beside it.
- **Cause:** the holder's limited rows leave the class under `min_sum_rows`.
- **Fix:** none. Enrolling ceilings avoids it.
- **Test:** an expected failure in `tests/known_issues/test_small_members.py`.
