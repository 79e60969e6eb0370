# Repair flooded a slow link

**Found by** an independent model tester. At 10 Mbit/s, one damaged entry of 3.6 MB cost about 100 MB and stopped
commits for over 70 s. Four such entries were never repaired.

**Cause.** Every peer was asked for each entry again every 0.4 s, also while its answer was in transit.

**Fix.** A batch ends at 1 MiB. One over 4 KiB goes to one peer at a time. The next peer is asked after a refusal,
2 s without a byte, or an answer to a later probe, which shows a loss. In one run of each original case, the longest gap
between commits was 0.8 s, and the four entries took 14 MB.

**Failed attempt.** Without the probe, a leader's other traffic hid a request that was lost at a start. A fault
campaign on real processes waited 90 s for that repair.

**Tests.** `test_slow_link_carries_each_large_entry_once`, `test_other_traffic_does_not_hide_a_lost_request`.

**Cost.** A silent peer delays a large repair by 2 s, once.
