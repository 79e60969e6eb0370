# A worker host received 512 held-out rows

- **Found by:** two independent model testers.
- **Symptom:** a job's probe rows were in the memory of every worker host, also after `fedauc erase`.
- **Cause:** the feed withheld the table's chunks from hosts, but `LoadJob` carried the plan, with its probe rows.
- **Fix:** no worker gets them. Only the leader's trainer reads them, so local workers need no other message than hosts.
- **Cost:** none. The message is smaller.
- **Test:** `test_no_message_to_a_worker_host_has_a_held_out_row` searches all of a host's messages for the rows.
