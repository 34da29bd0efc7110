# A sorted subquery loses its order in UNION ALL (open)

2027-01-05

**How it shows.** `(SELECT score FROM t ORDER BY score DESC) UNION ALL SELECT 0 LIMIT 3` may give 0 first, and `string_agg` over such a union sorts by its text.
PostgreSQL's plans without parallel workers give each branch in turn, in its own order. It does not promise that, but reports with a heading and a total line lean on it.
An `ORDER BY` on the whole union avoids it.

**Cause.** The branches run at once, and [an implied order](a-subquery-makes-limit-ignore-the-order.md) ends at a set operation.

**Why it is open.** The union would have to carry each branch's number and keys as hidden columns, and wait for a sort by them. That was not tried.

**Test.** `OpenDifferencesTest.aSortedSubqueryKeepsItsOrderThroughUnionAll`, which is expected to fail.
