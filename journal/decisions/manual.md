# A manual by reader

**Problem.** The docs were 34 pages and 56,000 words in one directory. Earlier edits had shortened them by compressing
sentences, so exceptions stood before rules, and procedures in table cells. A bank's engineer had to find its four steps
at the end of the operator's deployment page. The job keys were on four pages, and error messages on seven. Most of the
results page, and the README's timings, were of release 0.3.0.

| Option | Result |
|---|---|
| Compress further | Rejected. It had caused the problem |
| Generate the command and key references from the source | Not built. `--help` already has every option, and a key needs a sentence that links to its topic. `tests/test_manual.py` checks that the lists are complete instead |
| **Pages by reader, each with its purpose, an example and then the exceptions** | Chosen. There are 44 pages and 45,000 words, with a new tutorial, a glossary and three references |

The words came from two places. The [earlier results](earlier-results.md) moved here. The design pages lost constants
that only the code needs, such as the handover's delays and the link estimator's special cases. I first also cut the
rules for suspects, and had to restore them: the history checker is written from those, and not from the code.

## The trial

A model followed the pages on loopback, with a non-editable installation and one process per replica and member. It set
up a consortium, joined with a signing request, retrained with `id_column`, evaluated, staged a job, added a model and a
worker host, and erased tables. It restored the cluster in all three ways: from the archive, from one survivor and from
a copy. The tutorial's code blocks ran unchanged, except for the ports. The `sudo` and systemd steps, S3 and a proxy
were not run.

No command failed. These points were unclear or wrong:

| Observation | Change |
|---|---|
| Without an archive, the setup never ran `reconfigure`, although `status` asks for it | It is now a step of the setup |
| During a restore, `status` calls every new replica unreachable, with `does not name this key` | The procedure says that this is expected |
| The consent was said to be pinned by the first job, but an evaluation pins nothing | The page says "training job" |
| The dashboard's picture was of an earlier release | A new one showed [two faults of the page](../bugs/coordinator/dashboard-labels-and-member-order.md) |
