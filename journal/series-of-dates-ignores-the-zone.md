# A series of dates ignored the time zone

2027-01-06

**How it showed.** Found by an independent tester of the clients, under the zone that JDBC sets by itself. In `Europe/London`, an hourly series over 29 March 2020 had 25 rows where PostgreSQL has 24, and the
epochs of a daily series were those of UTC.

**Cause.** PostgreSQL takes a date as midnight in the session's zone wherever a function accepts either kind of timestamp. We knew that only of `date_trunc`.

**First fix.** A series of dates or quoted times now counts as a truncated date does: its epoch needs UTC, and an offset [that may meet it](offset-in-a-time-literal-is-ignored.md) is refused,
in a series' bounds too. `date_bin` of dates needs UTC. Steps of hours were refused too, but an independent tester showed that bounds which are columns escaped that.
And all arithmetic still read the clock: in London, 30 March 2020 less 29 March was `1 day` here and 23 hours in PostgreSQL.

**Second fix.** `ClockChanges` knows which of the binder's variables would have a zone, through subqueries, groups, windows, set operations, `VALUES`, `USING` and recursion. A cast takes the zone away.
A difference, a sum with hours, `date_bin`, a `RANGE` frame and the step of a series then go through UTC by the region's rules, with the new functions `TO_UTC` and `SHIFT_IN_ZONE`. Plain timestamps beside them are left alone.
In a region that has skipped a midnight since 2000, so do truncation and whole days. As in PostgreSQL, a daily series there stays at one o'clock after such a night.

The value is still the clock's reading, which cannot tell the two passes of a repeated hour apart. PostgreSQL reads it as the second, so a result in the first fails with `0A000` when it is computed.

**Rejected.** Refusing all arithmetic in a query that truncates a date would refuse what analysts commonly write. A pass over the finished plan comes too late: by then constants are folded, and sums are additions of microseconds.

**Test.** `SessionZoneTest`, whose answers are PostgreSQL 15's. Four hourly series that it expected to be refused are now expected to be answered.

**Cost.** Outside UTC, a query with a series of dates is refused the epoch of any timestamp column. The new functions work row by row, and hide their operand from pruning and seals;
in a region such as `America/Santiago` that includes every `date_trunc` of a date. An hourly series over the night when the clocks go back is refused, perhaps after its first rows.
So is that night's `g + INTERVAL '1 hour'` in New York, which used to print correctly. A cast to `TIMESTAMP` avoids all of these. Plans in UTC are unchanged.

**Still open.** Whole days that lead into a skipped hour stay there, unless the region skips midnights: in London, 01:30 on 28 March 2020 plus a day should be 02:30. Nor is a midnight moved in a region that last skipped one before 2000.
Sending every sum through the zone would cure both, but would make the commonest calendar joins work row by row. A zone that is given as a POSIX rule has no rules here: an hourly series is refused, but other arithmetic reads the clock.
`SessionZoneTest.daysThatEndInASkippedHourShouldMoveOn` is expected to fail.
