# A LIMIT above DISTINCT does not end a recursion that has left the gateway

2027-01-05. Open.

**How it shows.** An independent review ran `SELECT DISTINCT hops FROM r LIMIT 40` over a recursion with no end of its own, whose first levels outgrow the gateway. All its rows came, and were right,
but the query went on until its timeout.

**Cause.** On the gateway a full `LIMIT` [stops every recursion beneath it](limit-does-not-end-a-recursion.md) that it safely can. Rounds are stopped only with the stage that gathers their rows,
and so only by a `LIMIT` with nothing but filters and projections between.

**What would cure it.** `RecursionLoops.stopBeneath` would have to reach rounds too, and they would have to send their rows early beneath any such `LIMIT`. It was found too late to try that.
Meanwhile, give the recursion an end, such as a bound on its depth.

**Test.** The long `LimitOverRoundsTest`, which is expected to fail.
