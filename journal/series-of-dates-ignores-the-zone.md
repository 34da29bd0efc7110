# A series of dates ignored the time zone

2027-01-06

**How it showed.** Found by an independent tester of the clients, under the zone that JDBC sets by itself. In `Europe/London`, an hourly series over 29 March 2020 had 25 rows where PostgreSQL has 24, and the
epochs of a daily series were those of UTC.

**Cause.** PostgreSQL takes a date as midnight in the session's zone wherever a function accepts either kind of timestamp. We knew that only of `date_trunc`.

**Fix.** A series of dates or quoted times now counts as a truncated date does: its epoch needs UTC, and an offset [that may meet it](offset-in-a-time-literal-is-ignored.md) is refused,
in a series' bounds too. A step of hours or less is refused unless the zone is known to keep its offset between the bounds. `date_bin` of dates needs UTC.

**Test.** `SessionZoneTest`.

**Cost.** In such a zone, a query with a series of dates is refused the epoch of any timestamp column, and an hourly series needs constant bounds. Bounds of type `TIMESTAMP` avoid both.

**Still open.** Later arithmetic on such a value reads the clock, and so misses a change of it: in London, 30 March 2020 less 29 March is `1 day` here and 23 hours in PostgreSQL. Nor is a midnight that a zone skips
moved to one o'clock. No type tells these values from plain timestamps, so the only cure short of a new type is to refuse all arithmetic on timestamps in any query that truncates a date, which analysts commonly write.
`SessionZoneTest.theTimeBetweenTruncatedDatesShouldCountAChangeOfClocks` is expected to fail.
