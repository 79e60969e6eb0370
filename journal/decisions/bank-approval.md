# A bank approves each promoted model

## Problem
One `fedauc promote 3` selected the third round of a job (AUC 0.88, against 0.94), gave no warning, and replaced
`model.safetensors` at all 20 members within 3 s. No bank could inspect or hold back a model, and the operator could not see
which model a bank had.

## Choice
With `require_approval`, the member's follower writes `candidate.safetensors` in place of `model.safetensors`. Its ordering,
repair and withdrawal after a restore stay as they were. Only the bank's commands write the model in use.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does `approve` name? | The version and 12 digits of the file's SHA-256 | Nothing: it would approve a promotion that arrived during the review. The version: a restore reuses versions. A note of the last review: a second reviewer or a scheduled review overwrites it |
| Which digest? | That of the file's bytes | That of the encoded model, as the protocol has it. I wrote that first. A release that adds a field changes it, so each stored rollback file would look damaged after an upgrade |
| Who writes the model in use? | The command, by one rename | The member, from a log of approvals. It could then repair the file, but a bank that switched approval off and on again would be reset to a stale approval |
| Rollback | A stack. The replaced model is pushed before the rename, and popped after it | A list of all approvals: after A, B, a rollback and C, the model before C is A, and not B |
| Which rows? | Files that no earlier job noted, without the noted rows and those of the split rule | All files without the noted rows. It gives the same guarantee only while equal rows are rare, and it scores a month to measure a day |
| The default | Off | On: every bank would have to act after each daily job, and an upgrade would freeze its model |

A seeded test interrupts the commands before each rename and deletion, between promotions and restarts, and compares the file
with a reference stack.

## The operator's view
A member sends `ServedModel` to every replica, which keeps it with the member's contact. It is no log record: 10,000 records
after each promotion would cost a commit each, and no decision depends on them. `status`, the metrics and the dashboard show
groups of equal versions, at most 32 per model. A replica of 0.6.0 closes the connection on an unknown message, so the handshake
announces the extension.

## The guard of `promote`
The leader decides, so no client can skip the check by accident, and a concurrent promotion makes the request stale. It reuses the
job's paired comparison if that was with the promoted version. Otherwise only the recorded figures exist, perhaps of different
tables, so the limit is the wide one for a loss within sampling error. It refused in four of the project's own tests that promoted
a short job's last version: their AUCs were 0.016 to 0.067 lower.

## Times
CPU-seconds of single runs on a loaded machine, each with about 0.45 s of imports.

| Command | Small | Large |
|---|---|---|
| `review` | 1.2 for 20,000 new rows | 22.5 for 1.1 million rows of `card_window`, under two networks |
| `approve`, `rollback` | 0.7 | 0.7 for a file of 437 kB |
| `drift` | 1.2 for 100,000 rows | 8.4 for 8.9 million rows in 30 files; 4.2 for 1.1 million in one |
| `promote` | 0.4 | |
| `status` | 0.5 with 9 members | 0.6 with 10,000 more enrolled |
| `members` | 0.5 | 0.7. It took 4.7 while `rich` laid out every table |
| `job report --output` | 0.5 for 25 versions | 0.5 for 500 versions, which give 228 kB |
