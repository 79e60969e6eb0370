# Members in another zone trained on the reserved days of a table with a named zone

- **Found by** an independent model tester of [an earlier fix](zone-names-move-stored-days.md), which left this case open.
- **Symptom.** With `has_member_rows = true`, the table had timestamps like `...-05:00[America/New_York]`, and a member had UTC. That member trained on five hours of each reserved day.
- **Cause.** The table's rows kept the days that they spell, as stored rules and members of 0.5.0 require. Every other instant had its day in UTC.
- **Fix.** The rule's flag for reading zone names became its `time_zone`. It is the zone that the table names, or else UTC, if that changes the day of no row. Members convert every instant to it.
  So the table's days, stored rules and older members are unchanged.
- **Rejected.** A fixed offset as the zone of a table with `-0500 EST`. After the next change of daylight saving time, the inherited rule would differ by an hour from members of 0.5.0 that agree with the table today.
- **Three cases had no single zone:** such offsets, a table that names several zones, and a warm chain whose table changed from New York to UTC. Members of 0.5.0 and newer ones then select other rows.
  A split now has one rule for each zone that a member may have applied, and a report row must be reserved under all of them. Newer members use UTC if the table has no single zone.
  The reference rows are unchanged. The report loses the hours between the zones, which is 5 of 24 for New York. Starting cold would have served only the third case.
- **Cost.** A member of such a job needs the system's time zone database. Without it, its files are refused with that reason.
- **Tests.** `test_table_with_a_named_zone_reserves_the_same_rows_of_a_member_in_any_zone`, `test_every_instant_has_its_day_in_the_time_zone`,
  `test_no_member_trains_on_the_report_of_a_table_with_several_zones`, `test_warm_chain_reports_no_day_that_members_trained_on_in_an_earlier_zone`.
- **Checked** by an independent model tester: the replaced tests are as strict for the intended parts. With tables of Auckland, Kolkata and Los Angeles, no member trained on a report row.
  For Auckland, the report shrank from 25% of the rows to 11%.
