# A long series in a select list gets 53200

Status: open

In short: each row's series is made as one array.

2027-01-10. An independent model review of the manual found this written there as a limit. `SELECT generate_series(1, n) FROM t` may get `53200` once `n` is over 300,000. A lone series with constant bounds does not.

**Cause.** It is `unnest` of an array, which may have 4 MB.

**Why it stays.** No cure has been built. The recursion that serves other types takes a round for each value, so it would slow every short series. Two levels of `unnest`, the first over the starts of pieces, would do for a lone call, but not for calls that go in step.
The cure is an `unnest` that counts, and needs no array.

**Test.** `ConstantsTest.aLongSeriesMayStandInASelectList`, expected to fail.
