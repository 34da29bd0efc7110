# A series of dates ignored the time zone

2027-01-06

**How it showed.** Found by an independent tester of the clients, under the zone that JDBC sets by itself. In `Europe/London`, an hourly series over 29 March 2020 had 25 rows where PostgreSQL has 24, and the
epochs of a daily series were those of UTC.

**Cause.** PostgreSQL takes a date as midnight in the session's zone wherever a function accepts either kind of timestamp. We knew that only of `date_trunc`.

**Fix.** A series of dates or quoted times now counts as a truncated date does: its epoch needs UTC, and an offset [that may meet it](offset-in-a-time-literal-is-ignored.md) is refused,
in a series' bounds too. A step of hours or less is refused unless the zone is known to keep its offset between the bounds. `date_bin` of dates needs UTC.
An independent tester showed that bounds which are columns escaped this, so after a truncated date or a series of dates, a bound that is made from any timestamp column counts too.

**Tried and undone.** The binder followed which variables would have a zone, and sent their differences, sums, frames and steps through UTC, while each value stayed the clock's reading.
An independent tester found that this broke queries that had been right, which was worse than the bug:
- A skipped midnight moved to one o'clock on only one side of a comparison. In `America/Asuncion`, `date_trunc('month', d) = '2023-10-01'` silently lost the whole month, and joins in `America/Santiago` lost a day a year.
- So did any sum that jumped a skipped hour: in London, an hourly series joined to `date_trunc('hour', t)` lost that hour's rows. A table that was filled from a truncated date stored the moved midnight.
- A reading cannot tell the two passes of a repeated hour apart, so a result in the first was refused. One row of that Sunday failed `t > date_trunc('day', d) + INTERVAL '1 hour'` in London. So did a `RANGE` frame, and an hourly series that ended before that hour.
- The new functions worked row by row, so a range join to a calendar went from 1.3 s to more than 45 s.

Keeping a part was rejected, since errors that cancel today would cease to. With differences alone, `g + (t - g)` is no longer `t`. With sums that take the reading in a repeated hour,
`g + INTERVAL '1 hour' - g` is two hours on that day, and a recursion that steps back by hours never leaves it.

**Test.** `SessionZoneTest`, which holds the tester's cases too.

**Cost.** In such a zone, a query with a series of dates is refused the epoch of any timestamp column, and an hourly series needs constant bounds with no change of the clocks between them, even where the old answer was right, as for the count of a whole year's hours or a join to hourly totals.
That includes a series between plain timestamp columns, if the query has truncated a date before it. `SET TIME ZONE 'UTC'` avoids all of these, and so do bounds such as `d::date::timestamp`.

**Still open.** Later arithmetic on such a value reads the clock, and so misses a change of it: in London, 30 March 2020 less 29 March is `1 day` here and 23 hours in PostgreSQL, and 29 March plus 12 hours is noon here and 13:00 there.
Nor is a midnight that a zone skips moved to one o'clock. The cure is a type that holds a moment, to which the other operand of every comparison is converted. Refusing all arithmetic on timestamps in a query that truncates a date
would refuse what analysts commonly write. Three tests in `SessionZoneTest` are expected to fail.
