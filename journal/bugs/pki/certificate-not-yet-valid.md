# Certificates that were not yet valid locked the operators out

**Found by.** An independent model tester.

**Symptom.** A leader whose clock jumped back before its certificate's start refused every new connection, but kept
leading and stayed ready. A renewal from a clock two hours ahead had the same effect on all replicas.

**Cause.** Only handshakes checked the validity period.

**Fix.** A valid certificate stays in use until its successor is valid. A replica whose own certificate is invalid by its clock is
impaired, so it hands over and is not ready.

**Tests.** `test_renewal_is_used_only_once_it_is_valid` in tests/pki/test_certificates.py and
`test_replica_whose_clock_precedes_its_certificate_is_not_ready` in tests/coordinator/test_replica.py fail
without the fix. The tester's two scripts pass.

**Cost.** Twelve `stat` calls a second on each replica's event loop.
