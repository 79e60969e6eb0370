# A segment exceeded 64 MiB

**Found by** an independent model tester, who saw 67,161,783 bytes. **Cause.** A segment was sealed after it had reached
the limit. **Fix.** It is sealed before an entry that would not fit. **Test.**
`test_segment_does_not_exceed_its_size_limit`. **Cost.** None.
