# A sorted subquery loses its order in UNION ALL (open)

2027-01-05

**How it showed.** `(SELECT score FROM t ORDER BY score DESC) UNION ALL SELECT 0 LIMIT 3` could give 0 first, and `string_agg` over such a union sorted by its text.
PostgreSQL's plans without parallel workers give each branch in turn, in its own order. It does not promise that, but reports with a heading and a total line lean on it.
An `ORDER BY` on the whole union avoids it.

**Cause.** The branches run at once, and [an implied order](a-subquery-makes-limit-ignore-the-order.md) ended at a set operation.

**What is fixed.** If one side is sorted, and the other is sorted or is a single row, `OrderedUnion` carries the branch's number and keys as hidden columns. They are the union's implied order.
Such a union now waits for a sort by them. The tests are `sql/sequences.sql` and `OpenDifferencesTest.aSortedSubqueryKeepsItsOrderThroughUnionAll`.

**Why the rest is open.** The order is still lost beside an unsorted side that may have several rows, which includes two headings in a row, and in a chain with more than about 30 sorted branches.
The same cure would sort that side too. It may be a whole table, or a recursion that only the `LIMIT` ends, and such queries stream today. So it was left out. Running the branches one after another would be the cure, and was not built.

**Test.** `OpenDifferencesTest.aSortedSubqueryKeepsItsOrderBesideManyUnsortedRows`, which is expected to fail.
