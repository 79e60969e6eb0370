# A stop for an operator's versions named the last lost one

- **Found by** an independent model tester.
- **Symptom.** Versions 5 to 8 were lost, and the members had restarted. After the next submission, `fedauc status` said that the log lacked version 8, as if 5 to 7 were safe.
  With members as witnesses it said 5, as the manual does.
- **Cause.** `check_seen_versions` recorded the version that the operator had seen. Its test lost exactly one version, so both were equal.
- **Fix.** It records the version after the log's newest.
- **Cost.** None.
- **Test.** The case with version 9 of `test_operator_that_has_seen_a_lost_version_stops_the_cluster`.
