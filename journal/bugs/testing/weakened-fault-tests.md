# Fault tests had become easier

**Found by** a model's review of the project's history.

| Test | Strict form | Result |
|---|---|---|
| The overload test's control | A job without flow control has an election | Restored at 2 Mbit/s, in `test_job_on_a_slow_link_keeps_its_leader_only_with_flow_control`. At 20 Mbit/s the control still checks lost members and time |
| Promotions in the fault campaign | Also between jobs | [A submission now repeats its attempt](../coordinator/repeated-request-ids.md). `test_submission_survives_a_promotion_just_before_each_of_three_attempts` puts a promotion at the worst moment. On one machine, a copy of the campaign that also promotes between jobs passed all its checks, with 163 promotions. The campaign for separate machines is unchanged |
| Leaked sockets | Also with a running cluster | `test_closed_client_leaves_no_socket_open` counts the control ports alone, because the members' thread opens other sockets at any time |
| The dashboard's browser tests | Never skipped in CI | `.ci/run` installs chromium |

**The simulator's slow disk** delays only the syncs that start during its fault. Before, a batch of 40 syncs kept its
whole delay after the fault had ended, which contradicts the premise of the final liveness check. A model that had not
written the change read it: each sync during the fault has the same delay as before, and no limit changed.

**Not changed:** `simulate` connects 16 members at a time per process, and its stall timeout grows on slow links. Both
are behavior of the command. The README's known issues list the election after simultaneous handshakes.

**Cost:** about 10 s of test time.
