# `LIKE` of a view forgot lengths and precisions

Status: fixed

In short: a view records only its columns' types.

2027-01-10. Found by an independent model review of sequences of statements.

**Fix.** `ViewColumns` plans the view's query as `CREATE TABLE AS` would.

**Not chosen.** Recording the modifiers with the view would leave out the views of earlier releases, and would go stale when a `VARCHAR(n)` beneath is widened.

**What the fix broke.** An independent model review of it got `0A000` for views that call the catalog's functions, since the query was planned with no session's names. A plain view is now read by its name.

**Cost.** `LIKE` of a view that cannot be read now, as over a materialized view with no data, gets that error.

**Test.** The end of `columns.sql`.
