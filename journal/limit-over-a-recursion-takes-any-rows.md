# A LIMIT over a recursion may take other rows than the first, or not end it (open)

2027-01-05. What [A LIMIT did not end a recursion](limit-does-not-end-a-recursion.md) leaves.

**How it shows.** With a join or a subquery in `WHERE` between them, `LIMIT 3` over the numbers from 1 gave 57, 53 and 50, where PostgreSQL gives 1, 2 and 3. So "the first number that is
not taken" may be a later one. Bounding the recursion and using `min` or `ORDER BY` avoids it. And a recursion that has no end of its own, and branches or joins, runs until a timeout
or 53200 if the `LIMIT` above it is in a `WITH` query that is read twice.

**Cause.** A join gives each row once it is certain, matches first. A `LIMIT` that is read twice must choose the same rows both times, so it sorts them all.

**What is fixed.** A subquery in the select list keeps each row once, so the `LIMIT` beside it now goes first. The rows that it takes are numbered, and sorted by that number after the
subquery's join (`Ordering.firstDerived`). Such a query now waits for all its rows. The tests are `sql/sequences.sql` and `OpenDifferencesTest.aLimitAboveAJoinTakesTheFirstRowsOfARecursion`.

**Why the rest is open.** That cure does not carry over. A written join or a subquery in `WHERE` may drop or repeat rows, so nobody knows beforehand how many to take. Numbering all rows and sorting
afterwards would wait for the recursion's end, which the `LIMIT` may be there to bring about. The `LIMIT` would have to wait only until no earlier row can come, and joins do not report that. That was not built.
The rows may also be others if the `LIMIT` is in a query further out than the subquery, or if the recursion branches or joins and the subquery is correlated by more than equalities, which reads the `LIMIT` twice.
An independent review found the same beside a subquery if the recursion is a bounded `UNION`, or the query has a window, and that `EXISTS` over such a `LIMIT` may not end an endless recursion.

**Tests.** `OpenDifferencesTest.aLimitAboveAWrittenJoinTakesTheFirstRowsOfARecursion` and `OpenLimitsTest.aLimitThatIsReadTwiceEndsARecursionThatBranches`, both expected to fail.
