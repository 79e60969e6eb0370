# Members in another zone trained on the reserved days of a table with a named zone

- **Found by** an independent model tester of [an earlier fix](zone-names-move-stored-days.md), which left this case open.
- **Symptom.** With `has_member_rows = true`, the table had timestamps like `...-05:00[America/New_York]`, and a member had UTC. That member trained on five hours of each reserved day.
- **Cause.** The table's rows kept the days that they spell, as stored rules and members of 0.5.0 require. Every other instant had its day in UTC.
- **Fix.** The rule's flag for reading zone names became its `time_zone`. It is the zone that the table names, or else UTC, if that changes the day of no row. Members convert every instant to it.
  So the table's days, stored rules and older members are unchanged.
- **Rejected.** A fixed offset as the zone of a table with `-0500 EST`. After the next change of daylight saving time, the inherited rule would differ by an hour from members of 0.5.0 that agree with the table today.
  That case, and a table that names several zones, stay a known issue.
- **Left.** A warm start keeps the zone. After a table changed from New York to UTC, a member of 0.5.0 with UTC selected other rows than the newer members, and got the finding `shared_rows`.
- **Cost.** A member of such a job needs the system's time zone database. Without it, its files are refused with that reason.
- **Tests.** `test_table_with_a_named_zone_reserves_the_same_rows_of_a_member_in_any_zone`, `test_every_instant_has_its_day_in_the_time_zone`.
