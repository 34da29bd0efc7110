# A default after UNION ALL won over the row that was wanted

2027-01-05

**How it showed.** Who found it was not recorded. `SELECT rate FROM tariffs WHERE id = 7 UNION ALL SELECT 0 LIMIT 1` gave 0, though the tariff exists. The standard promises no order there, but
PostgreSQL tries the branches in turn, and this is a common way to write "this row, or else a default".

**Cause.** Branches without an order of their own run at once, and the constant always comes first.

**Fix.** Under `LIMIT 1`, with only filters and projections between, each branch gives one row, and that of the earliest branch is kept (`FirstBranch`).
An independent review found that a correlated subquery, such as one over a view of overrides and defaults, still took either. It now takes the earliest branch for each outer row.
A larger `LIMIT` is a look at any rows, and streams as before. So does a union with a recursion, which may have no end.

**Test.** "A row, or else a default" in `sql/orders.sql`.

**Cost.** Such a query no longer counts as streaming.
`EXPLAIN` at first hinted that it would stream without an `ORDER BY` that it does not have. It no longer does (`ExplainTest.aHintIsGivenOnlyIfTheChangeWouldHelp`).

## The fix made it wait for every branch

2027-01-06

**How it showed.** Who found it was not recorded. The query waited for a slow later branch even when the first had given its row, and failed if that branch did. PostgreSQL would not have started it.

**Cause.** The sort on the branch's number could send its row early, but could not stop its input.

**Fix.** The branches run in turn, and one starts only if those before it had no row (`BranchesInTurn`). That holds for any union of which a sort keeps one row, going first by a constant that rises from branch to branch
(`RankedUnions`). Nothing is final until every partition has answered, so the tables of the spared branches get a roll call.

Having the full sort stop its input was the other way. It would not reach through an aggregate, whose half-read input must not be finished, and timing would decide whether a later branch's error counts.

**Tests.** `BranchesInTurnTest`, and `FirstBranchTest` on real nodes.

**Cost.** If the early branches have no row, their times add up.

## Rounds waited for a branch that never started

2027-01-06

**How it showed.** Found by an independent tester of that fix. A recursion over two million edges never ended if its seed or step held `a UNION ALL b LIMIT 1`, and `a` had a row.

**Cause.** Rounds end once every stage beneath them has finished, and those of a spared branch never start.

**Fix.** The stages of later branches are not shown to the rounds (`WorkerStages.wireOptional`). These still wait for the stage that reads the union's row, which comes only after the branches that were needed, and the roll call of the others.

**Test.** `BranchesInTurnTest.roundsDoNotWaitForASparedBranch`. The fix costs nothing.

## A careful plan ran every branch

2027-01-06

**How it showed.** Found while looking for twins of that hang. `SELECT rank() OVER (ORDER BY x + (a UNION ALL b LIMIT 1))` raised an error of `b`, though `a` had a row.

**Cause.** The [careful plan](subquery-fails-on-rows-nobody-asks-for.md) puts a semi join between a branch's number and the union, and `RankedUnions` did not look through it.

**Fix.** It does now, at no cost.

**Test.** `BranchesInTurnTest.aCarefulPlanSparesTheSameBranches`.

## What stays open

All branches still run at once in two forms, so one that PostgreSQL would not start can fail the query, or keep it from ending. No fix has been tried for either.
- In a correlated subquery, each outer row may need another branch. A later one would have to be restricted to the outer rows that the earlier ones left without a row.
- If a branch holds a recursion, the union keeps its plain `LIMIT`, which may be all that ends it, and takes the first row to come. A recursion is started by its wiring, and so cannot wait for its turn.

`FirstBranchTest` shows both, in tests that are expected to fail.
Only a union on the gateway takes turns. One with a row from each branch was seen elsewhere only when `tideline.sizes`, a setting for tests, left the gateway no room at all.
