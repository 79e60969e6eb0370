# Repair flooded a slow link

**Found by** an independent model tester. At 10 Mbit/s, one damaged entry of 3.6 MB cost about 100 MB and stopped
commits for over 70 s. Four such entries were never repaired.

**Cause.** Every peer was asked for each entry again every 0.4 s, also while its answer was in transit.

**Fix.** A batch ends at 1 MiB. One over 4 KiB goes to one peer at a time. The next peer is asked after a refusal or
2 s without a byte, and at the latest 120 s after the batch began. In one run of each original case, the longest gap
between commits was 0.8 s, and the four entries took 14 MB.

**Test.** `test_slow_link_carries_each_large_entry_once`.

**Cost.** A silent peer delays a large repair by 2 s, once.
