# `compare` scored its models on different rows if the table changed

**Found by** an independent model tester. One model differed from itself by 0.068 after a file was replaced, and an added file gave a traceback.

**Cause.** Each model's pass listed and opened the files again.

**Fix.** Both passes read one `Dataset`, which keeps its list of files, and raises an error if one changes. One pass for both models was rejected without a run: they can read one column as different types.

**Test.** `test_both_models_are_scored_on_one_version_of_the_table`.
