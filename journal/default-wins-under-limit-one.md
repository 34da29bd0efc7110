# A default after UNION ALL won over the row that was wanted

2027-01-05

**How it showed.** `SELECT rate FROM tariffs WHERE id = 7 UNION ALL SELECT 0 LIMIT 1` gave 0, though the tariff exists. The standard promises no order there, but
PostgreSQL tries the branches in turn, and this is a common way to write "this row, or else a default".

**Cause.** Branches without an order of their own run at once, and the constant always comes first.

**Fix.** Under `LIMIT 1`, with only filters and projections between, each branch gives one row, and that of the earliest branch is kept (`FirstBranch`).
An independent review found that a correlated subquery, such as one over a view of overrides and defaults, still took either. It now takes the earliest branch for each outer row.
A larger `LIMIT` is a look at any rows, and streams as before. So does a union with a recursion, which may have no end.

**Test.** "A row, or else a default" in `sql/orders.sql`.

**Cost.** Such a query waits until every branch has given a row or has ended, and no longer counts as streaming.
It waits for a slow later branch even when the first has given its row, and fails if that branch does. PostgreSQL would not have started it.
