# A long series in a select list got 53200

Status: fixed

In short: `unnest` now counts a series out, and needs no array of it.

2027-01-10. An independent model review of the manual found this written there as a limit. `SELECT generate_series(1, n) FROM t` could get `53200` once `n` was over 300,000. So could a series `WITH ORDINALITY`.

**Cause.** It was `unnest` of an array, which may have 4 MB.

**Fix.** The step is told which of its arrays hold only a start, a stop and a step. A step of zero still fails in an expression, so a row that nobody asks for hides it as before.

**Not chosen.** The recursion that serves other types takes a round for each value. Two levels of `unnest` would slow every short series.

**Test.** `ConstantsTest.aLongSeriesMayStandInASelectList`, and the end of `functions.sql` for the ends of the integers.

**Cost.** One row's series is made by one task, and a `LIMIT` over a table's series of 10^12 values did not end in 8 s. Such a query used to fail at once. It can be cancelled.
