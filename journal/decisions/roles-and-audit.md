# Roles and the audit trail

**Problem.** A trial needed full operator rights, and one replaced the promoted model. No record named who submitted or cancelled a job.

| Question | Options | Choice |
|---|---|---|
| Where the role is | An attribute of an operator's certificate, or a role of its own | A role of its own. Code that tests for `operator` then refuses the new roles, as do replicas of 0.4.0, which would ignore an attribute |
| What a new request type gets | A list of forbidden requests, or of granted ones | Granted ones. A test fails until each type has its roles listed |
| Where the author is | A separate audit record, or a field of the change's record | The field. Two entries could be split by an election. It is omitted when unset, so versions' digests do not change |
| How it is read | A scan of the log, or a list in the replicated state | The list. A scan reads every version and held-out chunk, and the list grows more slowly than the list of jobs |
| Reads | Record them, or not | Not recorded. Each poll of a job's progress would become a commit |

An analyst cannot read the log, because it holds the held-out tables of other people's jobs.
