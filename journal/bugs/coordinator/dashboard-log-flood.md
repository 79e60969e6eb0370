# Malformed dashboard requests filled the log

**Found by.** An independent model tester.

**Symptom.** Without the password, 0.3 MB of invalid headers wrote 1.6 MB at level `error`.

**Cause.** aiohttp's default logger reports parser errors with the offending bytes.

**Fix.** The server has a logger that drops parser errors, and keeps the handlers' errors.

**Tests.** `test_malformed_request_stays_out_of_the_log` in tests/coordinator/dashboard/test_server.py fails without the
fix. The tester's script passes.

**Cost.** None.

**An independent model tester's check of this fix.** `GET http://xn--/` still wrote a traceback, through the event
loop's handler. That loop now drops such errors (`test_malformed_host_stays_out_of_the_log`).
