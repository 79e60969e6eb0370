# A deeply nested message wrote a traceback to the replica's log

**Found by** an independent model tester, among mutated member messages.

**Cause.** msgspec raises `RecursionError` for such a message, and the connection treated only `DecodeError` as the peer's fault.

**Fix.** Both close the connection without a traceback. **Cost:** a handler's own endless recursion appears only as the reason for closing.

**Test.** `test_deeply_nested_message_closes_its_connection_without_a_traceback`.
