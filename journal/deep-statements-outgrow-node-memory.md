# Deep statements outgrew a node's memory

2027-01-05

**How it showed.** 170 idle sessions that had each sent `EXPLAIN EXPLAIN ...` made a node of 1 GB hold 2 GB.

**Cause.** A session's thread had a stack of 8 MB, and a thread keeps every page that it has touched.

**Fix.** A session has 512 KB. Parsing, binding, rewriting or explaining that overflows it is done again on a thread with 8 MB, which then ends (`DeepStack`). A node runs four of those at once.
A small stack alone would have refused statements that worked, and views make the depth unknown until a statement is bound. `EXPLAIN EXPLAIN` is a syntax error.
An expression too deep for a worker to read gave XX000, and now gives 53200 (`DeepPlansTest`).

**Test.** `AbsurdStatementsTest.sessionsDoNotKeepTheStacksOfDeepStatements`, and `deepStatementsAreAnswered` for what must go on working.

**Cost.** The start of a deep statement's planning is done twice, and it may wait for other deep ones. A thousand sessions can still touch 500 MB together.

**What an independent review found.** Two walks of the plan were left on the small stack, so an INSERT of 300 `SELECT`s joined by UNION ALL got 53200, as did a query of 700.
One now borrows a stack, and the other does not recurse (`AbsurdStatementsTest.aDeepQueryOfConstantsIsStored`, `QuerySizeTest`). `EXPLAIN ANALYZE` of about 500, and a statement with about 1,000 nested subqueries, can still get 53200.
