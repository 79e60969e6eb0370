# The dashboard contradicted the log

**Found by** an independent model tester, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A rolled-back version seemed live, "not promoted" or merely replaced | The page compared version numbers | The view lists the promotions, in [log order](dashboard-ordered-promotions-by-clock.md) |
| "The held-out table has a fault: at 2 of 3 members", in a waiting job of six | Only members that had reported were counted | Until a job has finished, all its members count |
| One list held an attacker and honest members | The banner had no reasons | One line per outcome |
| Members that a round waited for stayed "participated" | Rows used only committed versions | They show "missing" during the wait |
| At 390 px, the warning of a stale page was out of view | Only wide screens kept banners in view | That warning always stays |

**Tests.** `tests/coordinator/dashboard/test_browser.py`, `test_table_of_a_running_job_has_a_fault_only_if_most_members_report_it`.

**Cost.** None known; not measured.
