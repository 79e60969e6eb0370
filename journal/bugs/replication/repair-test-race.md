# The test of a model file's repair raced with the repair

- **Found by** a run of the suite under load, in which `test_running_member_repairs_a_zeroed_sector` failed once. Its output was not kept, and 12 more runs passed.
- **Likely cause.** The test asserted that the file was damaged while the member could already have repaired it.
- **Fix.** It asserts that on a copy, and then writes the same bytes to the member's file.
- **Cost.** None; the package is unchanged.
