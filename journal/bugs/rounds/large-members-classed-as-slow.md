# Two late answers removed the largest members from a whole stage

**Found** on [separate machines](../../decisions/three-sites.md), in one of three card_window jobs. A boosting round allowed 0.37 s after its opening, and the largest
members compute for about that long. From version 49, two or three members were missing. The held-out AUC fell from .9484 to .9418, and reached .9522 three rounds
after the waiting rounds had brought them back, 140 rounds later. The time to target was 148 s, against 84 s. Jobs in one process have no deadlines, and cannot show this.

**Cause.** The deadline ignored a member's size, although its computation grows with its rows. And a slow member got no model before the waiting rounds, so its delay
was never measured again. The number of missing members only grew: 2, 3, 4, 6.

**Fix.** A member has an allowance of its excess share of the rows times `slow_member_timeout_seconds`. A slow member gets one model after 16 times its delay.

| Change | Its own evidence |
|---|---|
| The allowance | The same seed, with the three largest members limited to 2 cores: 81 s to the target, and a median of 300 members |
| The second measurement | In another job, 29 members became slow in the first rounds. All had returned by version 18 |

**Rejected, without a measurement.** A longer `straggler_timeout_seconds` lets any small member delay every round. An allowance by the whole share would
lengthen the rounds of a few equal members, of which none computes longer than the others.

**Cost.** A hostile member with a tenth of the rows can add 0.6 s to each prompt round. A slow member computes during a seventeenth of the time, so it may still be busy when a waiting round opens.

**Tests.** The last four of `tests/rounds/policy/test_timing.py`. `test_boosting_stages_survive_faults[12]` had no failover in its four schedules, with or without this change.
It still runs those, and then further seeds until one has a failover.
