# A round waited for ever after a restart

**Problem.** With release 0.4.0, nothing committed for 90 s after one of 1,184 faults, although all three replicas were healthy. That run's files were not kept.
The same campaign and seed stalled again during the work on generations, after the 62nd fault. A restarted replica had become the leader 0.1 s after its
start, while a wiped one caught up. Promotions kept committing, and the job reported "waiting for connected members: updates from 0 of 3 members".

**Wrong guess.** A committed snapshot might have made the trainer hang. But the kept directories trained on after a restart.

**Likely cause.** Both replicas of a pair dial, and each sends on its newest connection, so two requests can change order just after a start.
The helper dropped an `AddKeys` that preceded the epoch's first `StartRound`, and relied on the message count to end the epoch. Once the late message
had arrived, the counts matched. No update could then be checked, and nothing was logged. The simulator had missed it, because it keeps role messages in order.

tests/rounds/roles/test_helper.py delays that message, and without the fix ends with the same job status. That does not prove that the two stalls had this cause: no
state was dumped in either, and 330 further wipes and disk errors without the fix caused no third.

**Fix.** The helper keeps early keys until the round starts, as it already did with early levels. Ending the epoch instead would repeat the round. In 150 simulated
schedules in which 3% of the role messages could overtake others, no other order caused a violation with the fix.

**In the simulator.** The workload `overtaking` now keeps that order, with changes of generation and an archive that takes up to 2 s per request.
None of 300 schedules had a violation. Without the fix, 6 of 100 stalled. Two first versions failed for the harness's sake: the archive stayed slow after the
faults had ended, and a task's whole duration is fixed at its start.
