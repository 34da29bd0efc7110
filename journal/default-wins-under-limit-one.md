# A default after UNION ALL won over the row that was wanted

2027-01-05

**How it showed.** Who found it was not recorded. `SELECT rate FROM tariffs WHERE id = 7 UNION ALL SELECT 0 LIMIT 1` gave 0, though the tariff exists. The standard promises no order there, but
PostgreSQL tries the branches in turn, and this is a common way to write "this row, or else a default".

**Cause.** Branches without an order of their own run at once, and the constant always comes first.

**Fix.** Under `LIMIT 1`, with only filters and projections between, each branch gives one row, and that of the earliest branch is kept (`FirstBranch`).
An independent review found that a correlated subquery, such as one over a view of overrides and defaults, still took either. It now takes the earliest branch for each outer row.
A larger `LIMIT` is a look at any rows, and streams as before. So does a union with a recursion, which may have no end.

**Test.** "A row, or else a default" in `sql/orders.sql`.

**Cost.** Such a query waits until every branch has given a row or has ended, and no longer counts as streaming.
`EXPLAIN` at first hinted that it would stream without an `ORDER BY` that it does not have. It no longer does (`ExplainTest.aHintIsGivenOnlyIfTheChangeWouldHelp`).

**What stays open.** The query waits for a slow later branch even when the first has given its row, and fails if that branch does, or times out. PostgreSQL would not have started it,
and before this fix the first row to come ended the query. `FirstBranchTest` shows it, and is expected to fail.

The sort on the branch's number does seal, so the row itself can leave early. But a sort that has given all its rows cannot stop its input, and a `LIMIT` above it cannot reach through it.
That would be new for every sorted `LIMIT`, and was not tried. The fix stays, since a default in place of the wanted row is worse than a wait or an error.
