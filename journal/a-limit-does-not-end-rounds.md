# A LIMIT above DISTINCT did not end a recursion that has left the gateway

2027-01-05. Fixed on 2027-01-06.

**How it showed.** An independent review ran `SELECT DISTINCT hops FROM r LIMIT 40` over a recursion with no end of its own, whose first levels outgrow the gateway. All its rows came, and were right,
but the query went on until its timeout.

**Cause.** On the gateway a full `LIMIT` [stops every recursion beneath it](limit-does-not-end-a-recursion.md) that it safely can. Rounds were stopped only with the stage that gathers their rows,
and so only by a `LIMIT` with nothing but filters and projections between.

**Fix.** `RecursionLoops.stopBeneath` now reaches rounds too, by the same rule. A `LIMIT` whose own rows are not wanted early, as beneath a count, asks for those of the rounds early all the same,
if the steps between can pass them on (`LimitPlacement`).

**Tests.** `RoundsTest.aLimitEndsEndlessRoundsThroughOtherSteps`, and the long `LimitOverRoundsTest` on real nodes.

**Cost.** Such a `LIMIT` runs on the gateway, however large it is. A shuffle between it and the rounds passes rows on only after 2 s, and then at ever longer intervals, so the recursion may run that much longer than it need.
