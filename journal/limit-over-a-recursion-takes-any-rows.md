# A LIMIT over a recursion may take other rows than the first, or not end it (open)

2027-01-05. What [A LIMIT did not end a recursion](limit-does-not-end-a-recursion.md) leaves.

**How it shows.** With a join or a subquery between them, `LIMIT 3` over the numbers from 1 gave 57, 53 and 50, where PostgreSQL gives 1, 2 and 3. So "the first number that is
not taken" may be a later one. Bounding the recursion and using `min` or `ORDER BY` avoids it. And a recursion that has no end of its own, and branches or joins, runs until a timeout
or 53200 if the `LIMIT` above it is in a `WITH` query that is read twice.

**Cause.** A join gives each row once it is certain, matches first. A `LIMIT` that is read twice must choose the same rows both times, so it sorts them all.

**Why it is open.** Rows would have to carry the order in which they were derived, and the `LIMIT` wait until no earlier one can come. That was not tried.

**Tests.** `OpenDifferencesTest.aLimitAboveAJoinTakesTheFirstRowsOfARecursion` and `OpenLimitsTest.aLimitThatIsReadTwiceEndsARecursionThatBranches`, both expected to fail.
