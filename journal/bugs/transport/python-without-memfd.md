# No replica started on conda-forge's Python

**Found by.** An independent model tester.

**Symptom.** `AttributeError: module 'os' has no attribute 'memfd_create'`.

**Cause.** CPython has that function only if it was built against glibc 2.27 or newer.

**Fix.** Call the running system's C library instead. A temporary file was rejected, because a write to its mapping can
wait for the disk, on the loop of consensus.

**Tests.** `test_link_memory_needs_no_optional_function_of_the_python_build` in tests/transport/test_flow_control.py
fails without the fix. The tester's script, which deletes the attribute, passes.

**Cost.** None.
